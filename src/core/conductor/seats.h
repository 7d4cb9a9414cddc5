// The places of this node's ranks in its memory. Each has one process at a time, and this sees them in and out.
//
//            a process calls, and the lanes               the log admits it, and this node has
//            have done with the last: rank_waits          finished the round before its first
//     empty ─────────────────────────────────► waiting ─────────────────────────────────────► taken
//       ▲                                         │                                             │
//       └──────────────── it has exited, and its writes are delivered: rank_failed ─────────────┘
//
// The processes that the job begins with start as admitted. Once the job has no rank left, one that waits takes its
// place unadmitted, as an heir.
#pragma once

#include "core/collectives/collectives.h"

namespace ferry {

enum class SeatAnswer : std::uint8_t { wait, come_in, refused };

class Seats : ConductorPart {
 public:
  Seats(const ConductorPart& part, Heap& heap, Collectives& collectives)
      : ConductorPart(part), heap_(heap), collectives_(collectives), seats_(memory_.shape().local_ranks) {}

  void on_start();  // This agent is in the job.
  // A process asks until it is told to come in or is refused. No other may ask for that seat before its on_exit.
  SeatAnswer ask(std::uint32_t local_rank, Instant view_is_as_of);
  void on_exit(std::uint32_t local_rank);
  // Whether the launcher has a process for the seat. It does not say no between a process and its replacement.
  void expect(std::uint32_t local_rank, bool has_process) { seats_[local_rank].is_expected = has_process; }
  // Returns false while it waits for the lanes.
  bool poll(bool lanes_are_current);

 private:
  struct Seat {
    enum State : std::uint8_t { empty, waiting, taken } state = empty;
    std::uint32_t incarnation = 0;
    Instant called_at = kNever;  // By the process that asks for it or has it, if any.
    bool is_expected = false;
    std::uint64_t proposed_note = 0;
  };

  bool see_in(std::uint32_t local_rank);
  bool see_out(std::uint32_t local_rank);
  void clear(std::uint32_t local_rank);
  void pass_on_note(std::uint32_t local_rank);
  bool publish_expectation();
  bool is_heir(std::uint32_t local_rank) const;
  bool is_admitted(std::uint32_t local_rank) const;
  Rank rank_of(std::uint32_t local_rank) const { return view_.layout().ranks_on(self_)[local_rank]; }

  Heap& heap_;
  Collectives& collectives_;
  std::vector<Seat> seats_;
  std::optional<std::uint32_t> done_after_;      // NodeInfo::newcomers when it last said that the node is done.
  std::optional<std::uint32_t> expected_after_;  // NodeInfo::expectations when it last asked to change that.
};

}  // namespace ferry
