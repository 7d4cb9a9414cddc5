#include "lib/collectives/vectors.h"

namespace ferry {
namespace {

// Where a result grows while it may still have to be given up.
class Draft {
 public:
  Draft(MutableBytes destination, bool is_needed) : destination_(destination) {
    if (is_needed) copy_ = std::make_unique_for_overwrite<std::byte[]>(destination.size());
  }

  [[nodiscard]] MutableBytes bytes() const { return {copy_ ? copy_.get() : destination_.data(), destination_.size()}; }
  void deliver() const {
    if (copy_) std::ranges::copy(bytes(), destination_.begin());
  }

 private:
  MutableBytes destination_;
  std::unique_ptr<std::byte[]> copy_;
};

// The most blocks of that size that so many bytes can touch.
std::size_t blocks_in(std::size_t bytes, std::size_t block) { return bytes / std::max<std::size_t>(block, 1) + 2; }

// How much one round can put together from such blocks.
std::size_t window_for(const Rounds& rounds, std::size_t block) {
  const std::size_t room = rounds.room() - 2 * sizeof(Parcel);
  block = std::clamp<std::size_t>(block, 1, room);
  return room * block / (block + sizeof(Parcel));
}

// The caller's block, if it has one, begins at `offset`.
Status join(Rounds& rounds, std::size_t block, std::size_t offset, Bytes mine, MutableBytes whole) {
  std::size_t at = 0;
  do {
    const std::size_t end = std::min(at + window_for(rounds, block), whole.size());
    const std::size_t from = std::clamp(offset, at, end), to = std::clamp(offset + mine.size(), at, end);
    const Bytes part = from < to ? mine.subspan(from - offset, to - from) : Bytes();
    const std::size_t givers = blocks_in(end - at, block);
    if (const Status status = rounds.join(from - at, part, givers, whole.subspan(at, end - at))) return status;
    at = end;
  } while (at < whole.size());
  return FERRY_OK;
}

}  // namespace

// If ranks fail between its rounds it starts again, so that all of it is of the same ranks.
Status allreduce(Rounds& rounds, MutableBytes values, ferry_type type, Combine combine) {
  const Draft result(values, values.size() > rounds.room());
  std::size_t at = 0;
  do {
    const std::uint32_t survivors = rounds.survivors();
    const std::size_t part = std::min(rounds.room(), values.size() - at);
    if (const Status status = rounds.reduce(combine, type, values.subspan(at, part), result.bytes().subspan(at, part)))
      return status;
    at = at > 0 && rounds.survivors() != survivors ? 0 : at + part;
  } while (at < values.size());
  result.deliver();
  return FERRY_OK;
}

Status broadcast(Rounds& rounds, Rank caller, Rank root, MutableBytes data) {
  const Draft result(data, caller != root && data.size() > window_for(rounds, data.size()));
  if (const Status status = join(rounds, data.size(), 0, caller == root ? data : Bytes(), result.bytes()))
    return status;
  if (rounds.went_without(root))
    return explain_if_possible(FERRY_ERR_LOST, [&] {
      return "the root, rank " + std::to_string(raw(root)) + ", has failed, so nothing was broadcast";
    });
  result.deliver();
  return FERRY_OK;
}

// Blocks travel in the order of the ranks, since each member may list them in another.
Status allgather(Rounds& rounds, Rank caller, std::span<const int> members, Bytes mine, MutableBytes all) {
  const std::size_t block = mine.size();
  std::vector<int> sorted;
  if (!std::ranges::is_sorted(members)) sorted.assign(members.begin(), members.end());
  std::ranges::sort(sorted);
  const std::span<const int> ascending = sorted.empty() ? members : sorted;
  const auto offset_of = [&](Rank rank) -> std::size_t {
    const auto found = std::ranges::lower_bound(ascending, static_cast<int>(raw(rank)));
    return block * (members.empty() ? raw(rank) : found - ascending.begin());
  };

  const Draft result(all, !sorted.empty() || all.size() > window_for(rounds, block));
  if (const Status status = join(rounds, block, offset_of(caller), mine, result.bytes())) return status;
  for (std::size_t i = 0; i * block < all.size(); ++i) {
    const auto rank = static_cast<Rank>(members.empty() ? i : members[i]);
    const MutableBytes to = all.subspan(i * block, block);
    if (rounds.went_without(rank))
      std::ranges::fill(to, std::byte{});
    else if (result.bytes().data() != all.data())
      std::ranges::copy(result.bytes().subspan(offset_of(rank), block), to.begin());
  }
  return FERRY_OK;
}

}  // namespace ferry
