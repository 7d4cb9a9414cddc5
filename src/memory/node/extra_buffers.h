// The bounce buffers that a rank has borrowed beyond its least ones (memory/node/surplus.h).
//
// The agent discards them while no op lies in them, so a rank that computes or is paused keeps none. Otherwise it marks
// them as recalled. The rank then puts no further op there, and discards them when the last one is done.
#pragma once

#include <atomic>

#include "memory/ops/action.h"

namespace ferry {

inline constexpr std::size_t kLeastStaging = MiB;  // The least pool that works.

struct alignas(64) ExtraBuffers {
  enum State : std::uint32_t { idle, in_use, recalled, being_discarded };

  std::atomic<State> state;
  // In units of kMaxPayload, from the start of the lendable page and from the end of the least buffers.
  // Only whoever has taken `state` from idle changes them.
  std::atomic<std::uint32_t> lendable, others;

  bool change(State from, State to) { return state.compare_exchange_strong(from, to); }
  std::uint64_t bytes() const { return std::uint64_t{lendable + others} * kMaxPayload; }
};

}  // namespace ferry
