// What a pool asks of other nodes: its counter and cells (cell.h), and the receipts in the shards. Thread-safe.
#pragma once

#include <set>
#include <vector>

#include "lib/tasks/attempt.h"
#include "lib/tasks/cell.h"
#include "lib/tasks/watch.h"

namespace ferry {

class Ledger {
 public:
  struct Gathering {
    std::uint32_t first = 0;  // How many shards' tallies are in `counted`. Those of the next will be in `tallies`.
    std::vector<TaskTally> tallies;
    Counted counted;
    std::set<ShardId> only;  // Unless it is empty, no others are asked, except as archives.
  };
  struct Announcement {
    bool is_logged = false;
    Resumable swap;  // For the caller to abandon.
  };
  struct Head {
    std::uint64_t counter = 0;
    bool inexact = false, has_met_loss = false;
    std::uint64_t cells = 0;  // That may be in use.
  };

  // With room for fewer tallies than this, a pool has no visitors.
  static constexpr std::uint32_t kLeastSharedRoom = 512;
  static TallyPlan::Job job_of(const Attachment& rank) { return {rank.ranks(), rank.memory().header().lanes}; }

  // What this rank knows of the size of each rank's mirrored shards together. The largest that any rank says is the
  // size.
  static void measure_shards(const Attachment& attachment, SegmentTable& segments, std::span<std::uint64_t> bytes);
  // How many tallies this rank's node would let each copy have room for. The pool takes the least that any rank says.
  // One without tallies has no `shard_bytes`. They are kept in so many `kinds` of shard.
  static std::uint64_t affordable_tallies(const Attachment& attachment, std::span<const std::uint64_t> shard_bytes,
                                          std::uint64_t kinds);
  // How much more each copy may take, beside room for that many.
  static std::uint64_t affordable_parking(const Attachment& attachment, std::span<const std::uint64_t> shard_bytes,
                                          std::uint64_t tallies);
  Ledger(const Attachment& attachment, Rma& rma, const Segment& segment, Rank host, std::uint64_t cells);
  Ledger(const Ledger&) = delete;
  ~Ledger() { place().owes_last_word = false; }

  // How receipts name a task, so that none is taken for one of an earlier pool.
  Receipt name_of(std::uint32_t cell, std::uint64_t task) const {
    return {.task = scramble(raw(host_.segment->id.load())) + task, .cell = cell};
  }

  // Each leaves its result in pending.old. After FERRY_ERR_TIMEOUT, the same call must be made again.
  Status ask_for_cell(bool to_run_ahead, Resumable& pending);  // The result is the earlier CellRequests.
  Status claim(std::uint64_t cell, Resumable& pending);
  Status store(std::uint64_t cell, Cell value, Resumable& pending);

  // These wait for as long as it takes, and need no heap.
  Status read(Head& head);
  // `vanished` becomes some rank, plus one, whose process has pledged its last word and ended without.
  Status read_standings(std::uint64_t& highest_mark, std::uint64_t& vanished);
  Status read_own_standing(bool& fails_pool);  // For a newcomer.
  Status for_each_cell(const Head& head, auto visit) {
    HeldTask cells[kCellsAtOnce];
    for (std::uint64_t first = 0; first < head.cells; first += kCellsAtOnce) {
      const std::span some(cells, std::min(kCellsAtOnce, head.cells - first));
      if (const Status status = read(first, some)) return status;
      std::ranges::for_each(some, visit);
    }
    return FERRY_OK;
  }

  // Of all unfinished tasks; outside a meeting, only of those that no living rank may have in hand.
  // It gives a warning the time to arrive, as Runners::condemn does.
  Status count_victims(const Head& head, std::uint64_t count, bool is_meeting, bool& has_waited, Victims& victims);

  // These may be called again after FERRY_ERR_UNREACHABLE.
  Status record_mark(Status failure);  // After FERRY_OK, a survey finds that or the ledger lost.
  // One short try at the same. If that fails, it leaves a note for the event log.
  Status announce_mark(Status failure, Announcement& announcement);
  Status erase_mark();  // From both.
  Status record_pledge(bool is_given);
  // These four apply before this rank's next claim or store.
  Status record_inexact();
  Status record_loss();
  Status record(std::uint64_t cell, Cell value);
  Status record_runners(std::uint64_t cell, const Runners& runners);
  // Only once nothing more can arrive from the task's earlier runs. Gives FERRY_ERR_LOST if an archive is.
  Status gather(const Receipt& name, Gathering& gathering, Resumable& pending);

 private:
  static constexpr std::uint64_t kCellsAtOnce = 256;
  Status read(std::uint64_t first, std::span<HeldTask> cells);
  Status swap_own(std::size_t offset, std::uint64_t value, Resumable& pending);  // Within this rank's Standing.
  Status swap_mark(Status failure, Resumable& pending);
  bool lacks_last_word(Rank rank, const Standing& standing) const;
  LocalRank& place() const { return attachment_.memory().local_rank(attachment_.local_rank()); }
  std::uint32_t name_in_notes() const { return std::uint32_t(scramble(raw(host_.segment->id.load()))); }
  void ask_log_to_keep(Status failure);
  bool has_log_kept(Status failure) const;
  Status put(std::uint64_t offset, Bytes bytes);
  Status atomic(Verb verb, std::uint64_t offset, std::uint32_t bytes, std::int64_t value, Resumable& pending);

  const Attachment& attachment_;
  Rma& rma_;
  const Target host_;
  const std::uint64_t cells_;  // Every copy of every shard has room for that many tallies.
};

}  // namespace ferry
