#include "agent/orphan_detector.h"

#include <spdlog/spdlog.h>

namespace ferry {

bool OrphanDetector::has_job_ended(Instant now, bool ranks_have_gone) {
  if (ranks_have_gone && !view_.started()) return true;
  tethers_.poll(now);
  if (self_ != kHost && has_store_been_silent(now)) {
    if (!ranks_have_gone) spdlog::error("the job ends: node 0, which keeps its view, does not answer");
    return true;
  }

  // A job cannot start without its store, so that is watched too. One that starts and ends well is never probed.
  const bool in_doubt = ranks_have_gone || (!view_.started() && self_ != kHost);
  if (!in_doubt) {
    probes_.clear();
    probe_at_ = kNever;
    return false;
  }
  if (probe_at_ == kNever) probe_at_ = now + kProbeTime;
  if (now < probe_at_) return false;
  probe_at_ = now + kProbeTime;
  // node_done waits until the ranks' last writes have been delivered, perhaps to an agent that has ended.
  if (ranks_have_gone && !view_.node(self_).done && !told_of_desertion_) {
    told_of_desertion_ = true;
    outbox_.propose({.kind = EventKind::deserted});
  }
  return have_all_ended(reasons_to_stay());
}

bool OrphanDetector::has_store_been_silent(Instant now) {
  // A long gap between two looks means that this agent was stopped, which says nothing about the store.
  store_silence_ += std::min<Duration>(now - looked_at_, rules_.lease / 4);
  looked_at_ = now;
  if (store_silence_ < kExpelsInDoubt * rules_.expel) return last_call_.reset(), false;
  if (!tethers_.holds(kHost)) return true;
  // That agent may be alive, and then leaving throws away all that the job has. If it is only paused, its kernel
  // accepts.
  const Duration limit = kExpelsForLastCopies * rules_.expel;
  if (!last_call_ && store_silence_ >= limit - rules_.expel) last_call_.emplace(store_);
  if (last_call_ && last_call_->was_accepted()) store_silence_ = {};
  return store_silence_ >= limit;
}

std::map<NodeId, Endpoint> OrphanDetector::reasons_to_stay() const {
  if (self_ != kHost) return {{kHost, store_}};
  std::map<NodeId, Endpoint> agents;
  for (std::uint32_t index = 1; index < view_.layout().nodes(); ++index) {
    const NodeInfo& node = view_.node(NodeId{index});
    if (node.original && !node.done && !node.deserted) agents[NodeId{index}] = node.endpoint;
  }
  return agents;
}

// Reads the answers to the last probes, and sends the next.
bool OrphanDetector::have_all_ended(const std::map<NodeId, Endpoint>& agents) {
  bool all = true;
  // A firewall can forge the reset, but it cannot close the tether.
  for (const auto& [node, endpoint] : agents)
    all = all && probes_.contains(node) && probes_.at(node).was_reset() && !tethers_.holds(node);
  probes_.clear();
  if (all) return true;
  for (const auto& [node, endpoint] : agents) probes_.emplace(node, endpoint);
  return false;
}

}  // namespace ferry
