#include "agent/stopped_ranks.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "base/sys/process_status.h"

namespace ferry {
namespace {

constexpr Duration kLookEvery = 500ms;

}  // namespace

void StoppedRanks::poll(Instant now) try {
  if (now - looked_at_ < kLookEvery || !conductor_.is_in_job()) return;
  // A longer gap means that this agent was stopped too.
  const Duration step = std::min(now - std::exchange(looked_at_, now), kLookEvery + memory_.header().agent.lease / 4);
  auto earlier = std::exchange(stops_, {});
  for (const auto& [rank, pid] : ranks_.processes(conductor_.view())) {
    const std::uint32_t local_rank = conductor_.view().layout().local_rank(rank);
    Stop& stop = stops_[pid] = std::move(earlier[pid]);
    if (!conductor_.is_awaited(local_rank, now)) continue;
    const bool has_left = memory_.local_rank(local_rank).has_left;
    if (!has_left && !status_field(pid, "State").starts_with('T')) continue;
    const std::string switches = has_left ? "" : status_field(pid, "voluntary_ctxt_switches");
    stop.held_up = std::exchange(stop.switches, switches) == switches ? stop.held_up + step : Duration{};
    if (stop.held_up < memory_.local_rank(local_rank).longest_stop.load()) continue;
    spdlog::error("rank {} (pid {}) is killed: it {}, and a collective has waited for it for FERRY_GIVE_UP", raw(rank),
                  pid, has_left ? "has left the job" : "is stopped");
    kill(pid, SIGKILL);
  }
} catch (const std::bad_alloc&) {  // The count begins again.
}

}  // namespace ferry
