#include "lib/collectives/vectors.h"

#include "base/data/bounded_sum.h"
#include "base/data/orderless_sum.h"

namespace ferry {
namespace {

// Where a result grows while it may still have to be given up.
class Draft {
 public:
  Draft(Scratch& scratch, MutableBytes destination, bool is_needed)
      : buffer_(scratch.draft),
        destination_(destination),
        copy_(is_needed ? buffer_.take(destination.size()) : nullptr) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() { buffer_.keep_at_most(kKept); }

  [[nodiscard]] MutableBytes bytes() const {
    return copy_ != nullptr ? MutableBytes(copy_, destination_.size()) : destination_;
  }
  void deliver() const {
    if (copy_ != nullptr) std::copy_n(copy_, destination_.size(), destination_.data());
  }

 private:
  static constexpr std::size_t kKept = 16 * MiB;  // Faulting a draft in takes as long as the rest of a sum.

  Scratch::Buffer& buffer_;
  MutableBytes destination_;
  std::byte* copy_;
};

bool overlap(Bytes a, Bytes b) {
  return std::less{}(a.data(), b.data() + b.size()) && std::less{}(b.data(), a.data() + a.size());
}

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

// If ranks fail between its rounds it starts again, so that all of it is of the same ranks.
Status reduce(Rounds& rounds, Bytes values, ferry_type type, ferry_reduction reduction, MutableBytes result) {
  const auto combine = static_cast<Combine>(raw(Combine::sum) + reduction);
  std::size_t at = 0;
  do {
    const std::uint32_t survivors = rounds.survivors();
    const std::size_t part = std::min(rounds.room(), values.size() - at);
    if (const Status status = rounds.reduce(combine, type, values.subspan(at, part), result.subspan(at, part)))
      return status;
    at = at > 0 && rounds.survivors() != survivors ? 0 : at + part;
  } while (at < values.size());
  return FERRY_OK;
}

}  // namespace

// It groups the terms by node, so it is only for reductions whose result does not depend on their order.
Status Vectors::combine(Bytes values, ferry_type type, ferry_reduction reduction, MutableBytes result) {
  const bool is_long = values.size() > rounds_.room();
  const auto sliced = is_long ? slices().allreduce(values, type, reduction, result) : std::nullopt;
  return sliced ? *sliced : reduce(rounds_, values, type, reduction, result);
}

// Like `reduce`, it starts again if ranks fail meanwhile. Not even the exponent of a failed rank's term may count.
template <class T>
Status Vectors::add_digits(Bytes terms, MutableBytes result) {
  OrderlessSum<T> sum(terms.size());
  std::optional<std::uint32_t> survivors;
  Status status = FERRY_OK;
  const auto by = [&](ferry_type type, ferry_reduction reduction) {
    return [&, type, reduction](Bytes own, MutableBytes all) {
      status = combine(own, type, reduction, all);
      if (!survivors) survivors = rounds_.survivors();
      return status == FERRY_OK && survivors == rounds_.survivors();
    };
  };
  for (std::size_t at = 0; at < terms.size();) {
    if (at == 0) survivors.reset();
    const Bytes part = terms.subspan(at, std::min(sum.kMostBytes, terms.size() - at));
    const auto sums = sum.add(part, by(FERRY_INT32, FERRY_MAX), by(FERRY_INT64, FERRY_SUM));
    if (status != FERRY_OK) return status;
    if (sums) std::ranges::copy(*sums, &result[at]);
    at = sums ? at + part.size() : 0;
  }
  return FERRY_OK;
}

// Digits settle what the slices leave in doubt. It gives nothing if the slices give up, or a rank fails after them.
template <class T>
std::optional<Status> Vectors::add_slices(Bytes terms, MutableBytes result) {
  using Bits = typename BoundedSums<T>::Bits;
  if (const auto status = slices().add<T>(terms, result); status != FERRY_OK) return status;
  if (!BoundedSums<T>::is_any_in_doubt(result)) return FERRY_OK;
  const auto for_each_doubt = [&](auto visit) {
    for (std::size_t at = 0; at < result.size(); at += sizeof(T))
      if (load<Bits>(&result[at]) == BoundedSums<T>::kInDoubt) visit(at);
  };
  std::vector<Bits> doubted;
  for_each_doubt([&](std::size_t at) { doubted.push_back(load<Bits>(&terms[at])); });

  const std::uint32_t survivors = rounds_.survivors();
  std::vector<Bits> sums(doubted.size());
  if (const Status status = add_digits<T>(std::as_bytes(std::span(doubted)), std::as_writable_bytes(std::span(sums))))
    return status;
  if (rounds_.survivors() != survivors) return std::nullopt;
  const Bits* next = sums.data();
  for_each_doubt([&](std::size_t at) { std::memcpy(&result[at], next++, sizeof(T)); });
  return FERRY_OK;
}

// A short vector is one part of an OrderlessSum, and so is stored whole or not at all.
template <class T>
Status Vectors::add_floats(MutableBytes values) {
  static_assert(kMaxPayload <= OrderlessSum<T>::kMostBytes);
  const bool is_long = values.size() / sizeof(T) * sizeof(typename FixedPoint<T>::Digits) > rounds_.room();
  const Draft result(scratch_, values, is_long);
  const auto sliced = is_long ? add_slices<T>(values, result.bytes()) : std::nullopt;
  if (const Status status = sliced ? *sliced : add_digits<T>(values, result.bytes())) return status;
  result.deliver();
  return FERRY_OK;
}

Status Vectors::allreduce(MutableBytes values, ferry_type type, ferry_reduction reduction) {
  if (reduction == FERRY_SUM && type > FERRY_INT64 && !values.empty())
    return alignment_of(type) == sizeof(float) ? add_floats<float>(values) : add_floats<double>(values);
  const Draft result(scratch_, values, values.size() > rounds_.room());
  if (const Status status = combine(values, type, reduction, result.bytes())) return status;
  result.deliver();
  return FERRY_OK;
}

Status Vectors::broadcast(Rank root, MutableBytes data) {
  const bool is_long = data.size() > window_for(rounds_, data.size()), is_root = root == attachment_.rank();
  const Draft result(scratch_, data, is_long && !is_root);
  const auto sliced = is_long ? slices().broadcast(root, data, result.bytes()) : std::nullopt;
  if (const Status status = sliced ? *sliced : join(rounds_, data.size(), 0, is_root ? data : Bytes(), result.bytes()))
    return status;
  if (rounds_.went_without(root))
    return explain_if_possible(FERRY_ERR_LOST, [&] {
      return "the root, rank " + std::to_string(raw(root)) + ", has failed, so nothing was broadcast";
    });
  result.deliver();
  return FERRY_OK;
}

// Blocks travel in the order of the ranks, since each member may list them in another.
Status Vectors::allgather(std::span<const int> members, Bytes mine, MutableBytes all) {
  const std::size_t block = mine.size();
  std::vector<int> sorted;
  if (!std::ranges::is_sorted(members)) sorted.assign(members.begin(), members.end());
  std::ranges::sort(sorted);
  const std::span<const int> ascending = sorted.empty() ? members : sorted;
  const auto offset_of = [&](Rank rank) -> std::size_t {
    const auto found = std::ranges::lower_bound(ascending, static_cast<int>(raw(rank)));
    return block * (members.empty() ? raw(rank) : found - ascending.begin());
  };

  const bool is_long = all.size() > window_for(rounds_, block);
  const bool is_in_the_way = mine.data() != all.data() + offset_of(attachment_.rank()) && overlap(mine, all);
  const Draft result(scratch_, all, (is_long && is_in_the_way) || !sorted.empty());
  const auto sliced = is_long ? slices().allgather(mine, result.bytes()) : std::nullopt;
  if (const Status status =
          sliced ? *sliced : join(rounds_, block, offset_of(attachment_.rank()), mine, result.bytes()))
    return status;
  for (std::size_t i = 0; i * block < all.size(); ++i) {
    const auto rank = static_cast<Rank>(members.empty() ? i : members[i]);
    const MutableBytes to = all.subspan(i * block, block);
    if (rounds_.went_without(rank))
      std::ranges::fill(to, std::byte{});
    else if (result.bytes().data() != all.data())
      std::ranges::copy(result.bytes().subspan(offset_of(rank), block), to.begin());
  }
  return FERRY_OK;
}

}  // namespace ferry
