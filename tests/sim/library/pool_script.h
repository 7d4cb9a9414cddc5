// What the tasks of one pool add, and how its ranks behave. The seed decides all of it before the job starts.
//
// A rank's part of an output ends in a row, which has a word for each task, twice over. Each accumulate of a task adds
// a random term to its two words in some row. So the sums say whether any term is missing, repeated or torn.
#pragma once

#include <array>

#include "ferry.h"
#include "sim/config.h"
#include "sim/world.h"

namespace ferry::sim {

struct PoolScript {
  static constexpr std::uint32_t kMostTasks = 64;
  static constexpr std::uint32_t kLongestTask = 10'000;  // Accumulates.
  using Row = std::array<std::int64_t, 2 * kMostTasks>;

  struct Output {
    ferry_alloc_options options;
    ferry_type type;      // Integers, or doubles that are whole numbers.
    std::uint64_t start;  // Of the row, whose halves may lie in two blocks.
  };
  struct Term {
    std::uint32_t output, target;
    std::int64_t value;
    bool as_whole_row;  // Which can merge with others. Otherwise it is a strided patch of two words.
    Duration thinking;  // Before it.
  };

  // The pool should take about `length`.
  PoolScript(Random& random, std::uint32_t ranks, Duration length, bool has_long_tasks);

  bool has_unmirrored_output() const;
  // What each task should have added to that rank's row.
  std::vector<std::int64_t> sums(std::uint32_t output, std::uint32_t target) const;

  std::vector<Output> outputs;
  std::vector<std::vector<Term>> tasks;
  std::vector<std::uint32_t> threads;  // By rank.
  // One task in so many is given back, or makes its thread leave the loop, or makes its rank stop.
  std::uint32_t give_back_odds, leaving_odds, stop_odds;
};

}  // namespace ferry::sim
