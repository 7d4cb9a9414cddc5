#include "lib/completion/requests.h"

namespace ferry {

RequestId Requests::open() {
  const Lock lock = in_flight_.lock();
  return in_flight_.requests().open();
}

RequestId Requests::open_spare() {
  const Lock lock = in_flight_.lock();
  return in_flight_.requests().open_spare();
}

bool Requests::is_open(RequestId id) {
  const Lock lock = in_flight_.lock();
  return in_flight_.requests().is_open(id);
}

Status Requests::wait(RequestId id, Timeout timeout) {
  Lock lock = in_flight_.lock();
  RequestTable& table = in_flight_.requests();
  if (table[id].unfinished_ops > 0) {
    const Status status =
        in_flight_.wait(lock, timeout, [id](const PendingOp& pending) { return pending.request == id; });
    if (status == FERRY_ERR_EXPELLED) abandon(lock, id);
    if (status != FERRY_OK) return status;
  }
  return conclude(id);
}

Status Requests::await_together(std::span<const RequestId> sorted, Timeout timeout) {
  Lock lock = in_flight_.lock();
  return in_flight_.wait(lock, timeout, [sorted](const PendingOp& pending) {
    return pending.request != RequestId::none && std::ranges::binary_search(sorted, pending.request);
  });
}

Status Requests::conclude(RequestId id) {
  const Request finished = in_flight_.requests()[id];
  in_flight_.requests().close(id);
  if (finished.old != nullptr && is_done(finished.status)) *finished.old = finished.value;
  return finished.status;
}

bool Requests::is_complete(RequestId id) {
  const Lock lock = in_flight_.lock();
  const Request& request = in_flight_.requests()[id];
  if (request.unfinished_ops > 0) in_flight_.poll();
  return request.unfinished_ops == 0;
}

Status Requests::test(RequestId id, const Attachment& attachment) {
  const Lock lock = in_flight_.lock();
  Request& request = in_flight_.requests()[id];
  if (request.unfinished_ops > 0) in_flight_.poll();
  if (request.unfinished_ops == 0) return conclude(id);
  const PendingOp& oldest = **std::ranges::find(in_flight_.ops(), id, &PendingOp::request);
  // Until the agent has it, the time between two tests is the caller's own.
  if (oldest.transport != nullptr && oldest.transport->has(*oldest.op)) return FERRY_OK;
  const Status status = request.polls.check(attachment, oldest.slot.shard, oldest.waiting(), request.unfinished_ops);
  return status == FERRY_ERR_TIMEOUT ? in_flight_.report_silence(oldest.slot.shard) : status;
}

void Requests::leave_atomic(RequestId id, ShardId shard) {
  const Lock lock = in_flight_.lock();
  const auto ops = in_flight_.ops();
  if (const auto op = std::ranges::find(ops.rbegin(), ops.rend(), id, &PendingOp::request); op != ops.rend())
    (*op)->drops_old_value = true;
  in_flight_.written().note_later(in_flight_.requests()[id], shard);
}

void Requests::abandon(RequestId id) {
  Lock lock = in_flight_.lock();
  if (in_flight_.requests().is_open(id)) abandon(lock, id);
}

// Pages that cannot be taken back from the agent are the caller's again only once their get has ended.
void Requests::abandon(Lock& lock, RequestId id) {
  in_flight_.written().note(in_flight_.requests()[id]);
  bool has_left_some = false;
  for (PendingOp* pending : in_flight_.ops()) {
    if (pending->request != id) continue;
    Op& op = *pending->op;
    // The agent has never heard of an op that a transport still had, so nobody else would finish it.
    if (pending->transport != nullptr && pending->transport->cancel(op)) op.state = Op::done;
    const bool agent_has_pages = pending->kind == PendingOp::Kind::get_in_place && !op.is_done();
    if (agent_has_pages && !buffers_.withdraw(pending->rows[0].local, pending->rows[0].remote.bytes)) {
      has_left_some = true;
      continue;
    }
    pending->request = RequestId::none;
    pending->rows.clear();
    pending->handler = nullptr;
    pending->ticket = {};
  }
  const auto is_left = [id](const PendingOp& pending) { return pending.request == id; };
  if (has_left_some && in_flight_.wait(lock, Timeout::never(), is_left) != FERRY_OK)
    for (PendingOp* pending : in_flight_.ops())
      if (is_left(*pending)) pending->request = RequestId::none;
  in_flight_.requests().close(id);
}

Status Requests::wait_for_gets(std::optional<SegmentId> segment, Timeout timeout) {
  Lock lock = in_flight_.lock();
  return in_flight_.wait(lock, timeout, [segment](const PendingOp& pending) {
    return pending.is_get() && pending.request != RequestId::none &&
           (!segment || pending.op->action.segment == segment);
  });
}

bool Requests::has_untold_loss() {
  const Lock lock = in_flight_.lock();
  bool found = false;
  in_flight_.requests().for_each_open([&](const Request& request) { found |= request.status == FERRY_ERR_LOST; });
  return found;
}

}  // namespace ferry
