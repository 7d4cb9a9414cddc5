// How a task counts exactly once in a job of one node, where ranks write in shared memory and nothing is logged.
//
// No lane sees those writes, so the rank keeps their receipts here, and saves the bytes that it is about to change. If
// it dies, the lane takes its unfinished write back and adopts its receipts. Only a dead rank's record is ever read by
// anyone else, so all that matters is the order of the rank's own stores.
#pragma once

#include <atomic>

#include "memory/ops/arithmetic.h"

namespace ferry {

struct DirectTasks {
  static constexpr std::uint32_t kReceipts = 256;

  Receipt receipts[kReceipts];  // Consecutive parts of a task share one, so a running task seldom needs two.
  std::uint32_t used;           // No later one is set.

  // While `unfinished` is set, the put `undo` and the receipt `before` make it as if the write had never begun.
  bool unfinished;
  ShardId shard;
  Action undo;
  std::uint32_t changed;  // An index into `receipts`.
  Receipt before;
  alignas(64) std::byte undo_payload[kMaxPayload];

  // The receipt that `next` can be added to, or kReceipts if all are taken.
  std::uint32_t place_for(const Receipt& next) const {
    std::uint32_t unused = used;
    for (std::uint32_t i = 0; i < used; ++i) {
      if (receipts[i].is_empty())
        unused = i;
      else if (receipts[i].task == next.task && receipts[i].end == next.first)
        return i;
    }
    return unused;
  }

  // These two bracket a write, with its stripes held. Its runs must be in undo_payload already.
  void begin_write(ShardId target, const Action& write, const std::byte* base, std::uint32_t place) {
    shard = target;
    undo = {
        .segment = write.segment, .offset = write.offset, .bytes = write.bytes, .runs = write.runs, .verb = Verb::put};
    gather(undo, undo_payload, base, undo_payload + undo.data_offset());
    changed = place;
    before = receipts[place];
    set_unfinished(true);
    if (write.receipt.is_empty()) return;
    receipts[place] = write.receipt;
    if (!before.is_empty()) receipts[place].first = before.first;
    used = std::max(used, place + 1);
  }
  void end_write() { set_unfinished(false); }

 private:
  void set_unfinished(bool value) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    unfinished = value;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
};

}  // namespace ferry
