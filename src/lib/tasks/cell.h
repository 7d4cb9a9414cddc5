// A pool's shared state: one rank's part of a hidden segment, in 8-byte words.
//
//   the counter | how many extra cells are taken | whether a sum was inexact | a cell for each rank
//   | extra cells, for ranks that hold several tasks at once | a mark for each rank (watch.h)
//
// A claim takes a task from the counter and writes it into the claimer's cell, in one step. A thread claims only after
// a fence. So every task that has been handed out and may not have counted in full is in some cell.
#pragma once

#include <bit>
#include <cstdint>

namespace ferry {

inline constexpr std::int64_t kMostTasks = std::int64_t{1} << 55;
// A task that has been begun this often, and never finished, is taken to be what kills its ranks.
inline constexpr std::uint32_t kMostAttempts = 3;

struct Cell {
  std::uint64_t task_after : 56 = 0;  // The task plus one, which is what a claim stores. 0 if there is none.
  std::uint64_t repeats : 7 = 0;      // How often it has been handed out again.
  std::uint64_t differs : 1 = 0;      // A repeat did not write as an earlier run had.

  std::uint64_t task() const { return task_after - 1; }
  // A claim that finds the pool empty leaves a number beyond its end.
  bool holds_task(std::uint64_t count) const { return task_after != 0 && task_after <= count; }
  bool may_be_repeated() const { return !differs && repeats + 1u < kMostAttempts; }
  std::int64_t word() const { return std::bit_cast<std::int64_t>(*this); }
};

inline constexpr std::uint64_t kCounterOffset = 0, kExtraCellsOffset = 8, kInexactOffset = 16;
constexpr std::uint64_t offset_of_cell(std::uint64_t cell) { return 24 + cell * sizeof(Cell); }
constexpr std::uint64_t offset_of_mark(std::uint64_t cells, std::uint32_t rank) { return offset_of_cell(cells + rank); }

}  // namespace ferry
