// How a task counts exactly once in a job of one node, where ranks write in shared memory and nothing is logged.
//
// There no part goes to a partial sum, and those for one shard apply in order. So each shard's last part says it all.
// No lane sees them, so the rank marks it here, for whoever runs the task again. It also saves the bytes that it is
// about to change. If it dies before it has set the mark, the lane takes the write back.
#pragma once

#include <algorithm>
#include <atomic>

#include "memory/ops/before_image.h"

namespace ferry {

struct UnloggedTasks {
  // One for each task in hand and each of its targets. A rank that needs more has the agent make those writes.
  static constexpr std::uint32_t kMarks = 256;

  struct Mark {
    // One store sets it. So the next check goes beside the present one first.
    struct alignas(8) Reached {
      std::uint32_t end, side;
    };
    std::atomic<std::uint64_t> checks[2];
    std::uint32_t cell;
    ShardId shard;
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

  // Gives the receipt's task a mark for the target, unless all are taken. Those of the cell's earlier tasks are free.
  bool find_place(ShardId target, const Receipt& receipt) {
    const std::uint32_t end = used;
    std::uint32_t free = end;
    for (place = 0; place < end; ++place) {
      const Mark& mark = marks[place];
      if (mark.cell != receipt.cell) continue;
      if (mark.task != receipt.task)
        free = std::min(free, place);
      else if (mark.shard == target)
        return true;
    }
    place = free;
    if (place == kMarks) return false;
    marks[place].reached = Mark::Reached{};
    marks[place].cell = receipt.cell;
    marks[place].shard = target;
    marks[place].task = receipt.task;
    if (place == end) ++used;
    return true;
  }

  // These two bracket a write, with its stripes held. Its runs must be in `runs` already, and it must fill `before`.
  void begin_write(ShardId target, const Action& write) {
    shard = target;
    rows = {.segment = write.segment, .offset = write.offset, .bytes = write.bytes, .runs = write.runs};
    rows.listed = write.listed;
    rows.receipt = write.receipt;
    before.size = 0;
    set_writing(true);
  }
  void end_write() {
    if (!rows.receipt.is_empty()) {
      Mark& mark = marks[place];
      const std::uint32_t side = mark.reached.load(std::memory_order_relaxed).side == 0;
      mark.checks[side].store(rows.receipt.check, std::memory_order_relaxed);
      mark.reached.store({rows.receipt.end(), side}, std::memory_order_release);
    }
    set_writing(false);
  }
  // Only for a rank that has died.
  bool must_be_undone() const {
    return writing && (rows.receipt.is_empty() || marks[place % kMarks].reached.load().end != rows.receipt.end());
  }

  // For any rank to ask, about a task that nobody is running. Calls visit(ShardId, end, check).
  template <class Visit>
  void for_each_mark(std::uint64_t task, Visit visit) const {
    for (const Mark& mark : std::span(marks, std::min<std::uint32_t>(used, kMarks)))
      if (mark.task == task) {
        const Mark::Reached reached = mark.reached;
        visit(mark.shard, reached.end, mark.checks[reached.side % 2].load());
      }
  }

 private:
  void set_writing(bool value) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    writing = value;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
};

}  // namespace ferry
