// What ferry's arithmetic and addressing must amount to, written as plainly as possible.
#pragma once

#include <ferry.h>

#include <cmath>
#include <cstring>
#include <random>
#include <type_traits>
#include <vector>

namespace ferry::test {

using Bytes = std::vector<unsigned char>;
using Random = std::mt19937_64;

inline constexpr ferry_type kTypes[] = {FERRY_INT32,  FERRY_INT64,         FERRY_FLOAT,
                                        FERRY_DOUBLE, FERRY_COMPLEX_FLOAT, FERRY_COMPLEX_DOUBLE};
inline constexpr size_t KiB = 1 << 10, MiB = 1 << 20, GiB = 1 << 30;

// Calls visit with a zero of the type's component. Integers are unsigned here, so that they wrap round.
template <class Visit>
auto with_component(ferry_type type, Visit visit) {
  if (type == FERRY_INT32) return visit(uint32_t{});
  if (type == FERRY_INT64) return visit(uint64_t{});
  if (type == FERRY_FLOAT || type == FERRY_COMPLEX_FLOAT) return visit(float{});
  return visit(double{});
}
inline bool is_complex(ferry_type type) { return type == FERRY_COMPLEX_FLOAT || type == FERRY_COMPLEX_DOUBLE; }
inline size_t alignment_of(ferry_type type) {
  return with_component(type, [](auto zero) { return sizeof zero; });
}
inline size_t size_of(ferry_type type) { return alignment_of(type) * (is_complex(type) ? 2 : 1); }

// Values with full mantissas and mixed signs and exponents, below 4 in size: nearly every sum and product rounds.
inline Bytes random_values(Random& random, ferry_type type, size_t bytes) {
  Bytes values(bytes + 8);
  with_component(type, [&]<class T>(T value) {
    for (size_t at = 0; at < bytes; at += sizeof value) {
      const uint64_t bits = random();
      if constexpr (std::is_integral_v<T>)
        value = static_cast<T>(bits);
      else
        value = static_cast<T>(static_cast<double>(static_cast<int64_t>(bits)) * 0x1p-61 / (1 << bits % 8));
      std::memcpy(&values[at], &value, sizeof value);
    }
  });
  values.resize(bytes);
  return values;
}
inline Bytes random_bytes(Random& random, size_t bytes) { return random_values(random, FERRY_INT64, bytes); }

// to += scale * from. A quantum other than 0 makes it an exact sum.
inline void accumulate(unsigned char* to, const unsigned char* from, size_t bytes, ferry_type type, const void* scale,
                       double quantum = 0) {
  with_component(type, [&]<class T>(T) {
    const auto round = [&](T value) {
      if constexpr (std::is_floating_point_v<T>)
        if (quantum != 0) return static_cast<T>(std::nearbyint(value / quantum) * quantum) + T{0};
      return value;
    };
    const size_t size = size_of(type);
    T s[2] = {1, 0};
    if (scale) std::memcpy(s, scale, size);
    for (size_t at = 0; at < bytes; at += size) {
      T x[2] = {}, sum[2] = {};
      std::memcpy(x, from + at, size);
      std::memcpy(sum, to + at, size);
      sum[0] = round(sum[0]) + round(is_complex(type) ? s[0] * x[0] - s[1] * x[1] : s[0] * x[0]);
      sum[1] = round(sum[1]) + round(s[0] * x[1] + s[1] * x[0]);
      std::memcpy(to + at, sum, size);
    }
  });
}

// Calls visit(local offset, remote offset) for each row of a patch.
template <class Visit>
void for_each_row(const ferry_shape& shape, Visit visit) {
  size_t rows = 1;
  for (int d = 1; d < shape.dimensions; ++d) rows *= shape.count[d];
  for (size_t row = 0; row < rows; ++row) {
    size_t local = 0, remote = 0, rest = row;
    for (int d = 1; d < shape.dimensions; rest /= shape.count[d++]) {
      local += rest % shape.count[d] * shape.local_stride[d];
      remote += rest % shape.count[d] * shape.remote_stride[d];
    }
    visit(local, remote);
  }
}

}  // namespace ferry::test
