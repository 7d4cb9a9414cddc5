#include "halcyon/problem.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "common/timing.h"

namespace halcyon {
namespace {

using Values = std::vector<double>;

TEST(Permutation, IsABijectionAndInverts) {
  for (std::uint64_t size : {1, 2, 3, 4, 5, 17, 1000, 4096, 4097}) {
    const Permutation permutation(size, size);
    for (std::uint64_t i = 0; i < size; ++i) {
      ASSERT_LT(permutation.forward(i), size);
      ASSERT_EQ(permutation.inverse(permutation.forward(i)), i);
    }
  }
}

TEST(Permutation, ScattersNeighboursOverRanks) {
  const Permutation permutation(4096 * 3750, 7);
  std::set<std::uint64_t> ranks;
  for (std::uint64_t i = 0; i < 4096; ++i) ranks.insert(permutation.forward(i) / 3750);
  EXPECT_NEAR(ranks.size(), 4096 * (1 - std::exp(-1)), 100);
}

TEST(Zipf, EveryItemHasItsShareAtFullSize) {
  constexpr std::uint64_t kItems = 15'000'000;
  for (double exponent : {0.0, 0.99}) {
    const Zipf zipf(kItems, exponent);
    double total = 0;
    for (std::uint64_t k = 1; k <= kItems; ++k) total += std::pow(k, -exponent);
    for (std::uint64_t k = 0; k < kItems; k += 1 + k / 1000) {
      const std::uint64_t first = zipf.first_point(k), end = zipf.first_point(k + 1);
      ASSERT_EQ(zipf.item_at(first), k);
      ASSERT_EQ(zipf.item_at(end - 1), k);
      const double share = static_cast<double>(end - first) / zipf.points();
      ASSERT_NEAR(share * total / std::pow(k + 1, -exponent), 1, k < 256 ? 1e-5 : 4e-3) << k;
    }
    EXPECT_EQ(zipf.first_point(kItems), zipf.points());
  }
}

TEST(Problem, TasksDrawInputsAndOutputsByZipf) {
  constexpr int kBlocks = 1000, kTasks = 200'000;
  const Problem problem({.seed = 3, .blocks = kBlocks, .tasks = kTasks, .gets_per_task = 2, .zipf = 0.99}, 0);
  Values inputs(kBlocks), outputs(kBlocks);
  for (std::uint64_t task = 0; task < kTasks; ++task) {
    ++inputs.at(static_cast<std::size_t>(problem.input_of(Task{task}, 1)));
    ++outputs.at(static_cast<std::size_t>(problem.output_of(Task{task})));
  }
  double total = 0;
  for (int k = 1; k <= kBlocks; ++k) total += std::pow(k, -0.99);
  for (Values* counts : {&inputs, &outputs}) {
    std::ranges::sort(*counts, std::greater());
    for (int k : {1, 2, 3, 10, 100}) {
      const double expected = kTasks * std::pow(k, -0.99) / total;
      EXPECT_NEAR((*counts)[k - 1], expected, 4 * std::sqrt(expected)) << k;
    }
  }
}

// The whole job in one process, the plain way.
struct SerialJob {
  explicit SerialJob(const Problem::Shape& shape, int iteration = 0)
      : shape(shape), problem(shape, iteration), output(shape.blocks, Values(kBlockLength)) {
    for (std::uint64_t task = 0; task < shape.tasks; ++task) add(Task{task}, 1);
  }

  Values contribution(Task task) const {
    Values operands(shape.gets_per_task * kBlockLength);
    std::vector<double*> blocks;
    for (int i = 0; i < shape.gets_per_task; ++i)
      problem.fill_input(problem.input_of(task, i), {blocks.emplace_back(&operands[i * kBlockLength]), kBlockLength});
    const auto result = problem.compute(task, blocks);
    return {result.begin(), result.end()};
  }
  Values& block_of(Task task) { return output.at(static_cast<std::size_t>(problem.output_of(task))); }
  void add(Task task, double times) { add(task, times, block_of(task)); }
  void add(Task task, double times, Values& block) const {
    std::ranges::transform(block, contribution(task), block.begin(), [&](double a, double b) { return a + times * b; });
  }
  std::size_t wrong() const {
    std::size_t count = 0;
    for (std::uint64_t block = 0; block < shape.blocks; ++block)
      count += problem.count_wrong(Block{block}, output[block]);
    return count;
  }

  Problem::Shape shape;
  Problem problem;
  std::vector<Values> output;
};

constexpr Problem::Shape kSmall{.seed = 1, .blocks = 20, .tasks = 300, .gets_per_task = 2, .zipf = 0.99};

TEST(Checker, AcceptsTheRightAnswer) {
  std::uint64_t seed = 0;
  for (std::uint64_t blocks : {1, 37, 400})
    for (std::uint64_t tasks : {1, 100})
      for (int gets : {1, 2, 3, 4})
        for (double zipf : {0.0, 0.99, 4.0})
          EXPECT_EQ(SerialJob({++seed, blocks, tasks, gets, zipf}).wrong(), 0) << "seed " << seed;
}

TEST(Checker, SeesOneWrongElement) {
  SerialJob job(kSmall);
  job.output[7][4321] += kQuantum;
  EXPECT_EQ(job.wrong(), 1);
  job.output[7][4321] = NAN;
  EXPECT_EQ(job.wrong(), 1);
}

TEST(Checker, SeesEveryElementOfALostOrDoubledContribution) {
  for (double times : {-1, 1}) {
    SerialJob job(kSmall);
    job.add(Task{5}, times);
    EXPECT_EQ(job.wrong(), kBlockLength);
  }
}

TEST(Checker, SeesALossAndADuplicateOfTheSameProduct) {
  SerialJob job({.seed = 1, .blocks = 1, .tasks = 10, .gets_per_task = 2, .zipf = 0});
  job.add(Task{2}, -1);
  job.add(Task{3}, +1);
  EXPECT_EQ(job.wrong(), kBlockLength);
}

TEST(Checker, SeesAMisplacedContribution) {
  SerialJob job(kSmall);
  job.add(Task{5}, -1);
  job.add(Task{5}, +1, job.output[&job.block_of(Task{5}) == &job.output[0] ? 1 : 0]);
  EXPECT_EQ(job.wrong(), 2 * kBlockLength);
}

TEST(Checker, SeesMisplacedElements) {
  SerialJob job(kSmall);
  Values& block = job.block_of(Task{0});
  std::ranges::rotate(block, block.begin() + 512);
  EXPECT_GT(job.wrong(), kBlockLength - 10);
}

TEST(Checker, RejectsTheAnswerOfAnotherSeedOrIteration) {
  Problem::Shape other = kSmall;
  ++other.seed;
  for (SerialJob job : {SerialJob(other), SerialJob(kSmall, 1)}) {
    job.output = SerialJob(kSmall).output;
    EXPECT_GT(job.wrong(), kSmall.blocks * (kBlockLength - 10));
  }
}

TEST(Histogram, PercentilesAreClose) {
  apps::Histogram histogram;
  EXPECT_EQ(histogram.percentile_us(99), 0);
  for (int us = 1; us <= 1000; ++us) histogram.record(std::chrono::microseconds(us));
  EXPECT_NEAR(histogram.percentile_us(50), 500, 8);
  EXPECT_NEAR(histogram.percentile_us(99), 990, 16);
  histogram.record(std::chrono::hours(1));
  EXPECT_GT(histogram.percentile_us(100), 250e6);
}

}  // namespace
}  // namespace halcyon
