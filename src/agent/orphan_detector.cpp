#include "agent/orphan_detector.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

namespace ferry {

bool OrphanDetector::has_job_ended(Instant now, bool ranks_have_gone) {
  if (ranks_have_gone && !view_.started()) return true;
  tethers_.poll(now);
  if (self_ != kHost && has_host_ended(now)) {
    if (!ranks_have_gone) spdlog::error("the job ends: node 0, which keeps its view, does not answer");
    return true;
  }

  // A job cannot start without its store, so that is watched too. One that starts and ends well is never probed.
  const bool in_doubt = ranks_have_gone || (!view_.started() && self_ != kHost);
  if (!in_doubt) {
    probes_.clear();
    silences_.clear();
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

// An agent that is only silent may be alive, and then leaving throws away all that the job has.
bool OrphanDetector::has_host_ended(Instant now) {
  // A long gap between two looks means that this agent was stopped, which says nothing about the store.
  store_silence_ += std::min<Duration>(now - looked_at_, rules_.lease / 4);
  looked_at_ = now;
  if (store_silence_ < kExpelsInDoubt * rules_.expel) return call_.reset(), told_of_silence_ = false;
  if (!view_.started() || tethers_.has_been_closed(kHost)) return true;
  if (!tethers_.holds(kHost) && now >= call_at_) {
    if (call_ && call_->was_reset()) return true;
    call_.emplace(store_);
    call_at_ = now + kProbeTime;
  }
  if (!std::exchange(told_of_silence_, true))
    spdlog::warn(
        "node 0, which keeps the job's view, is silent and is waited for; if it has gone for good, end the job");
  return false;
}

std::map<NodeId, Endpoint> OrphanDetector::reasons_to_stay() const {
  if (self_ != kHost) return {{kHost, store_}};
  std::map<NodeId, Endpoint> agents;
  for (std::uint32_t index = 1; index < view_.layout().nodes(); ++index) {
    const NodeInfo& node = view_.node(NodeId{index});
    if (node.is_busy() && !node.deserted) agents[NodeId{index}] = node.endpoint;
  }
  return agents;
}

// All other agents may be leaving for the same reason. The last writes of its ranks must have been delivered.
bool OrphanDetector::is_dispensable() const {
  std::vector<NodeId> guests;
  for (std::uint32_t index = 1; index < view_.layout().nodes(); ++index) guests.push_back(NodeId{index});
  return self_ != kHost && view_.node(self_).done && !view_.is_among_last_holders(self_, guests);
}

// Reads the answers to the last probes, and sends the next.
bool OrphanDetector::have_all_ended(const std::map<NodeId, Endpoint>& agents) {
  const int patience = kExpelsForLastCopies * rules_.expel / kProbeTime + 1;
  // A cut that is shorter than FERRY_EXPEL must lose nothing. The count begins with the last probe that was answered.
  const int patience_if_dispensable = std::max(longest_wait_, rules_.expel) / kProbeTime + 2;
  bool all = true;
  for (const auto& [node, endpoint] : agents) {
    const Probe* probe = probes_.contains(node) ? &probes_.at(node) : nullptr;
    Silence& silence = silences_[node];
    if (probe && probe->was_accepted()) silence = {.has_outlived_mpirun = had_mpirun_gone_};
    // A firewall can forge the reset, but it cannot close the tether.
    if (probe && probe->was_reset() && !tethers_.holds(node)) continue;
    if (++silence.probes > patience && had_mpirun_gone_ && !silence.has_outlived_mpirun) continue;
    if (silence.probes > patience_if_dispensable && is_dispensable()) {
      spdlog::warn("this agent has waited for node 0 for FERRY_GIVE_UP, and ends; that node has a copy of its memory");
      continue;
    }
    all = false;
    if (silence.probes == patience + 1)
      spdlog::warn("this agent stays for node {}, which is silent; if the job has ended, say `kill -9 {}`", raw(node),
                   getpid());
  }
  probes_.clear();
  if (all) return true;
  had_mpirun_gone_ = mpirun_.has_gone();
  for (const auto& [node, endpoint] : agents) probes_.emplace(node, endpoint);
  return false;
}

}  // namespace ferry
