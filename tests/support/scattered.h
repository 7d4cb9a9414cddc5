// The arguments of a gather or a scatter.
#pragma once

#include <ferry.h>

#include <vector>

namespace ferry::test {

template <class Value>
struct Scattered {
  std::vector<int> ranks;
  std::vector<size_t> offsets;
  std::vector<Value> values;

  void add(int rank, size_t offset, Value value = {}) {
    ranks.push_back(rank), offsets.push_back(offset), values.push_back(value);
  }
  [[nodiscard]] ferry_addresses in(ferry_segment segment) const {
    return {segment, ranks.data(), offsets.data(), ranks.size()};
  }
};

}  // namespace ferry::test
