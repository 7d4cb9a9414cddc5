#include "core/replication/mirror.h"

#include <utility>

namespace ferry {

Mirror::Mirror(LaneContext& context, ShardId shard, const Placement& placement, Replica* whole)
    : context_(context),
      shard_(shard),
      placement_(placement),
      incomplete_(whole ? nullptr : std::make_unique<Replica>(context.memory, context.heap, shard)),
      replica_(whole ? whole : incomplete_.get()) {}

std::unique_ptr<Replica> Mirror::on_entry(const Message& entry, Bytes payload) {
  if (replica_ == nullptr) return nullptr;
  if (entry.index > applied_ + 1) {
    context_.send(placement_.primary,
                  {.kind = Kind::log_retry, .shard = shard_, .epoch = entry.epoch, .attempt = entry.attempt});
    return nullptr;
  }
  owes_ack_ = true;
  if (entry.index <= applied_) return nullptr;
  if (!apply(entry, payload)) {
    decline(entry);
    return nullptr;
  }
  ++applied_;
  std::erase_if(refusals_,
                [&](const Refusal& old) { return old.origin == entry.origin && old.sequence <= entry.acked; });
  if (entry.kind != Kind::log_end || !incomplete_) return nullptr;
  incomplete_->end_claim();
  propose(EventKind::repaired);
  return std::move(incomplete_);
}

// Fails, having changed nothing, if this node cannot do what the primary did.
bool Mirror::apply(const Message& entry, Bytes payload) {
  if (entry.kind == Kind::log_begin) return incomplete_ && incomplete_->claim(entry.sequence);
  const bool has_origin = raw(entry.origin) < context_.view->layout().nodes();
  if (entry.kind == Kind::log_filter && has_origin) {
    Progress& progress = replica_->filter()[entry.origin];
    progress.applied = entry.sequence;
    for (std::size_t at = 0; at + sizeof(SavedResult) <= payload.size(); at += sizeof(SavedResult))
      progress.results.push_back(load<SavedResult>(&payload[at]));
  }
  if (entry.kind != Kind::log_write) return true;
  if (entry.action.verb == Verb::get || !is_well_formed(entry.action, payload)) return false;
  if (!is_refusal(entry.result.status) && is_refusal(replica_->execute(entry.action, payload).status))
    return has_origin && refuse_allocation(entry);
  if (has_origin) replica_->record(entry.origin, entry.sequence, entry.acked, entry.result);
  return true;
}

// An allocation that fits the primary and not this node must fail, or it would cost the whole shard its mirror. Nobody
// has been told its result yet, so the primary can still make its own copy agree with this one.
bool Mirror::refuse_allocation(const Message& entry) {
  if (entry.action.verb != Verb::define && entry.action.verb != Verb::reserve) return false;
  if (entry.action.verb == Verb::define) replica_->clear_slot_of(entry.action.segment);  // As the primary did.
  replica_->record(entry.origin, entry.sequence, entry.acked, {0, FERRY_ERR_NO_MEMORY});
  refusals_.push_back({entry.origin, entry.sequence, entry.index});
  return true;
}

void Mirror::acknowledge() {
  if (!std::exchange(owes_ack_, false)) return;
  std::vector<std::uint64_t> refused;
  for (const Refusal& refusal : refusals_) refused.push_back(refusal.index);
  context_.send(placement_.primary,
                {.kind = Kind::logged, .shard = shard_, .epoch = placement_.epoch, .index = applied_},
                Payload(std::as_bytes(std::span(refused))));
}

// Only a claim that was refused tells what would fit. After any other failure nothing is known to.
void Mirror::decline(const Message& entry) {
  replica_ = nullptr;
  incomplete_.reset();
  const bool was_claim = entry.kind == Kind::log_begin;
  propose(EventKind::decline, was_claim ? std::min(entry.sequence, context_.heap.room().least() + 1) : 0);
}

void Mirror::propose(EventKind kind, std::uint64_t too_large) {
  context_.outbox.propose({.kind = kind, .rank = owner_of(shard_), .epoch = placement_.epoch, .too_large = too_large});
}

}  // namespace ferry
