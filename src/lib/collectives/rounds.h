// The rank's side of collectives. One call of the interface may take several rounds; this sums them up.
//
// No rank may leave a call alone, so neither a round nor a fence needs the heap. What does need it must be followed by
// a round in which it can be refused, before anything has been changed.
#pragma once

#include "lib/collectives/absentees.h"
#include "lib/node/failure_news.h"
#include "lib/rma/rma.h"

namespace ferry {

// What a rank remembers from one collective to the next.
struct CollectiveHistory {
  explicit CollectiveHistory(const Attachment& attachment) : absentees(attachment), news(attachment) {}

  std::atomic<std::uint32_t> failures = 0;  // The count as of the last collective.
  std::uint64_t world_round = 0;
  // As in untold_sums.h. Invariant: told_before <= entered <= era, and a status has told of the earlier eras' sums.
  std::atomic<std::uint64_t> era = 1;
  std::uint64_t entered = 1, told_before = 1;
  bool has_joined_pool = false;  // And run no round since. All who have looked into the pool's failures may be gone.
  std::uint32_t warned_of = 0;   // The count of failures when it last found a failed rank's inexact sum.
  // A warning that a collective could not give, which the next one gives instead.
  Status unreported_warning = FERRY_OK;
  // For the Python package: see ferry_swap_wish and ferry_signs_and_news.
  int wish = -1;
  bool some_wished = false;
  std::atomic<bool> was_asked_for_rank = false;
  Absentees absentees;
  FailureNews news;
};

class Rounds {
 public:
  // Ranks whose `signature`s differ are not in the same call. Nor are those that have run different numbers of rounds.
  Rounds(const Attachment& attachment, Rma& rma, CollectiveHistory& history, const Team& team, std::uint64_t signature)
      : attachment_(attachment), rma_(rma), history_(history), team_(team), signature_(signature) {}

  // The fence that a collective begins with. Unless this gives FERRY_OK, the collective has not been entered.
  Status begin();
  // A fence between rounds, which gives no timeout. What it finds becomes a warning.
  Status fence();
  void warn(Status status);  // Every rank hears of it in the next round.
  // Makes the next round fail on every rank.
  void refuse(Status status) { refusal_ = std::max(refusal_, status); }
  // Takes a step that needs the heap. If that has no room, this gives false, and the next round is refused.
  template <class Step>
  bool prepare(Step step) try {
    step();
    return true;
  } catch (const std::bad_alloc&) {
    refuse(FERRY_ERR_NO_MEMORY);
    return false;
  }
  // The same for a body that has rounds of its own, and returns once one is refused. It may throw only before a round.
  template <class Body>
  Status guard(Body body) {
    Status status{};
    return prepare([&] { status = body(); }) ? status : run();
  }

  // For a call after which an inexact sum matters more than failed ranks do: the end of a pool, or of the job.
  void put_inexact_first() { inexact_first_ = true; }
  // The status of the whole call, given that of its rounds. A warning that this leaves out is kept for a later call.
  Status conclude(Status status);

  // Each gives FERRY_OK, or the refusal of any rank. `values` are replaced by their combination.
  Status run(Combine combine = Combine::nothing, MutableBytes values = {}, ferry_type type = FERRY_INT64);
  // The same, into a `result` of the same size. A round that is refused stores nothing.
  Status reduce(Combine combine, ferry_type type, Bytes values, MutableBytes result);
  // Each rank fills in the part of `whole` that begins at `offset`, and at most `givers` ranks have one that is not
  // empty. What nobody gives stays as it is. `whole` and a Parcel for each giver must fit in room().
  Status join(std::size_t offset, Bytes part, std::size_t givers, MutableBytes whole);
  // The outcome of a round is safe from one failure only: if both nodes that hold it fail, the survivors decide it
  // afresh. Once this has returned, every rank that survives has the same outcomes of all earlier rounds. So it must
  // come before any write that would be wrong under another outcome. It may itself report further failures.
  Status confirm() { return run(); }
  // The next round matches the first of a Rounds that has this signature.
  void begin_anew(std::uint64_t signature) { signature_ = signature, rounds_run_ = 0; }
  // `sizes.own` must have room for most_steps().
  Status gather_sizes(SegmentId segment, std::uint64_t mine, Sizes& sizes);
  Status release_sizes(SegmentId segment);

  // For what may differ, or what only some ranks know. Each later round finds whether those that have called this gave
  // one number. It misses a difference once in 2^25.
  void compare(std::uint64_t number);
  bool numbers_differ() const;
  // For all ranks, after such a round. If any has given a number, two more rounds compare the rest of its bits.
  Status compare_in_full();

  std::uint64_t flags = 0;  // Or-ed among the ranks in each round. Only the lowest 10 bits are free.
  std::size_t room() const { return (kMaxPayload - header_bytes()) / 64 * 64; }
  std::size_t most_steps() const { return std::max<std::size_t>(kInlineSteps, attachment_.ranks() + 2); }
  const Team& team() const { return team_; }
  std::uint32_t survivors() const { return last_.tally.survivors; }
  std::uint32_t failures() const { return last_.tally.failures; }
  bool went_without(Rank rank) const { return attachment_.has_failed(rank, failures()); }  // The last round did.
  // The lowest that the last round has counted, of a team that this rank is in.
  Rank first_survivor_of(const Team& team) const;
  Rank first_survivor() const { return first_survivor_of(team_); }
  std::uint64_t number() const { return last_.round; }
  Seal seal() const { return last_.tally.seal(); }
  Status warning() const { return warning_; }
  bool is_inexact() const { return inexact_; }  // Even if another warning outranks that.
  bool has_news() const { return has_news_; }   // Of failed ranks. Likewise.

 private:
  std::size_t header_bytes() const { return sizeof(CollectiveCall) + team_.runs.size() * sizeof(RankRun); }
  bool is_world() const { return team_.is_all_of(attachment_.ranks()); }
  Status choose_status(Status status);
  void note_told();
  void look_into_failures(std::uint32_t at_last_round);
  struct Values {
    Bytes head, given;  // They are sent joined.
    std::size_t room;   // For those, and then for the outcome.
    MutableBytes result;
    std::size_t in_place = SIZE_MAX;  // The offset of a Parcel that is there already, perhaps in read-only memory.
  };
  Status run(CollectiveCall call, const Values& values);
  void read_table(SegmentId segment, Sizes& sizes) const;

  void compare_next_bits();

  const Attachment& attachment_;
  Rma& rma_;
  CollectiveHistory& history_;
  const Team& team_;
  std::uint64_t signature_;
  std::uint64_t rounds_run_ = 0, compared_ = 0;
  std::optional<std::uint64_t> uncompared_;  // The bits of the number beyond those in compared_.
  Status refusal_ = FERRY_OK, warning_ = FERRY_OK;
  bool inexact_ = false, inexact_first_ = false, has_news_ = false;
  bool may_hide_sums_ = false;  // Some rank's opening fence has had worse to tell, or has overtaken a write.
  WriteErrors::Found found_;  // By its fences.
  CollectiveCall last_{};
};

}  // namespace ferry
