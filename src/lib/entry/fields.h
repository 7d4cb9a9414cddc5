// Plain structs, and lists of them, one after the other. Only processes of one build ever read each other's.
#pragma once

#include <algorithm>
#include <ranges>

#include "base/data/bytes.h"
#include "base/debug/check.h"

namespace ferry {

struct FieldWriter {
  void add(const auto& value) { append(bytes_of(value)); }
  void add_list(const std::ranges::contiguous_range auto& values) {
    const Bytes all = std::as_bytes(std::span(values));
    add(std::uint64_t{all.size()});
    append(all);
  }
  void append(Bytes more) {
    bytes.resize(bytes.size() + more.size());
    std::ranges::copy(more, MutableBytes(bytes).last(more.size()).begin());
  }

  std::vector<std::byte> bytes;
};

class FieldReader {
 public:
  explicit FieldReader(Bytes bytes) : rest_(bytes) {}

  bool is_at_end() const { return rest_.empty(); }
  template <class T>
  T take() {
    return load<T>(next(sizeof(T)).data());
  }
  template <class T>
  std::vector<T> take_list() {
    return load_all<T>(next(take<std::uint64_t>()));
  }

 private:
  Bytes next(std::size_t count) {
    FERRY_CHECK(count <= rest_.size());
    const Bytes first = rest_.first(count);
    rest_ = rest_.subspan(count);
    return first;
  }

  Bytes rest_;
};

}  // namespace ferry
