// How a task counts exactly once in a job of one node, where ranks write in shared memory and nothing is logged.
//
// There a task's parts apply strictly in order, so the last one says it all. No lane sees them, so the rank marks it
// here, for whoever runs the task again. It also saves the bytes that it is about to change. If it dies before it has
// set the mark, the lane takes the write back.
#pragma once

#include <algorithm>
#include <atomic>

#include "memory/ops/before_image.h"

namespace ferry {

struct UnloggedTasks {
  // A rank that works on more cells than this has the agent make their writes.
  static constexpr std::uint32_t kMarks = 256;

  struct Mark {
    struct alignas(8) Reached {
      std::uint32_t end, check;
    };
    std::uint32_t cell;
    std::atomic<std::uint64_t> task;
    std::atomic<Reached> reached;
  };
  Mark marks[kMarks];
  std::atomic<std::uint32_t> used;

  // While `writing` is set, the rest of these say how to make it as if the last write had never begun.
  bool writing;
  ShardId shard;
  Action rows;  // With `runs`, where it writes, as a get.
  std::byte runs[kMaxPayload];
  BeforeImage before;
  std::uint32_t place;  // Of its mark, if it has a receipt.

  // Gives the receipt's cell a mark, unless all are taken.
  bool find_place(const Receipt& receipt) {
    for (place = 0; place < used && marks[place].cell != receipt.cell;) ++place;
    if (place == kMarks) return false;
    if (place == used || marks[place].task != receipt.task) {
      marks[place].cell = receipt.cell;
      marks[place].reached = Mark::Reached{};
      marks[place].task = receipt.task;
      if (place == used) ++used;
    }
    return true;
  }

  // These two bracket a write, with its stripes held. Its runs must be in `runs` already, and it must fill `before`.
  void begin_write(ShardId target, const Action& write) {
    shard = target;
    rows = {.segment = write.segment, .offset = write.offset, .bytes = write.bytes, .runs = write.runs};
    rows.receipt = write.receipt;
    before.size = 0;
    set_writing(true);
  }
  void end_write() {
    if (!rows.receipt.is_empty())
      marks[place].reached.store({rows.receipt.end(), rows.receipt.check}, std::memory_order_release);
    set_writing(false);
  }
  // Only for a rank that has died.
  bool must_be_undone() const {
    return writing && (rows.receipt.is_empty() || marks[place % kMarks].reached.load().end != rows.receipt.end());
  }

  // For any rank to ask, about a task that nobody is running.
  TaskTally tally_of(std::uint64_t task) const {
    for (const Mark& mark : std::span(marks, std::min<std::uint32_t>(used, kMarks))) {
      if (mark.task != task) continue;
      const auto [end, check] = mark.reached.load();
      return {.task = task, .window = end, .end = end, .check = check};
    }
    return {};
  }

 private:
  void set_writing(bool value) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    writing = value;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
};

}  // namespace ferry
