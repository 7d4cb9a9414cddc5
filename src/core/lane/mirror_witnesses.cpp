#include "core/lane/mirror_witnesses.h"

#include "base/debug/plant.h"
#include "core/lane/vouchers.h"

namespace ferry {

// The primary decides whether it doubts its clock, and this only foresees that. A stretch is best read just once.
bool MirrorWitnesses::needs_witness(const Work& get, const Placement& placement) const {
  if (placement.mirror == kNoNode || placement.primary == context_.self) return false;
  if (placement.is_moving() || placement.invited != kNoNode) return false;
  if (get.action.has(Action::sealed) || get.action.in_stretch) return false;
  const NodeHeader& header = context_.memory.header();
  return header.clock_may_stop ||
         (header.machine_may_freeze && context_.view->are_apart(placement.primary, placement.mirror));
}

bool MirrorWitnesses::enlist(const Work& get, const Placement& placement) {
  if (!needs_witness(get, placement)) return false;
  if (placement.mirror == context_.self) return true;
  Standing& mirror = mirrors_[raw(placement.mirror)];
  if (!mirror.is_relied_on && !begin_trial(mirror)) return false;
  Hearing& hearing = hearings_[get.shard];
  hearing.epoch = placement.epoch;
  const bool is_covered = mirror.is_relied_on && get.serial <= hearing.horizon.asked;
  if (!is_covered && (to_ask_.empty() || to_ask_.back() != get.shard)) to_ask_.push_back(get.shard);
  return mirror.is_relied_on;
}

bool MirrorWitnesses::begin_trial(Standing& mirror) {
  const Instant now = context_.outbox.now();
  if (mirror.tried_at != kNever && now < mirror.tried_at + context_.view->rules().lease / 2) return false;
  mirror.trial = context_.last_serial();
  mirror.tried_at = now;
  return true;
}

// If this node is the mirror, this very lane would have taken over.
bool MirrorWitnesses::has_proved(const Work& get, const Placement& placement) const {
  if (placement.mirror == context_.self) return true;
  const auto found = hearings_.find(get.shard);
  if (found == hearings_.end() || found->second.epoch != placement.epoch) return false;
  const std::uint64_t proved = found->second.horizon.proved;
  return get.serial <= proved || (planted(Bug::old_word_of_witness) && proved > 0);
}

void MirrorWitnesses::stop_relying_on(NodeId mirror) {
  if (is_relied_on(mirror)) mirrors_[raw(mirror)].is_relied_on = false;
}

// A mirror that was ahead of this node's view has ignored its questions.
void MirrorWitnesses::on_view() {
  mirrors_.resize(context_.view->layout().nodes());
  std::erase_if(hearings_, [this](const auto& entry) {
    return entry.second.epoch != context_.view->placement(entry.first).epoch;
  });
  std::erase_if(to_ask_, [this](ShardId shard) { return !hearings_.contains(shard); });
  for (const auto& [shard, hearing] : hearings_)
    if (hearing.horizon.proved < hearing.horizon.asked && is_relied_on(context_.view->placement(shard).mirror))
      to_ask_.push_back(shard);
}

bool MirrorWitnesses::on_answer(NodeId from, const wire::Vouch& answer) {
  const ShardId shard = answer.shard;
  const auto found = hearings_.find(shard);
  if (found == hearings_.end()) return false;
  auto& [epoch, horizon] = found->second;
  if (answer.tenure.epoch != epoch || answer.serial > horizon.asked) return false;
  if (from != context_.view->placement(shard).mirror) return false;
  horizon.prove(answer.serial);
  Standing& mirror = mirrors_[raw(from)];
  if (!mirror.is_relied_on && mirror.tried_at != kNever && answer.serial >= mirror.trial)
    mirror.is_relied_on = context_.outbox.now() < mirror.tried_at + patience_for_vouchers(*context_.view);
  return true;
}

void MirrorWitnesses::send_questions() {
  std::ranges::sort(to_ask_);
  for (auto at = to_ask_.begin(); at != to_ask_.end(); at = std::upper_bound(at, to_ask_.end(), *at)) {
    const Placement placement = context_.view->placement(*at);
    const std::uint64_t serial = hearings_.at(*at).horizon.asked = context_.last_serial();
    context_.send(placement.mirror, wire::AskVouch{serial, tenure_of(placement), *at});
  }
  to_ask_.clear();
}

}  // namespace ferry
