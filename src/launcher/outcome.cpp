#include "launcher/outcome.h"

#include <spdlog/spdlog.h>

#include "inspect/words.h"

namespace ferry {
namespace {

// A rank can notice its agent's death, and exit, before we do.
constexpr Duration kNoticeTime = 1s;

}  // namespace

// To the log, a rank that exits without ferry_finalize has failed. If a machine has survivors and all are of that kind,
// only its own launcher knows which they are.
bool Outcome::survived_elsewhere(Rank rank, const View& view) const {
  const std::uint32_t machine = plan_.machine_of(rank), ranks = plan_.nodes * plan_.ranks_per_node;
  if (view.failed_at(rank) == 0) return farewells_.may_have_survivors(machine);
  if (!farewells_.has_survivors(machine)) return false;
  for (std::uint32_t i = 0; i < ranks; ++i)
    if (view.failed_at(Rank{machine * ranks + i}) == 0) return false;
  return true;
}

bool Outcome::survived(Rank rank, const View& view) const {
  const auto ending = exits_.find(rank);
  if (ending == exits_.end()) return !plan_.is_here(plan_.node_of(rank)) && survived_elsewhere(rank, view);
  const auto death = deaths_.find(ending->second.agent);
  return !ending->second.exit.by_signal() && !expelled_.contains(ending->second.agent) &&
         (death == deaths_.end() || ending->second.at + kNoticeTime < death->second);
}

bool Outcome::has_survivors_here(const View& view) const {
  return std::ranges::any_of(exits_, [&](const auto& entry) { return survived(entry.first, view); });
}

int Outcome::conclude(const View& view, int status_without_survivors) const {
  inspect::Ranks lost, failed;
  const Ending* first_failure = nullptr;
  for (std::uint32_t i = 0; i < plan_.all_ranks(); ++i) {
    const Rank rank{i};
    const auto ending = exits_.find(rank);
    if (!survived(rank, view)) {
      lost.insert(i);
    } else if (ending != exits_.end() && ending->second.exit.code() != 0) {
      failed.insert(i);
      if (!first_failure || ending->second.at < first_failure->at) first_failure = &ending->second;
    }
  }
  if (lost.size() == plan_.all_ranks()) {
    spdlog::error("no rank survived");
    return status_without_survivors;
  }
  std::erase_if(lost, [&](std::uint32_t i) {  // Those that were never started.
    return view.failed_at(Rank{i}) != 0 && view.rank(Rank{i}).last_failure == 0;
  });
  if (!lost.empty()) spdlog::warn("{} did not survive", inspect::named("rank", lost));
  if (!first_failure) return 0;
  spdlog::error("{} failed", inspect::named("rank", failed));
  return first_failure->exit.code();
}

}  // namespace ferry
