// A pool's shared state: one rank's part of a hidden segment.
//
//   the counter | how many extra cells are taken | whether a sum was inexact | whether a fence met a loss
//   | a cell for each rank | extra cells, for ranks that hold several tasks at once | a Standing for each rank
//   | the runners of each cell (runners.h)
//
// A claim takes a task from the counter and writes it into the claimer's cell, in one step. A cell is claimed with
// only once the writes of its last task are durable. So every task that has been handed out and may not have counted in
// full is in some cell.
#pragma once

#include <bit>
#include <cstdint>

#include "lib/tasks/runners.h"

namespace ferry {

inline constexpr std::int64_t kMostTasks = std::int64_t{1} << 55;

struct Cell {
  std::uint64_t task_after : 58 = 0;  // The task plus one, which is what a claim stores. 0 if there is none.
  std::uint64_t is_finished : 1 = 0;  // Each of its parts is durable, or else parked (replay.h).
  std::uint64_t is_repeated : 1 = 0;  // Another run has begun, so no copy of the first may be delivered any more.
  std::uint64_t is_lacking : 1 = 0;   // A delivery has failed. So while it is repeated, it may lack fenced parts.
  std::uint64_t lost : 1 = 0;         // Some of its tallies may have been in an archive that is lost.
  std::uint64_t condemned : 1 = 0;    // A rank has refused to run it again.
  std::uint64_t differs : 1 = 0;      // A repeat did not write as an earlier run had, or a run was spoilt.

  std::uint64_t task() const { return task_after - 1; }
  // A claim that finds the pool empty leaves a number beyond its end.
  bool holds_task(std::uint64_t count) const { return task_after != 0 && task_after <= count; }
  bool fails_pool() const { return lost || condemned || differs; }
  std::int64_t word() const { return std::bit_cast<std::int64_t>(*this); }
};

// How often threads have asked for an extra cell. Those that came in time got one, in order.
struct CellRequests {
  std::uint64_t all : 44;
  std::uint64_t to_run_ahead : 20;  // Of those. Only whether there are any matters.
};

// What the ledger has of one rank's calls (watch.h).
struct Standing {
  std::uint64_t mark = 0;
  std::uint64_t pledge = 0;  // The incarnation that owes its last word, plus one; or 0.
};

// A cell, and what the ledger says of it.
struct HeldTask {
  std::uint32_t cell = 0;
  Runners runners;
  Cell value;
};

inline constexpr std::uint64_t kCounterOffset = 0, kExtraCellsOffset = 8, kInexactOffset = 16, kLossOffset = 20;
constexpr std::uint64_t offset_of_cell(std::uint64_t cell) { return 24 + cell * sizeof(Cell); }
constexpr std::uint64_t offset_of_standing(std::uint64_t cells, std::uint32_t rank) {
  return offset_of_cell(cells) + rank * sizeof(Standing);
}
constexpr std::uint64_t offset_of_runners(std::uint64_t cells, std::uint32_t ranks, std::uint64_t cell) {
  return offset_of_standing(cells, ranks) + cell * sizeof(Runners);
}
constexpr std::uint64_t ledger_bytes(std::uint64_t cells, std::uint32_t ranks) {
  return offset_of_runners(cells, ranks, cells);
}

}  // namespace ferry
