#include "halcyon/problem.h"

#include <algorithm>
#include <cmath>
#include <numbers>

// Loops over a block are also compiled for AVX2, and chosen at load time, which is too early for ThreadSanitizer.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define WIDE_VECTORS __attribute__((target_clones("avx2", "default")))
#else
#define WIDE_VECTORS
#endif

namespace halcyon {
namespace {

using apps::below;
using apps::hash;

enum Purpose : std::uint64_t { kValues, kElements, kInputs, kOutputs, kSlots, kPhase, kFirstIteration };

constexpr double kIrrational = std::numbers::pi / 4;

std::uint64_t key(std::uint64_t parent, std::uint64_t purpose) { return hash(hash(0, parent), purpose); }
std::uint64_t number(auto id) { return static_cast<std::uint64_t>(id); }

WIDE_VECTORS void multiply(double* __restrict a, const double* __restrict b, double signature) {
  for (std::size_t i = 0; i < kBlockLength; ++i) a[i] = a[i] * b[i] + signature;
}

WIDE_VECTORS void add_product(double* __restrict sum, const double* a, const double* b) {
  for (std::size_t i = 0; i < kBlockLength; ++i) sum[i] += a[i] * b[i];
}

WIDE_VECTORS std::size_t count_off_quadratic(const double* values, const double* x, double a, double b, double c) {
  std::size_t wrong = 0;
  for (std::size_t i = 0; i < kBlockLength; ++i) wrong += values[i] != (a * x[i] + b) * x[i] + c;
  return wrong;
}

WIDE_VECTORS void fill_all_bits(double* values) {
  for (std::size_t i = 0; i < kBlockLength; ++i) values[i] *= kIrrational;
}

WIDE_VECTORS std::size_t count_far_off(const double* values, const double* x, double a, double b, double c,
                                       double tolerance) {
  std::size_t wrong = 0;
  for (std::size_t i = 0; i < kBlockLength; ++i)
    wrong += !(std::abs(values[i] - kIrrational * ((a * x[i] + b) * x[i] + c)) <= tolerance);
  return wrong;
}

}  // namespace

Problem::Problem(const Shape& shape, int iteration)
    : shape_(shape),
      value_key_(key(shape.seed, kValues)),
      task_key_(key(shape.seed, kFirstIteration + iteration)),
      zipf_(shape.blocks, shape.zipf),
      input_by_popularity_(shape.blocks, key(shape.seed, kInputs)),
      output_by_popularity_(shape.blocks, key(shape.seed, kOutputs)),
      slot_of_task_(shape.tasks, key(task_key_, kSlots)),
      stride_(zipf_.points() / shape.tasks),
      phase_(below(stride_, key(task_key_, kPhase))),
      x_(kBlockLength) {
  const Permutation shuffle(kBlockLength, key(shape.seed, kElements));
  for (std::size_t i = 0; i < kBlockLength; ++i) x_[i] = shuffle.forward(i) - kBlockLength / 2.0;
}

// v is never 0, so no two elements of a block are equal. All are whole numbers within ±2^15.
Problem::Line Problem::line_of(Block input) const {
  const std::uint64_t bits = hash(value_key_, number(input));
  const double slope = 1 + (bits & 3);
  return {.u = below(1 << 15, bits) - 0x1p14, .v = bits & 4 ? slope : -slope};
}

// Added to every element of a contribution. It tells apart tasks that drew the same blocks, so that a lost one and a
// doubled one cannot cancel; and as it is half an odd number, no element of a contribution is 0.
double Problem::signature_of(Task task) const {
  return below(1 << 30, hash(task_key_, number(task))) - 0x1p29 + kQuantum;
}

void Problem::fill_input(Block block, std::span<double> values) const {
  const auto [u, v] = line_of(block);
  for (std::size_t i = 0; i < kBlockLength; ++i) values[i] = u + v * x_[i];
}

Block Problem::input_of(Task task, int operand) const {
  const std::uint64_t point = below(zipf_.points(), hash(hash(task_key_, number(task)), operand));
  return Block{input_by_popularity_.forward(zipf_.item_at(point))};
}

Block Problem::output_of(Task task) const {
  const std::uint64_t point = slot_of_task_.forward(number(task)) * stride_ + phase_;
  return Block{output_by_popularity_.forward(zipf_.item_at(point))};
}

// The first slot whose output is no more popular than this.
std::uint64_t Problem::first_slot(std::uint64_t popularity) const {
  return std::min((zipf_.first_point(popularity) + stride_ - 1 - phase_) / stride_, shape_.tasks);
}

std::span<const double> Problem::compute(Task task, std::span<double* const> operands) const {
  const auto block = [&](int operand) { return operands[operand]; };
  const std::span<double> result(block(0), kBlockLength);
  const double signature = signature_of(task);
  const int odd = shape_.gets_per_task % 2;  // Then the first block has no partner, and counts as it is.
  if (odd)
    for (double& value : result) value += signature;
  else
    multiply(block(0), block(1), signature);
  for (int pair = 2 - odd; pair < shape_.gets_per_task; pair += 2) add_product(block(0), block(pair), block(pair + 1));
  if (shape_.full_precision) fill_all_bits(block(0));
  return result;
}

std::size_t Problem::count_wrong(Block block, std::span<const double> values) const {
  const std::uint64_t popularity = output_by_popularity_.inverse(number(block));
  double a = 0, b = 0, c = 0;  // Of a·x² + b·x + c.
  double terms = 0;
  for (std::uint64_t slot = first_slot(popularity), end = first_slot(popularity + 1); slot < end; ++slot) {
    const Task task{slot_of_task_.inverse(slot)};
    if (number(task) >= tasks_done_) continue;
    ++terms;
    c += signature_of(task);
    for (int operand = shape_.gets_per_task - 1; operand >= 0; operand -= 2) {
      const Line p = line_of(input_of(task, operand));
      const Line q = operand > 0 ? line_of(input_of(task, operand - 1)) : Line{.u = 1, .v = 0};
      a += p.v * q.v;
      b += p.u * q.v + p.v * q.u;
      c += p.u * q.u;
    }
  }
  if (!shape_.full_precision) return count_off_quadratic(values.data(), x_.data(), a, b, c);
  // Each term is rounded three times, by at most half a unit in the last place of the largest possible sum. With a
  // million terms that allows 2^20, and a term that is lost or doubled is about 2^28.
  const double largest_sum = terms * shape_.gets_per_task * 0x1p30;
  return count_far_off(values.data(), x_.data(), a, b, c, 4 * terms * largest_sum * 0x1p-53);
}

}  // namespace halcyon
