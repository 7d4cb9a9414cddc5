// How a process that takes the place of a failed rank, a newcomer, gets into the program.
//
// A round of the whole job may leave a door open. Whoever comes through it is counted in exactly the next round, so the
// others wait for it there, and nothing that the record says can change under it. There are two kinds:
//
//   an entry point:   record | a round with a door | the newcomers' first round
//   the pool after:   record | a round with a door | tasks, for as long as they last | a meeting
//
// Until it has reached the others, a newcomer runs code that they ran long ago. So it may change nothing. If it tries,
// or arrives with other arguments, it is turned away: it fails alone, and the others go on.
//
// If every rank fails, nobody knows how much of the step is done, so nobody may go on. The newcomers are then heirs:
// they get the record and may read, and end where they would be turned away or enter. For their sake the record is
// kept up to date even while no door opens.
// journal/entry-points.md has the reasoning.
#pragma once

#include <bitset>

#include "lib/entry/frozen_parts.h"
#include "lib/entry/record.h"

namespace ferry {

// It belongs to the thread that makes collectives, but for the calls that say otherwise.
class Entrance {
 public:
  // What the program passes on.
  struct Luggage {
    std::vector<SegmentId> named;
    std::vector<std::byte> state;
    bool lacks_state = false, is_inexact = false;  // As in Record. These are for heirs.
  };
  struct OpenPool {
    Bytes plan;
    std::uint8_t stage;  // 0 at its first door.
  };

  Entrance(Attachment& attachment, Rma& rma, SegmentTable& segments, CollectiveHistory& history);

  // ---- Every rank ----

  // A newcomer reads the record, and takes over the segments.
  Status catch_up();
  bool has_caught_up() const { return has_caught_up_; }
  const Luggage& luggage() const { return luggage_; }
  std::vector<std::byte>& inputs() { return memory_.inputs(); }
  // Unless this gives FERRY_OK, the collective must not be entered. A pool's meetings do not ask.
  Status before_collective(const Team& team);
  // For any thread: if the first is true, a write of the program's must pass the second.
  bool minds_writes() const { return stage_.load(std::memory_order_relaxed) != Stage::at_work; }
  [[gnu::cold]] Status before_write();
  // Stores through a pointer are not seen, so a pool has no door while a rank has one.
  Status before_pointer(std::byte* part, std::size_t bytes);

  // ---- Those that are in the job ----

  bool has_memory() const { return memory_.segment() != SegmentId{}; }
  void keep_record_in(SegmentId segment);
  // Before the first round of an entry point, which all may refuse, and then its others. They throw only before a
  // round.
  void vote(Rounds& rounds, Bytes state) const;
  Status agree(Rounds& rounds, Luggage luggage);
  Status let_in(Rounds& rounds);

  // After a segment of the whole job has got or given up partial sums, without which an heir would misread it.
  // If their fold has rounded an exact sum, an heir may not read it, since the program may never have been told.
  Status record_partial_sums(Rounds& rounds, const Segment& segment, bool is_rounded);

  // A group's unmirrored parts may be lost before a newcomer can ask them whether they were freed.
  void note_freed(SegmentId id);

  bool is_just_after_entry() const { return history_.entered == entry_era_ && has_memory(); }
  // The collectives since then have changed nothing, so a newcomer need not make them.
  void pass_over_collectives() { entry_era_ = history_.entered; }
  // The last step of a pool's beginning. It has rounds only if the collective before was an entry point, or if heirs
  // need the plan. Neither of these throws or is refused. Where memory is short, the door stays shut.
  Status open_pool(Rounds& rounds, Bytes plan, bool is_for_heirs);
  // As Rounds::confirm, but it opens the pool's door again, if that had one.
  Status confirm_and_reopen(Rounds& rounds, std::uint8_t stage);
  void close_pool() { pool_.clear(); }  // After its last meeting. Later records lack the plan.
  Bytes plan_of_pool() const { return pool_; }

  // ---- Newcomers ----

  // For any thread: whether it has yet to pass the entry point, and whether it has yet to reach the others.
  bool is_before_entry() const { return stage_ == Stage::before_entry; }
  bool is_behind() const { return stage_ <= Stage::before_pool; }
  bool is_heir() const { return attachment_.admission().is_of_heir(); }
  Status enter(const Luggage& luggage, const Team& world);
  std::optional<OpenPool> pool_to_join() const;
  void note_pool_joined() { stage_ = Stage::at_work; }
  // For any thread. Makes this rank fail, and passes on the status, which has been explained.
  [[gnu::cold]] Status turn_away(Status status);
  static inline void (*before_exit)() = nullptr;  // See ferry_before_exit.

 private:
  enum class Stage : std::uint8_t {
    before_entry,
    before_pool,
    after_entry,  // And it has changed nothing since, so a newcomer could do as it has done.
    at_work,
  };

  bool began_short() const { return attachment_.incarnation() == 0 && attachment_.admission().failures != 0; }
  Status take_over_record();
  Status publish(Rounds& rounds, bool has_moved_on, bool& is_published);
  Record make_record();
  Status open_door(Rounds& rounds, std::uint8_t stage);

  Attachment& attachment_;
  Rma& rma_;
  SegmentTable& segments_;
  CollectiveHistory& history_;
  RecordMemory memory_;
  FrozenParts frozen_;
  std::atomic<Stage> stage_;
  bool has_caught_up_ = false, has_met_ = false;

  // Of the last entry point.
  Luggage luggage_;
  std::vector<SegmentRecord> groups_;
  std::uint64_t entry_era_ = 0;
  bool keeps_door_shut_ = false;        // As keep_orphans advises.
  std::bitset<kSegmentSlots> rounded_;  // Since then, by a fold.

  // CollectiveHistory::told_before when the groups were recorded. Only their members ask about their exact sums.
  std::uint64_t groups_told_before_ = UINT64_MAX;
  std::uint64_t record_era_ = 0;  // Record::entered, of the last one.
  std::uint64_t door_round_ = 0;  // The last round that had a door.
  bool pool_has_door_ = false, has_record_ = false;
  std::vector<std::byte> pool_;  // The plan of the open one. Its room is reserved.
};

}  // namespace ferry
