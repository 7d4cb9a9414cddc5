#include "agent/absences.h"

#include <spdlog/spdlog.h>

#include "base/sys/files.h"

namespace ferry {
namespace {

// By a signal or a debugger.
bool is_stopped(pid_t pid) {
  const std::string line = contents_of(fmt::format("/proc/{}/stat", pid)).value_or("");
  const std::size_t name_end = line.rfind(") ");
  return name_end != line.npos && (line[name_end + 2] == 'T' || line[name_end + 2] == 't');
}

}  // namespace

void Absences::poll(Instant now) try {
  if (now < look_at_) return;
  look_at_ = now + interval_;
  if (!conductor_.is_in_job()) return;
  auto earlier = std::exchange(looks_, {});
  const auto note = [&](const std::string& absence) {
    if ((looks_[absence] = std::min(earlier[absence], kLooks + 1) + 1) == kLooks + 1)
      spdlog::warn("{}, and collectives wait for it", absence);
  };
  for (const auto& [rank, pid] : ranks_.processes())
    if (is_stopped(pid)) note(fmt::format("rank {} (pid {}) is stopped", raw(rank), pid));
  for (const NodeId node : conductor_.silent_partners(now))
    if (conductor_.view().node(node).original) note(fmt::format("node {} does not answer", raw(node)));
} catch (const std::bad_alloc&) {  // A message can wait.
}

}  // namespace ferry
