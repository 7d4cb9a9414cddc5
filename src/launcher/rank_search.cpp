#include "launcher/rank_search.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <thread>

#include "base/sys/background.h"
#include "inspect/inquiry.h"
#include "net/probe.h"

namespace ferry {
namespace {

constexpr int kLooks = 4;             // In FERRY_GIVE_UP.
constexpr int kLeastLeasesApart = 3;  // However short that is, a job that is ending well has the time for it.
constexpr Duration kTimeToRefuse = 500ms;

bool is_in_job(const inspect::RankReport& rank) { return rank.state < inspect::RankReport::State::finalised; }

std::optional<std::vector<NodeId>> search(const std::map<NodeId, Endpoint>& agents, bool may_refusals_be_forged) try {
  const inspect::Snapshot job = inspect::inquire(inspect::contacts_known_to(getpid()));
  for (const auto& [node, report] : job.nodes)
    if (agents.contains(NodeId{node}) && std::ranges::any_of(report.ranks, is_in_job)) return {};
  std::map<NodeId, Probe> calls;
  for (const auto& [node, endpoint] : agents)
    if (!job.nodes.contains(raw(node))) calls.emplace(node, endpoint);
  if (!calls.empty()) std::this_thread::sleep_for(kTimeToRefuse);
  std::vector<NodeId> silent;
  for (const auto& [node, call] : calls)
    if (may_refusals_be_forged || !call.was_reset()) silent.push_back(node);
  return silent;
} catch (const std::runtime_error&) {
  return {};
}

}  // namespace

std::optional<std::vector<NodeId>> RankSearch::look(const View& view, bool may_refusals_be_forged) {
  const Duration spacing = std::max(plan_.settings.longest_wait / kLooks, kLeastLeasesApart * view.rules().lease);
  if (look_.valid()) {
    if (look_.wait_for(0s) != std::future_status::ready) return {};
    Finding finding = look_.get();
    vain_looks_ = finding ? vain_looks_ + 1 : 0;
    // The silent may just be cut off, which must lose nothing within FERRY_EXPEL.
    const Duration waited = (vain_looks_ - 1) * spacing;
    if (vain_looks_ >= kLooks && (finding->empty() || waited >= std::max(kLooks * spacing, view.rules().expel)))
      return finding;
  }
  if (look_at_ && Clock::now() < *look_at_) return {};
  if (look_at_) {
    std::map<NodeId, Endpoint> agents;
    for (NodeId node{0}; raw(node) < plan_.all_nodes(); node = NodeId{raw(node) + 1})
      if (view.is_live(node) && !plan_.is_here(node)) agents[node] = view.node(node).endpoint;
    look_ = in_background([=] { return search(agents, may_refusals_be_forged); });
  }
  look_at_ = Clock::now() + spacing;
  return {};
}

}  // namespace ferry
