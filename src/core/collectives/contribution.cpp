#include "core/collectives/contribution.h"

#include <algorithm>
#include <limits>
#include <map>

#include "base/debug/check.h"
#include "memory/ops/arithmetic.h"

namespace ferry {
namespace {

// The sum of two step functions, without steps that change nothing.
std::vector<std::byte> add_sizes(Bytes a, Bytes b) {
  std::map<std::uint32_t, std::uint64_t> changes;
  for (Bytes steps : {a, b}) {
    std::uint64_t level = 0;
    for (const SizeStep step : load_all<SizeStep>(steps)) {
      changes[step.rank] += step.bytes - level;
      level = step.bytes;
    }
  }
  std::vector<std::byte> sum;
  std::uint64_t level = 0;
  for (const auto& [rank, change] : changes) {
    level += change;
    const SizeStep step{level, rank};
    if (change != 0) sum.insert(sum.end(), bytes_of(step).begin(), bytes_of(step).end());
  }
  return sum;
}

}  // namespace

std::vector<DenseSize> densify(Bytes steps) {
  std::vector<DenseSize> sizes;
  DenseSize level = 0;
  for (const SizeStep step : load_all<SizeStep>(steps)) {
    if (step.bytes > std::numeric_limits<DenseSize>::max() || step.rank * sizeof(DenseSize) >= steps.size()) return {};
    sizes.resize(step.rank, level);
    level = step.bytes;
  }
  return sizes;
}

void Contribution::add(const Tally& other, Bytes others) {
  if (tally.survivors == 0) {
    tally = other;
    values.assign(others.begin(), others.end());
    return;
  }
  tally.survivors += other.survivors;
  tally.failures = std::min(tally.failures, other.failures);
  tally.flags |= other.flags;
  tally.view = std::max(tally.view, other.view);
  tally.stamp = std::max<std::uint64_t>(tally.stamp, other.stamp);
  tally.closes |= other.closes;
  tally.remembered |= other.remembered;
  tally.has_news |= other.has_news;
  tally.warning = std::max(tally.warning, other.warning);
  tally.refusal = std::max(tally.refusal, other.refusal);

  const auto type = static_cast<ferry_type>(std::min<std::uint32_t>(tally.type, FERRY_COMPLEX_DOUBLE));
  const bool same_call = tally.signature == other.signature && tally.combine == other.combine;
  const bool same_form = same_call && values.size() == others.size();
  if (same_call && tally.combine == Combine::sizes) {
    values = add_sizes(values, others);
  } else if (same_call && tally.combine == Combine::join && values.size() + others.size() <= kMaxPayload) {
    values.insert(values.end(), others.begin(), others.end());
  } else if (!same_form && tally.refusal != FERRY_OK && tally.signature == other.signature) {
    values.clear();  // A rank that refuses need not have brought any.
  } else if (!same_form || values.size() % size_of(type) != 0) {
    tally.refusal = std::max<std::uint32_t>(tally.refusal, FERRY_ERR_ARGUMENT);
    tally.signature = 0;
  } else if (tally.combine == Combine::bitwise_or || tally.combine == Combine::door) {
    std::ranges::transform(values, others, values.begin(), std::bit_or{});
  } else if (tally.combine >= Combine::sum && tally.combine <= Combine::max) {
    const auto reduction = static_cast<ferry_reduction>(raw(tally.combine) - raw(Combine::sum));
    reduce_elements(type, reduction, values.data(), others.data(), values.size());
  }
}

std::vector<std::byte> Contribution::encode() const {
  std::vector<std::byte> bytes(sizeof tally + values.size());
  std::ranges::copy(bytes_of(tally), bytes.begin());
  std::ranges::copy(values, bytes.begin() + sizeof tally);
  return bytes;
}

Contribution Contribution::decode(Bytes bytes) {
  FERRY_CHECK(bytes.size() >= sizeof(Tally));
  return {load<Tally>(bytes.data()), {bytes.begin() + sizeof(Tally), bytes.end()}};
}

}  // namespace ferry
