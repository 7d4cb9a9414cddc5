#include "core/replication/mirror.h"

#include <utility>

namespace ferry {

Mirror::Mirror(LaneContext& context, ShardId shard, const Placement& placement, Replica* whole)
    : context_(context),
      shard_(shard),
      placement_(placement),
      incomplete_(whole ? nullptr : std::make_unique<Replica>(context.memory, context.heap, shard)),
      replica_(whole ? whole : incomplete_.get()) {}

std::unique_ptr<Replica> Mirror::on_entry(const wire::LogEntry& entry, Bytes payload) {
  if (!admit(std::visit([](const auto& body) { return body.at; }, entry))) return nullptr;
  if (!std::visit([&](const auto& body) { return apply(body, payload); }, entry)) {
    const auto* begin = std::get_if<wire::LogBegin>(&entry);
    decline(begin ? begin->copy_bytes : 0);
    return nullptr;
  }
  ++applied_;
  if (!std::holds_alternative<wire::LogEnd>(entry) || !incomplete_) return nullptr;
  incomplete_->end_claim();
  propose(EventKind::repaired);
  return std::move(incomplete_);
}

void Mirror::on_invalid_entry(const wire::LogPosition& at) {
  if (admit(at)) decline();
}

// Whether this is the next entry to apply. One that has been applied is acknowledged again, and a gap is reported.
bool Mirror::admit(const wire::LogPosition& at) {
  if (replica_ == nullptr) return false;
  if (at.index > applied_ + 1) {
    context_.send(placement_.primary, retry_of(at));
    return false;
  }
  owes_ack_ = true;
  return at.index == applied_ + 1;
}

bool Mirror::apply(const wire::LogWrite& write, Bytes payload) {
  if (!is_node(write.origin)) return false;
  const bool differs = !is_refusal(write.result.status) && is_refusal(replica_->execute(write.action, payload).status);
  if (!differs)
    replica_->record(write.origin, write.sequence, write.acked, write.result);
  else if (!refuse_allocation(write))
    return false;
  std::erase_if(refusals_,
                [&](const Refusal& old) { return old.origin == write.origin && old.sequence <= write.acked; });
  return true;
}

bool Mirror::apply(const wire::LogCutOff& mark, Bytes) {
  replica_->set_cut_off(mark.failures);
  return true;
}

bool Mirror::apply(const wire::LogBegin& begin, Bytes) { return incomplete_ && incomplete_->claim(begin.copy_bytes); }

bool Mirror::apply(const wire::LogImage& image, Bytes payload) {
  return !is_refusal(replica_->execute(image.action, payload).status);
}

bool Mirror::apply(const wire::LogFilter& filter, Bytes results) {
  if (!is_node(filter.origin)) return false;
  Progress& progress = replica_->filter()[filter.origin];
  progress.applied = filter.applied;
  for (std::size_t at = 0; at < results.size(); at += sizeof(SavedResult))
    progress.results.push_back(load<SavedResult>(&results[at]));
  return true;
}

// An allocation that fits the primary and not this node must fail, or it would cost the whole shard its mirror. Nobody
// has been told its result yet, so the primary can still make its own copy agree with this one.
bool Mirror::refuse_allocation(const wire::LogWrite& write) {
  if (write.action.verb != Verb::define && write.action.verb != Verb::reserve) return false;
  if (write.action.verb == Verb::define) replica_->clear_slot_of(write.action.segment);  // As the primary did.
  replica_->record(write.origin, write.sequence, write.acked, {0, FERRY_ERR_NO_MEMORY});
  refusals_.push_back({write.origin, write.sequence, write.at.index});
  return true;
}

void Mirror::acknowledge() {
  if (!std::exchange(owes_ack_, false)) return;
  std::vector<std::uint64_t> refused;
  for (const Refusal& refusal : refusals_) refused.push_back(refusal.index);
  context_.send(placement_.primary, wire::Logged{.shard = shard_, .epoch = placement_.epoch, .index = applied_},
                Payload(std::as_bytes(std::span(refused))));
}

// Only a claim that was refused tells what would fit. After any other failure nothing is known to.
void Mirror::decline(std::uint64_t claimed_bytes) {
  replica_ = nullptr;
  incomplete_.reset();
  propose(EventKind::decline, claimed_bytes > 0 ? std::min(claimed_bytes, context_.heap.room().least() + 1) : 0);
}

void Mirror::propose(EventKind kind, std::uint64_t too_large) {
  context_.outbox.propose({.kind = kind, .rank = owner_of(shard_), .epoch = placement_.epoch, .too_large = too_large});
}

}  // namespace ferry
