#include "lib/saves/steps.h"

namespace ferry {

StepFailure outcome_of(const std::function<void()>& step) try {
  step();
  return {FERRY_OK};
} catch (StepFailure& failure) {
  return std::move(failure);
} catch (const std::bad_alloc&) {
  return {FERRY_ERR_NO_MEMORY, "no heap is left"};  // So short that it needs none.
} catch (const std::exception& error) {
  StepFailure failure{FERRY_ERR_DISK};
  try {
    failure.reason = error.what();
  } catch (const std::bad_alloc&) {
    // The other ranks must hear of the failure, even without its reason.
  }
  return failure;
}

Status Steps::share(const StepFailure& mine) {
  if (mine.status == FERRY_ERR_EXPELLED) return mine.status;
  if (const Status status = rounds_.fence()) return status;

  // The rank is in the high half, so the least of these names the lowest rank that failed, and its status.
  const std::int64_t verdict =
      mine.status == FERRY_OK ? INT64_MAX : std::int64_t{raw(attachment_.rank())} << 32 | mine.status;
  std::int64_t least = verdict;
  if (const Status status = rounds_.run(Combine::min, std::as_writable_bytes(std::span(&least, 1)))) return status;
  if (least == INT64_MAX) return FERRY_OK;

  char reason[1024] = {};
  if (least == verdict) mine.reason.copy(reason, sizeof reason - 1);
  if (const Status status = spread(std::as_writable_bytes(std::span(reason)))) return status;
  return explain_if_possible(Status(std::uint32_t(least)),
                             [&] { return "on rank " + std::to_string(least >> 32) + ", " + reason; });
}

Status Steps::by_first(const std::function<void()>& step) {
  do {
    std::erase_if(survivors_, [&](Rank rank) { return attachment_.has_failed(rank, rounds_.failures()); });
    if (const Status status = together([&] { is_first() ? step() : void(); })) return status;
  } while (must_deal_again());
  return FERRY_OK;
}

void Steps::deal() {
  survivors_.clear();
  std::vector<Rank> failed;
  for (const RankRun& run : team_.runs)
    for (std::uint32_t rank = run.first; rank < run.first + run.count; ++rank)
      (attachment_.has_failed(Rank{rank}, rounds_.failures()) ? failed : survivors_).push_back(Rank{rank});
  // Spread evenly, since neighbouring ranks share a machine and its link.
  parts_ = {attachment_.rank()};
  for (std::size_t i = 0; i < failed.size(); ++i)
    if (survivors_[i * survivors_.size() / failed.size()] == attachment_.rank()) parts_.push_back(failed[i]);
}

}  // namespace ferry
