#include "store/intruders.h"

namespace ferry {

std::vector<LogBatch> find_intruders(const LogFiles& files, std::span<const Event> history) {
  std::vector<LogDigest> digests{LogDigest{}};  // Of the first so many events.
  const auto learn = [&](std::span<const Event> events) {
    for (const Event& event : events) digests.push_back(extended(digests.back(), {&event, 1}));
  };
  learn(history);

  std::set<std::uint64_t> places;
  files.list(places);
  std::vector<LogBatch> intruders;
  for (const std::uint64_t place : places) {
    LogBatch batch;
    if (files.read(place, batch) != 0) return {};
    const std::uint64_t known = std::min<std::uint64_t>(digests.size() - 1, batch.end());
    const std::span news = std::span(batch.events).last(batch.end() - std::max(known, place));
    if (extended(digests[known], news) == batch.digest)
      learn(news);
    else
      intruders.insert(intruders.begin(), batch);
  }
  return intruders;
}

}  // namespace ferry
