// The pieces of work that rows do: their inputs, and their right answers.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "bench/calls/rows.h"

namespace calls {

enum class Layout { contiguous, short_rows, patch, scattered };

// What must be true after the steps. The harness compares all of `local`, and the memory of every rank.
enum class Effect {
  none,       // Nothing has changed, and the step checks its own answer.
  get,        // `local` has the target's elements.
  put,        // The target has those of `source`.
  add,        // It has gained them once for each step.
  raise,      // It has the greater of each and what it had.
  fill,       // It has source[0] everywhere.
  count,      // Its first word, an integer, has gained `count` for each step.
  count_all,  // Likewise, from every rank.
  copy,       // `local` is `source`.
  sum,        // `local` is `source` times the number of ranks.
  ping_pong,  // Rank 0 and the target have `source`, and after it the number of steps.
  histogram,
  hash_table,  // Each bin has the greatest of what it had and the bids for it.
  halo
};

struct Work {
  std::string_view name;
  unsigned places, sizes;
  Effect effect;
  Layout layout = Layout::contiguous;
  std::string_view reference = "MPI";  // main.cpp has the exceptions within a node.
  std::size_t (*count)(std::size_t drawn) = [](std::size_t drawn) { return drawn; };
  std::string_view unit = "doubles";  // Of the count; empty if it means nothing.
};

const Work& work_named(std::string_view name);

inline constexpr std::size_t kSpread = 4;       // A transfer's elements lie within this many times their number.
inline constexpr std::size_t kHaloSide = 1024;  // Doubles.

// One row's input, and the model of what becomes of it.
class Input {
 public:
  Input(const Work& work, std::size_t count, std::uint64_t seed, Scene& scene);

  [[nodiscard]] const std::vector<double>& first_memory() const { return memory_; }
  // `calls` is whether this rank made the steps.
  [[nodiscard]] bool is_right(const std::vector<double>& memory, std::int64_t steps, bool calls) const;

 private:
  [[nodiscard]] std::vector<double> right_memory(std::int64_t steps) const;
  [[nodiscard]] std::vector<double> right_local() const;

  const Work& work_;
  const Scene& scene_;
  std::vector<double> source_, local_, memory_;
  std::vector<std::size_t> offsets_;
};

}  // namespace calls
