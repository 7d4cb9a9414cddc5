#include "agent/absences.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/sys/process_status.h"

namespace ferry {
namespace {

// By a signal or a debugger.
bool is_stopped(pid_t pid) {
  const std::string state = status_field(pid, "State");
  return state.starts_with('T') || state.starts_with('t');
}

}  // namespace

void Absences::poll(Instant now) try {
  if (now < look_at_) return;
  look_at_ = now + interval_;
  if (!conductor_.is_in_job()) return;
  auto earlier = std::exchange(looks_, {});
  const auto note = [&](const std::string& absence, int looks = kLooks) {
    if ((looks_[absence] = std::min(earlier[absence], looks + 1) + 1) == looks + 1) spdlog::warn("{}", absence);
  };
  for (const auto& [rank, pid] : ranks_.processes(conductor_.view()))
    if (is_stopped(pid)) note(fmt::format("rank {} (pid {}) is stopped, and collectives wait for it", raw(rank), pid));
  for (const NodeId node : conductor_.silent_partners(now))
    if (conductor_.view().node(node).has_ranks)
      note(fmt::format("node {} does not answer, and collectives wait for it", raw(node)));
  for (const NodeId node : conductor_.awaited_holders(now))
    note(fmt::format("node {0} is silent, and is waited for since it has the last copy of some memory; if it has gone "
                     "for good, switch it off and say `ferry drain {1} {0} --gone`",
                     raw(node), agent_.job.get()),
         1);
  if (agent_.ailment == Ailment::stuck_lane)
    note(
        fmt::format("a lane is stuck; if this node has the last copy of some memory, the job waits until the lane "
                    "runs, or until you say `kill -9 {}`",
                    getpid()));
} catch (const std::bad_alloc&) {  // A message can wait.
}

}  // namespace ferry
