// "May these bytes be shown?", asked once for all the gets that wait. journal/tickets.md has the proof.
//
// A node that was frozen together with its clock cannot tell by itself that the job has gone on without it. So a rank
// draws a ticket within its get, a lane then asks another machine, and the answer proves all tickets drawn before the
// question. A get is complete when it has its bytes and its ticket is proved.
#pragma once

#include <atomic>

#include "base/debug/plant.h"
#include "base/sys/futex.h"

namespace ferry {

// Neither counter ever falls.
struct Horizon {
  std::atomic<std::uint64_t> asked, proved;
  std::atomic<std::uint32_t> rings;  // Threads sleep here. It rises with `proved`, if any does.
  std::atomic<bool> is_watched;

  // For one thread at a time. Returns whether somebody must be woken.
  bool prove(std::uint64_t ticket) {
    if (ticket <= proved) return false;
    proved = ticket;
    if (!is_watched || !is_watched.exchange(false)) return false;
    ++rings;
    return true;
  }
};

// Whoever draws one must then ring the lane.
class GetTicket {
 public:
  enum class State : std::uint8_t { waiting, proved, lapsed };

  GetTicket() = default;
  // That the node is still in the job, which is all that sealed bytes need.
  explicit GetTicket(Horizon& of_lane) : horizon_(&of_lane), number_(++of_lane.asked) {}
  // That a copy still serves. It lapses with the opening of the gate through which the bytes were read.
  GetTicket(Horizon& of_gate, const std::atomic<std::uint64_t>& gate, std::uint64_t opening)
      : horizon_(&of_gate), number_(++of_gate.asked), gate_(&gate), opening_(opening) {}

  explicit operator bool() const { return horizon_ != nullptr; }
  bool can_lapse() const { return gate_ != nullptr; }

  // The gate is read last: a lane that has closed it moves the horizon on without asking, to wake those who wait.
  State state() const {
    const bool is_passed = horizon_->proved >= number_ || planted(Bug::ticket_needs_no_proof);
    if (can_lapse() && *gate_ != opening_ && !planted(Bug::ticket_outlives_gate)) return State::lapsed;
    return is_passed ? State::proved : State::waiting;
  }
  // The next proof then wakes this rank, if it sleeps while `rings` has the value that this returns.
  std::uint32_t watch() const {
    const std::uint32_t rings = horizon_->rings;
    horizon_->is_watched = true;
    return rings;
  }
  void sleep(Duration limit) const {
    const std::uint32_t rings = watch();
    if (state() == State::waiting) sleep_while(horizon_->rings, rings, limit);
  }

 private:
  Horizon* horizon_ = nullptr;
  std::uint64_t number_ = 0;
  const std::atomic<std::uint64_t>* gate_ = nullptr;
  std::uint64_t opening_ = 0;
};

}  // namespace ferry
