#include "lib/tasks/open_tasks.h"

namespace ferry {

// Only accumulates into the outputs say whose they are. Any other write may be the task's.
bool OpenTasks::Task::waits_for(const PendingOp& pending) const {
  const Receipt& receipt = pending.op->action.receipt;
  return pending.is_write() && (receipt.is_empty() ? pending.serial <= serial : receipt.cell == held.cell);
}

void OpenTasks::add(const HeldTask& held, Backlog& backlog) {
  const Lock lock = rma_.in_flight.lock();
  const auto ops = rma_.in_flight.ops();
  serial_before_ = std::exchange(last_serial_, ops.empty() ? 0 : ops.back()->serial);
  open_.emplace_back(held, backlog, last_serial_);
}

void OpenTasks::take_over(OpenTasks& others) {
  open_.splice(open_.begin(), others.open_);
  durable_.splice(durable_.begin(), others.durable_);
}

// A shard lags if a write to it has outlasted a whole task. A deferred piece is in flight before it stops being that.
Status OpenTasks::advance() {
  Lock lock = rma_.in_flight.lock();
  rma_.in_flight.poll();
  laggards_.renew(rma_.in_flight.ops(), serial_before_);
  lock.unlock();
  for (Task& task : open_)
    if (const Status status = task.backlog.issue_all_but(rma_, &laggards_)) return status;
  if (!rma_.deferred.is_empty()) return FERRY_OK;
  lock.lock();
  for (auto next = open_.begin(); next != open_.end();) {
    const auto task = next++;
    const auto is_awaited = [task](const PendingOp* pending) { return task->waits_for(*pending); };
    const bool is_in_flight = std::ranges::any_of(rma_.in_flight.ops(), is_awaited);
    if (task->backlog.is_empty() && (!is_in_flight || planted(Bug::open_task_loses_cell)))
      durable_.splice(durable_.end(), open_, task);
  }
  return FERRY_OK;
}

Status OpenTasks::await_oldest() {
  Task& task = open_.front();
  if (const Status status = task.backlog.issue_all_but(rma_, nullptr)) return status;
  if (const Status status = rma_.deferred.issue(std::nullopt)) return status;
  Lock lock = rma_.in_flight.lock();
  return rma_.in_flight.wait(lock, Timeout::usual(attachment_), std::bind_front(&Task::waits_for, &task));
}

}  // namespace ferry
