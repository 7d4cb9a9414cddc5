// Tallies by cell, in about kTallyRoom bytes each, whichever cells they are of.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "memory/ops/receipt.h"

namespace ferry {

class TallyTable {
 public:
  struct Row {
    std::uint32_t cell, place;
  };

  // In the order of their cells.
  std::span<const Row> rows_from(std::uint32_t cell) const {
    return {std::ranges::lower_bound(rows_, cell, {}, &Row::cell), rows_.end()};
  }
  const TaskTally& operator[](Row row) const { return tallies_[row.place]; }
  std::size_t size() const { return rows_.size(); }

  // An empty one if there is none.
  TaskTally find(std::uint32_t cell) const {
    const std::size_t index = index_of(cell);
    return is_at(index, cell) ? tallies_[rows_[index].place] : TaskTally{};
  }
  TaskTally& find_or_add(std::uint32_t cell) {
    const std::size_t index = index_of(cell);
    if (!is_at(index, cell)) {
      rows_.reserve(round_up(size() + 1, 128));
      rows_.insert(rows_.begin() + std::ptrdiff_t(index), {cell, std::uint32_t(size())});
      tallies_.push_back({.cell = cell});
    }
    return tallies_[rows_[index].place];
  }
  void erase(std::uint32_t cell) {
    const std::size_t index = index_of(cell);
    if (!is_at(index, cell)) return;
    const std::uint32_t place = rows_[index].place;
    rows_[index_of(tallies_.back().cell)].place = place;
    tallies_[place] = tallies_.back();
    tallies_.pop_back();
    rows_.erase(rows_.begin() + std::ptrdiff_t(index));
  }

 private:
  std::size_t index_of(std::uint32_t cell) const { return size() - rows_from(cell).size(); }
  bool is_at(std::size_t index, std::uint32_t cell) const { return index < size() && rows_[index].cell == cell; }

  std::vector<Row> rows_;
  std::deque<TaskTally> tallies_;  // In no order.
};

}  // namespace ferry
