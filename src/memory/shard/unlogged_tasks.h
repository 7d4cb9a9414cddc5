// How a task counts exactly once in a job of one node, where ranks write in shared memory and nothing is logged.
//
// No lane sees those writes, so the rank keeps their receipts here, and saves the bytes that it is about to change. If
// it dies, the lane takes its unfinished write back and adopts its receipts. Only a dead rank's record is ever read by
// anyone else, so all that matters is the order of the rank's own stores.
#pragma once

#include <algorithm>
#include <atomic>

#include "memory/ops/before_image.h"

namespace ferry {

struct UnloggedTasks {
  static constexpr std::uint32_t kReceipts = 256;

  Receipt receipts[kReceipts];  // Consecutive parts of a task share one, so a running task seldom needs two.
  std::uint32_t used;           // No later one is set.

  // While `unfinished` is set, the rest of these say how to make it as if the last write had never begun.
  bool unfinished;
  ShardId shard;
  Action rows;  // With `runs`, where it writes, as a get.
  std::byte runs[kMaxPayload];
  BeforeImage before;
  std::uint32_t changed;  // An index into `receipts`.
  Receipt old_receipt;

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

  // These two bracket a write, with its stripes held. Its runs must be in `runs` already, and it must fill `before`.
  void begin_write(ShardId target, const Action& write, std::uint32_t place) {
    shard = target;
    rows = {
        .segment = write.segment, .offset = write.offset, .bytes = write.bytes, .runs = write.runs, .verb = Verb::get};
    before.size = 0;
    changed = place;
    old_receipt = receipts[place];
    set_unfinished(true);
    if (write.receipt.is_empty()) return;
    receipts[place] = write.receipt;
    if (!old_receipt.is_empty()) receipts[place].first = old_receipt.first;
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
