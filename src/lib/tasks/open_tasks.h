// Tasks that a thread has run to their end, and whose writes may not all be durable: they are parked, or the thread has
// run ahead. Each is still in its cell, so its tallies stay. journal/running-ahead.md has the reasoning.
// It belongs to one thread at a time.
#pragma once

#include <list>

#include "lib/rma/rma.h"
#include "lib/tasks/cell.h"

namespace ferry {

class OpenTasks {
 public:
  OpenTasks(const Attachment& attachment, Rma& rma) : attachment_(attachment), rma_(rma) {}

  std::size_t size() const { return open_.size(); }
  bool is_empty() const { return open_.empty() && durable_.empty(); }

  // None of the task's writes may be deferred. Throws std::bad_alloc.
  void add(const HeldTask& held);
  void take_over(OpenTasks& others);

  void advance();  // Finds the tasks that have become durable.
  // After FERRY_OK, `advance` finds the oldest durable.
  Status await_oldest();

  // The cells of those that were found durable.
  std::size_t durable() const { return durable_.size(); }
  const HeldTask& next_durable() const { return durable_.front().held; }
  void pop_durable() { durable_.pop_front(); }

 private:
  struct Task {
    HeldTask held;
    std::uint64_t serial;  // Of the rank's last op when it ended.

    bool waits_for(const PendingOp& pending) const;
  };

  const Attachment& attachment_;
  Rma& rma_;
  std::list<Task> open_, durable_;
};

}  // namespace ferry
