// Views of raw bytes, and plain structs to and from them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

namespace ferry {

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;

inline constexpr std::size_t KiB = 1024, MiB = 1024 * KiB, GiB = 1024 * MiB;
inline constexpr std::size_t kPageBytes = 4 * KiB;

constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t step) { return (value + step - 1) / step * step; }

template <class T>
requires std::is_trivially_copyable_v<T> Bytes bytes_of(const T& value) { return std::as_bytes(std::span(&value, 1)); }

template <class T>
requires std::is_trivially_copyable_v<T> T load(const void* from) {
  T value;
  std::memcpy(static_cast<void*>(&value), from, sizeof value);
  return value;
}

// As many as the bytes hold whole.
template <class T>
std::vector<T> load_all(Bytes bytes) {
  std::vector<T> values(bytes.size() / sizeof(T));
  for (std::size_t i = 0; i < values.size(); ++i) values[i] = load<T>(&bytes[i * sizeof(T)]);
  return values;
}

// A strong 64-bit mix, for hashing ids.
constexpr std::uint64_t scramble(std::uint64_t x) {
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

}  // namespace ferry
