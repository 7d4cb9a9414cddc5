// Tasks that a thread has run to their end, and whose writes may not all be durable. Each is still in its cell, so if
// the rank fails it is run again like any other. journal/running-ahead.md has the reasoning.
// It belongs to one thread at a time.
#pragma once

#include <list>

#include "lib/tasks/backlog.h"
#include "lib/tasks/cell.h"

namespace ferry {

class OpenTasks {
 public:
  OpenTasks(const Attachment& attachment, Rma& rma) : attachment_(attachment), rma_(rma), laggards_(attachment) {}

  std::size_t size() const { return open_.size(); }
  bool is_empty() const { return open_.empty() && durable_.empty(); }
  const Laggards& laggards() const { return laggards_; }

  // None of the task's writes may be deferred. Unless this throws std::bad_alloc, it takes the backlog.
  void add(const HeldTask& held, Backlog& backlog);
  void take_over(OpenTasks& others);

  // Issues what is no longer held up, and finds the tasks that have become durable.
  Status advance();
  // After FERRY_OK, `advance` finds the oldest durable.
  Status await_oldest();

  // The cells of those that were found durable.
  std::size_t durable() const { return durable_.size(); }
  const HeldTask& next_durable() const { return durable_.front().held; }
  void pop_durable() { durable_.pop_front(); }

 private:
  struct Task {
    Task(const HeldTask& held, Backlog& backlog, std::uint64_t serial)
        : held(held), backlog(std::move(backlog)), serial(serial) {}

    HeldTask held;
    Backlog backlog;
    std::uint64_t serial;  // Of the rank's last op when it ended.

    bool waits_for(const PendingOp& pending) const;
  };

  const Attachment& attachment_;
  Rma& rma_;
  Laggards laggards_;
  std::list<Task> open_, durable_;
  std::uint64_t last_serial_ = 0, serial_before_ = 0;  // Of the last task that was added, and of the one before.
};

}  // namespace ferry
