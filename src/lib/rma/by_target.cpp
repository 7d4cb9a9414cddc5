#include "lib/rma/by_target.h"

#include <numeric>

namespace ferry {

// A counting sort, which fills each rank's share from its end.
ByTarget::ByTarget(const ferry_addresses& addresses, std::size_t bytes, Segment& segment, std::uint32_t ranks)
    : bytes_(bytes),
      ranks_(addresses.ranks, addresses.ranks + addresses.count),
      next_(ranks + 1),
      pieces_(std::make_unique_for_overwrite<ferry_piece[]>(addresses.count)),
      copy_(std::make_unique_for_overwrite<std::byte[]>(addresses.count * bytes)) {
  for (const int rank : ranks_) ++next_[rank];
  std::partial_sum(next_.begin(), next_.end(), next_.begin());
  for (std::size_t i = ranks_.size(); i-- > 0;) {
    const std::size_t at = --next_[ranks_[i]];
    pieces_[at] = {copy_.get() + at * bytes, addresses.offsets[i], bytes};
  }
  shares_.reserve(std::min<std::size_t>(ranks, ranks_.size()));
  for (std::uint32_t step = 0, rank = ranks_.empty() ? 0 : ranks_[0]; step < ranks; ++step, ++rank) {
    if (rank == ranks) rank = 0;
    const std::span pieces(pieces_.get() + next_[rank], pieces_.get() + next_[rank + 1]);
    if (pieces.empty()) continue;
    const Target target{&segment, segment.shard(Rank{rank}), segment.sizes.of(Rank{rank})};
    shares_.push_back({target, Patch(0, pieces)});
  }
}

// Calls visit(where it lies among the caller's, its copy).
template <class Visit>
void ByTarget::for_each_element(Visit visit) {
  std::size_t at = 0;
  for (const int rank : ranks_) visit(std::exchange(at, at + bytes_), copy_.get() + next_[rank]++ * bytes_);
}

void ByTarget::copy_in(const void* from) {
  for_each_element(
      [&](std::size_t at, std::byte* copy) { copy_row(copy, static_cast<const std::byte*>(from) + at, bytes_); });
}

void ByTarget::copy_out(void* to) {
  for_each_element(
      [&](std::size_t at, const std::byte* copy) { copy_row(static_cast<std::byte*>(to) + at, copy, bytes_); });
}

}  // namespace ferry
