#include "launcher/outcome.h"

#include <spdlog/spdlog.h>

namespace ferry {
namespace {

// A rank can notice its agent's death, and exit, before we do.
constexpr Duration kNoticeTime = 1s;

}  // namespace

bool Outcome::survived(Rank rank, const View& view) const {
  const auto ending = exits_.find(rank);
  if (ending == exits_.end()) return !plan_.is_here(plan_.node_of(rank)) && view.failed_at(rank) == 0;
  const auto death = deaths_.find(plan_.node_of(rank));
  return !ending->second.exit.by_signal() && !expelled_.contains(plan_.node_of(rank)) &&
         (death == deaths_.end() || ending->second.at + kNoticeTime < death->second);
}

int Outcome::conclude(const View& view, int status_without_survivors) const {
  std::vector<Rank> lost, failed;
  const Ending* first_failure = nullptr;
  for (std::uint32_t i = 0; i < plan_.all_ranks(); ++i) {
    const Rank rank{i};
    const auto ending = exits_.find(rank);
    if (!survived(rank, view)) {
      lost.push_back(rank);
    } else if (ending != exits_.end() && ending->second.exit.code() != 0) {
      failed.push_back(rank);
      if (!first_failure || ending->second.at < first_failure->at) first_failure = &ending->second;
    }
  }
  if (lost.size() == plan_.all_ranks()) {
    spdlog::error("no rank survived");
    return status_without_survivors;
  }
  if (!lost.empty()) spdlog::warn("{} did not survive", describe_ranks(lost));
  if (!first_failure) return 0;
  spdlog::error("{} failed", describe_ranks(failed));
  return first_failure->exit.code();
}

std::string describe_ranks(const std::vector<Rank>& ranks) {
  std::string text = ranks.size() == 1 ? "rank" : "ranks";
  for (std::size_t first = 0, last = 0; first < ranks.size(); first = ++last) {
    while (last + 1 < ranks.size() && raw(ranks[last + 1]) == raw(ranks[last]) + 1) ++last;
    text += fmt::format("{} {}", first == 0 ? "" : ",", raw(ranks[first]));
    if (last != first) text += fmt::format("-{}", raw(ranks[last]));
  }
  return text;
}

}  // namespace ferry
