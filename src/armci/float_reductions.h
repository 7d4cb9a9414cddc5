// Reductions of floating-point numbers whose bits do not depend on which ranks share a node.
#pragma once

#include <cmath>
#include <vector>

#include "armci/meeting.h"
#include "armci/waiting.h"
#include "base/data/orderless_sum.h"

namespace ferry::armci {

template <class T>
void add_floats(const ARMCI_Group& group, MutableBytes values) {
  OrderlessSum<T> sum(values.size());
  const auto by = [&group](std::size_t size, MPI_Datatype type, MPI_Op reduction) {
    return [=, &group](Bytes own, MutableBytes all) {
      std::ranges::copy(own, all.begin());
      combine(group, all.data(), static_cast<int>(all.size() / size), type, reduction);
      return true;
    };
  };
  const auto maximize = by(sizeof(std::int32_t), MPI_INT32_T, MPI_MAX);
  const auto total = by(sizeof(std::int64_t), MPI_INT64_T, MPI_SUM);
  for (std::size_t at = 0; at < values.size(); at += sum.kMostBytes) {
    const MutableBytes terms = values.subspan(at, std::min(sum.kMostBytes, values.size() - at));
    if (const auto sums = sum.add(terms, maximize, total)) std::ranges::copy(*sums, terms.begin());
  }
}

// The first rank multiplies, in the order of the ranks.
template <class T>
void multiply_floats(const ARMCI_Group& group, std::span<T> values) {
  const std::size_t most = std::max<std::size_t>(1, MiB / group.size);
  meet(group);
  for (std::size_t at = 0; at < values.size(); at += most) {
    const std::span<T> part = values.subspan(at, std::min(most, values.size() - at));
    const auto bytes = static_cast<int>(part.size_bytes());
    std::vector<T> factors(group.rank == 0 ? part.size() * group.size : 0);
    await([&](MPI_Request* request) {
      MPI_Igather(part.data(), bytes, MPI_BYTE, factors.data(), bytes, MPI_BYTE, 0, group.comm, request);
    });
    for (std::size_t i = part.size(); i < factors.size(); ++i) part[i % part.size()] *= factors[i];
    await([&](MPI_Request* request) { MPI_Ibcast(part.data(), bytes, MPI_BYTE, 0, group.comm, request); });
  }
}

// What MPI makes of a NaN, or of zeros of both signs, depends on their order. So it gets integers that are ordered as
// the numbers are, with -0 below +0, and a NaN wins.
template <class T>
void take_extremes(const ARMCI_Group& group, std::span<T> values, MPI_Op reduction) {
  using Key = std::make_signed_t<typename FixedPoint<T>::Bits>;
  using Limits = std::numeric_limits<Key>;
  const Key nan = reduction == MPI_MAX ? Limits::max() : Limits::min();
  const auto flipped = [](Key bits) { return bits < 0 ? bits ^ Limits::max() : bits; };
  std::vector<Key> keys(values.size());
  std::ranges::transform(values, keys.begin(),
                         [&](T value) { return std::isnan(value) ? nan : flipped(std::bit_cast<Key>(value)); });
  combine(group, keys.data(), static_cast<int>(keys.size()), sizeof(Key) == 8 ? MPI_INT64_T : MPI_INT32_T, reduction);
  std::ranges::transform(keys, values.begin(), [&](Key key) {
    return key == nan ? std::numeric_limits<T>::quiet_NaN() : std::bit_cast<T>(flipped(key));
  });
}

// As `combine`, for float and double.
template <class T>
void combine_floats(const ARMCI_Group& group, std::span<T> values, MPI_Op reduction) {
  if (reduction == MPI_SUM) return add_floats<T>(group, std::as_writable_bytes(values));
  if (reduction == MPI_PROD) return multiply_floats(group, values);
  if (reduction == MPI_MIN || reduction == MPI_MAX) return take_extremes(group, values, reduction);
  combine(group, values.data(), static_cast<int>(values.size()), sizeof(T) == 8 ? MPI_DOUBLE : MPI_FLOAT, reduction);
}

}  // namespace ferry::armci
