#include "lib/tasks/open_tasks.h"

namespace ferry {

// Only accumulates into the outputs say whose they are. Any other write may be the task's.
bool OpenTasks::Task::waits_for(const PendingOp& pending) const {
  return pending.cover == Cover::ordinary ? pending.is_write() && pending.serial <= serial
                                          : pending.is_sum_of(held.cell);
}

void OpenTasks::add(const HeldTask& held) {
  const Lock lock = rma_.in_flight.lock();
  open_.push_back({held, rma_.in_flight.last_serial()});
}

void OpenTasks::take_over(OpenTasks& others) {
  open_.splice(open_.begin(), others.open_);
  durable_.splice(durable_.begin(), others.durable_);
}

// A deferred piece is in flight before it stops being that.
void OpenTasks::advance() {
  if (!rma_.deferred.is_empty()) return;
  const Lock lock = rma_.in_flight.lock();
  rma_.in_flight.poll();
  for (auto next = open_.begin(); next != open_.end();) {
    const auto task = next++;
    const auto is_awaited = [task](const PendingOp* pending) { return task->waits_for(*pending); };
    const bool is_in_flight = std::ranges::any_of(rma_.in_flight.ops(), is_awaited);
    if (!is_in_flight || planted(Bug::open_task_loses_cell)) durable_.splice(durable_.end(), open_, task);
  }
}

Status OpenTasks::await_oldest() {
  Task& task = open_.front();
  if (const Status status = rma_.deferred.issue(std::nullopt)) return status;
  Lock lock = rma_.in_flight.lock();
  return rma_.in_flight.wait(lock, Timeout::usual(attachment_), std::bind_front(&Task::waits_for, &task));
}

}  // namespace ferry
