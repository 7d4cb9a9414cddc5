// How a rank hands work to its agent.
#pragma once

#include <atomic>

#include "base/debug/sanitizer.h"
#include "memory/ops/action.h"
#include "memory/ops/seal.h"

namespace ferry {

// A position in the node's memory, which each process maps at a different address. 0 is nowhere.
enum class Place : std::uint64_t {};

// From the moment it is pushed until it is done, an op and its payload belong to the agent, whatever the rank does.
struct alignas(64) Op {
  enum State : std::uint32_t { pending, watched, done };  // Watched: a thread sleeps on `state`.

  std::atomic<std::uint32_t> state;
  ShardId shard;
  Place next;
  Action action;
  Place payload;
  Place landing;  // Where the data of a get goes. Nowhere, once the rank itself has received it in its final place.
  Result result;
  std::uint64_t sealing;   // Gets of the same range share one fetch only within one sealing.
  Seal seal;               // Of a get's segment, if it is sealed. Either copy may then answer.
  std::uint64_t ticket;    // Of a write in a local log: see LoggedWrite.
  std::byte small[120];    // Payloads that fit here take no bounce buffer.
  std::uint64_t checksum;  // Of a write's payload, if the rank took it while the bytes were in its cache. Otherwise 0.
  std::atomic<std::uint32_t> open_rows;  // Of a batch (batch.h). 0 once the lane has closed it.
  bool needs_no_log;                     // Of a sealed get: it has a ticket (horizon.h), or can do without (seal.h).

  bool is_done() const { return state.load(std::memory_order_acquire) == done; }
  // Returns whether somebody must be woken.
  [[nodiscard]] bool finish(Result outcome) {
    result = outcome;
    sanitizer::give_to_rank();
    return state.exchange(done) == watched;
  }
};

// Many ranks push and one thread takes everything. A push is one compare-and-swap, so a rank that stops or dies at
// any instruction has either pushed or not, and holds nobody up.
class OpStack {
 public:
  // Fails if the stack is closed.
  [[nodiscard]] bool push(Op& op, Place place) {
    op.next = top_.load(std::memory_order_relaxed);
    do {
      if (op.next == kClosed) return false;
    } while (!top_.compare_exchange_weak(op.next, place));
    return true;
  }
  bool has_ops() const { return top_.load() > kClosed; }
  bool is_closed() const { return top_.load(std::memory_order_relaxed) == kClosed; }

  // For the taker only. take and close return the newest op, which leads to the older ones.
  Place take() { return has_ops() ? top_.exchange(Place{}) : Place{}; }
  Place close() { return is_closed() ? Place{} : top_.exchange(kClosed); }
  void open() {
    if (is_closed()) top_.store(Place{});
  }

 private:
  static constexpr Place kClosed{1};
  std::atomic<Place> top_;
};

}  // namespace ferry
