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

// The rest of the view is there already, because ranks use it.
inline void post_view(const NodeMemory& memory, const View& view) {
  Counter& posted = memory.header().agent.view_version;
  if (posted.get() == view.version()) return;
  for (std::uint32_t node = 0; node < view.layout().nodes(); ++node) {
    const NodeInfo& info = view.node(NodeId{node});
    memory.entry(NodeId{node}).state.store(raw(info.state), std::memory_order_relaxed);
    memory.entry(NodeId{node}).has_joined = info.joins > 0;
    if (info.vacancies != 0) memory.entry(NodeId{node}).roles = view.roles_of(NodeId{node});
    memory.entry(NodeId{node}).vacancies = info.vacancies;  // After the roles, which observers read only if it is set.
  }
  const NodeInfo& first = view.node(NodeId{0});
  memory.header().agent.run = raw(first.original ? first.incarnation : first.first_incarnation);
  for (std::uint32_t rank = 0; view.started() && rank < view.layout().ranks(); ++rank) {
    memory.entry(Rank{rank}).is_admitted.store(view.failed_at(Rank{rank}) == 0, std::memory_order_relaxed);
    memory.entry(Rank{rank})
        .state.store(raw(view.placement(shard_of(Rank{rank}, false)).state), std::memory_order_relaxed);
  }
  posted.set(view.version());
}

}  // namespace ferry
