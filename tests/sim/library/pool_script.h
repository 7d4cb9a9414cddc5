// What the tasks of one pool add, and how its ranks behave. The seed decides all of it before the job starts.
//
// A rank's part of an output ends in a row, of two equal halves. Each accumulate of a task adds a random term to that
// task's column in both halves of some row. So the sums say whether any term is missing, repeated or torn.
#pragma once

#include <array>
#include <optional>

#include "ferry.h"
#include "sim/config.h"
#include "sim/world.h"

namespace ferry::sim {

struct PoolScript {
  static constexpr std::uint32_t kColumns = 64;          // Tasks take them in turn.
  static constexpr std::uint32_t kLongestTask = 10'000;  // Accumulates.
  using Row = std::array<std::int64_t, 2 * kColumns>;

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

  // A task that begins by taking a word of the first output out of the exact range, and back. No other task touches
  // that word, which follows the row, so nothing else can give the warning.
  struct Overflow {
    std::int64_t task;
    std::uint32_t target;
    Duration thinking;  // After it, so that its rank may fail meanwhile.
  };

  // The pool should take about `length`. A large one has hundreds of tasks, of which a few are very long.
  PoolScript(Random& random, std::uint32_t ranks, Duration length, bool is_large);

  void add_overflow(Random& random, Duration length);

  bool has_unmirrored_output() const;
  // What the first so many tasks add to that rank's row, by column.
  std::vector<std::int64_t> sums(std::size_t first_tasks, std::uint32_t output, std::uint32_t target) const;

  std::vector<Output> outputs;
  std::vector<std::vector<Term>> tasks;
  std::optional<Overflow> overflow;
  std::vector<std::uint32_t> threads;  // By rank.
  bool admits = false;                 // Newcomers may join it.
  int depth = 0;                       // As in ferry_tasks_run_ahead.
  std::uint32_t fence_odds = 0;        // One accumulate in so many is followed by a fence, or by a flush.
  // One task in so many is given back, or makes its thread leave the loop, or makes its rank stop.
  std::uint32_t give_back_odds, leaving_odds, stop_odds;
};

}  // namespace ferry::sim
