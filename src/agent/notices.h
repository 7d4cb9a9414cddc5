// What the agent writes into the node's memory for observers (memory/telemetry/telemetry.h).
#pragma once

#include "core/view/view.h"
#include "memory/node/node_memory.h"
#include "memory/telemetry/job_label.h"
#include "net/secret.h"

namespace ferry {

inline void publish_agent_info(const NodeMemory& memory, const std::string& job, const Secret& secret, Duration lease) {
  constexpr char kPurpose[] = "a fingerprint for observers";
  AgentInfo& agent = memory.header().agent;
  agent.job.set(label_of_job(job).c_str());
  agent.fingerprint = load<std::uint64_t>(secret.sign(bytes_of(kPurpose)).data());
  agent.lease = lease;
  agent.heartbeat = agent.started = Clock::now();
  agent.layout = NodeMemory::kLayout;
}

// See AgentInfo::run.
inline std::uint64_t run_of(const View& view) {
  const NodeInfo& first = view.node(NodeId{0});
  return raw(first.original ? first.incarnation : first.first_incarnation);
}

// Notes how the view differs from the one that was last posted.
inline void add_to_history(const NodeMemory& memory, const View& view) {
  NodeHeader& header = memory.header();
  History& history = header.agent.history;
  const auto note = [&](Milestone what, std::uint64_t number) {
    if (header.lanes == 0 || !view.started() || view.over()) return;
    History::Entry& entry = history.entries[history.made % History::kEntries];
    entry.when = Clock::now();
    entry.what = what;
    entry.number = number;
    ++history.made;
  };
  for (NodeId node{0}; raw(node) < view.layout().nodes(); node = NodeId{raw(node) + 1}) {
    const NodeState before{memory.entry(node).state.load()}, now = view.node(node).state;
    if (before != NodeState::absent && before != now)
      note(now == NodeState::live ? Milestone::node_joined : Milestone::node_failed, raw(node));
  }
  for (Rank rank{0}; raw(rank) < view.layout().ranks(); rank = Rank{raw(rank) + 1}) {
    const RankEntry& entry = memory.entry(rank);
    const bool is_in = view.failed_at(rank) == 0;
    if (entry.is_admitted != is_in && view.is_live(entry.home) && (!is_in || entry.last_failure != 0))
      note(is_in ? Milestone::rank_joined : Milestone::rank_failed, raw(rank));
  }
  const std::uint64_t failovers = view.failovers(), at_risk = header.shards_at_risk.get();
  if (failovers != history.failovers) note(Milestone::failover, failovers - history.failovers);
  if ((at_risk == 0) != (history.shards_at_risk == 0)) note(Milestone::shards_at_risk, at_risk);
  history.failovers = failovers;
  history.shards_at_risk = at_risk;
}

// The rest of the view is there already, because ranks use it.
inline void post_view(const NodeMemory& memory, const View& view) {
  Counter& posted = memory.header().agent.view_version;
  if (posted.get() == view.version()) return;
  add_to_history(memory, view);
  for (std::uint32_t node = 0; node < view.layout().nodes(); ++node) {
    const NodeInfo& info = view.node(NodeId{node});
    memory.entry(NodeId{node}).state.store(raw(info.state), std::memory_order_relaxed);
    memory.entry(NodeId{node}).has_joined = info.joins > 0;
    NodeEntry& entry = memory.entry(NodeId{node});
    if (info.vacancies != 0 || info.is_slow) entry.roles = view.roles_of(NodeId{node});
    entry.evictions = info.slowness.evictions;
    entry.wait_us = info.slowness.wait_us;
    entry.usual_wait_us = info.slowness.usual_wait_us;
    entry.vacancies = info.vacancies;  // These two come last, since observers read the rest only if one is set.
    entry.is_slow = info.is_slow;
  }
  memory.header().agent.run = run_of(view);
  for (std::uint32_t rank = 0; view.started() && rank < view.layout().ranks(); ++rank)
    memory.entry(Rank{rank}).is_admitted.store(view.failed_at(Rank{rank}) == 0, std::memory_order_relaxed);
  for (const ShardId shard : view.shards())
    if (view.started()) memory.entry(shard).state.store(raw(view.placement(shard).state), std::memory_order_relaxed);
  posted.set(view.version());
}

}  // namespace ferry
