// The part of Pool that lets a thread claim while its earlier tasks are open.
#include "lib/node/meters.h"
#include "lib/tasks/pool.h"

namespace ferry {

// The ledger hears of it before the next claim. From then on a death costs no other run of the task.
Status Pool::leave_open(Worker& me) {
  if (me.cover == Cover::parkable && !me.may_run_ahead) {
    Cell finished = me.held.value;
    finished.is_finished = true;
    if (const Status status = ledger_.record(me.held.cell, finished); status != FERRY_OK && status != FERRY_ERR_LOST)
      return status;
  }
  me.open.add(me.held);
  me.step = Worker::ahead;
  return FERRY_OK;
}

bool Pool::has_sums_in_flight(const Worker& me) {
  if (me.cover == Cover::ordinary) return false;
  const Lock lock = rma_.in_flight.lock();
  return std::ranges::any_of(rma_.in_flight.ops(), [&](const PendingOp* op) { return op->is_sum_of(me.held.cell); });
}

// One step: to a cell, or else a wait after which there will be one.
Status Pool::find_cell(Worker& me) {
  const Metered metered(CallKind::flush);
  me.open.advance();
  if (const Status status = clear_cells(me.open, 1)) return status;
  const std::uint32_t depth = depth_, most_open = depth > 0 ? depth : kMostOpen;
  std::unique_lock lock(mutex_);
  if (!may_claim()) {
    retire(me);
  } else if (!left_open_.is_empty()) {
    me.open.take_over(left_open_);
  } else if (me.open.size() > most_open || (me.open.durable() == 0 && spare_.empty() && is_out_of_cells_)) {
    lock.unlock();
    return me.open.await_oldest();
  } else if (me.open.durable() > 0) {
    me.held = me.open.next_durable();
    me.open.pop_durable();
    me.step = Worker::claiming;
  } else if (!spare_.empty()) {
    me.take(spare_, Worker::claiming);
  } else {
    me.step = Worker::enrolling;
  }
  return FERRY_OK;
}

// Of all durable tasks but so many. If the ledger is lost, a claim or the meeting will say so.
Status Pool::clear_cells(OpenTasks& tasks, std::size_t kept) {
  if (const Status status = keep_warnings(FERRY_OK); status != FERRY_OK && status != FERRY_ERR_LOST) return status;
  while (tasks.durable() > kept) {
    const HeldTask held = tasks.next_durable();
    if (const Status status = ledger_.record(held.cell, {}); status != FERRY_OK && status != FERRY_ERR_LOST)
      return status;
    tasks.pop_durable();
    const std::lock_guard lock(mutex_);
    if (may_claim()) spare_.push_back(held);
    if (is_out_of_cells_) changed_.notify_one();
  }
  return FERRY_OK;
}

// A meeting must not be refused for good, so a lack of memory counts as a delay.
Status Pool::close_all(OpenTasks& tasks) {
  Status status = FERRY_OK;
  try {
    while (status == FERRY_OK && !tasks.is_empty()) {
      tasks.advance();
      status = clear_cells(tasks, 0);
      if (status == FERRY_OK && tasks.size() > 0) status = tasks.await_oldest();
    }
  } catch (const std::bad_alloc&) {
    status = FERRY_ERR_NO_MEMORY;
  }
  if (status != FERRY_ERR_NO_MEMORY && status != FERRY_ERR_UNREACHABLE) return status;
  return explain(FERRY_ERR_TIMEOUT, "the writes of earlier tasks are stuck, or lack memory");
}

}  // namespace ferry
