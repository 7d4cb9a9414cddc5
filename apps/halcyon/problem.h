// What Halcyon computes and what the answer must be, as pure functions of the seed. Nothing here knows of ferry.
//
// Element i of an input block is u + v·x[i], where x is a shuffle of 8,192 whole numbers. A product of two blocks, and
// any sum of such products, is then a quadratic in x[i], so three numbers describe a whole output block. And the choice
// of a task's output block can be run backwards, so checking a block visits only the tasks that wrote to it.
// journal/halcyon-check.md has the reasoning.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "halcyon/permutation.h"
#include "halcyon/zipf.h"

namespace halcyon {

inline constexpr std::size_t kBlockLength = 8192;
inline constexpr std::size_t kBlockBytes = kBlockLength * sizeof(double);
inline constexpr double kQuantum = 0.5;  // Every contribution is a multiple of this, so all sums are exact.
// With full precision a contribution has up to 2^54 of these, and is scaled so that all its bits vary. No sum of many
// such numbers can be exact.
inline constexpr double kFineQuantum = 0x1p-24;

enum class Block : std::uint64_t {};  // Counted through a whole array.
enum class Task : std::uint64_t {};   // Counted from 0 in each iteration.

class Problem {
 public:
  struct Shape {
    std::uint64_t seed, blocks, tasks;
    int gets_per_task;
    double zipf;
    bool full_precision = false;
  };
  Problem(const Shape& shape, int iteration);

  // The input is the same in every iteration, and so is the popularity of each block. The tasks are not.
  void fill_input(Block block, std::span<double> values) const;

  Block input_of(Task task, int operand) const;
  Block output_of(Task task) const;
  // Turns the task's input blocks into its contribution, which replaces the first of them.
  // Two blocks are multiplied element by element; more are multiplied in pairs and summed, as in a contraction.
  std::span<const double> compute(Task task, std::span<double* const> operands) const;

  // Leaves all but the first `count` tasks out of the answer.
  void stop_after(std::uint64_t count) { tasks_done_ = count; }
  std::uint64_t tasks_done() const { return tasks_done_; }
  // How many elements of an output block differ from the sum of all contributions to it.
  std::size_t count_wrong(Block block, std::span<const double> values) const;

 private:
  struct Line {
    double u, v;
  };
  Line line_of(Block input) const;
  double signature_of(Task task) const;
  std::uint64_t first_slot(std::uint64_t popularity) const;

  Shape shape_;
  std::uint64_t value_key_, task_key_;
  Zipf zipf_;
  Permutation input_by_popularity_, output_by_popularity_;
  // Tasks are shuffled into slots, and slot s draws its output at the point s·stride_ + phase_ of zipf_.
  Permutation slot_of_task_;
  std::uint64_t stride_, phase_;
  std::vector<double> x_;
  std::uint64_t tasks_done_ = shape_.tasks;
};

}  // namespace halcyon
