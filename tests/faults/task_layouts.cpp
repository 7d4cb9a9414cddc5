// Two runs of a task that add to the same bytes are the same, however each describes them.
#include <sys/resource.h>

#include <random>

#include "faults/task_steps.h"

namespace ferry::test::tasks {
namespace {

constexpr size_t kWords = 1 << 19;
constexpr int64_t kTasks = 300;
using Random = std::mt19937_64;

// In words. Axes may continue each other, leave gaps, touch at their ends, interleave or overlap.
struct Axis {
  size_t count, stride;
};
std::vector<Axis> axes_of(int64_t number) {
  Random random(number);
  std::vector<Axis> axes;
  for (size_t left = 1 + random() % 4, span = 1, last = 1, total = 1; left > 0; --left) {
    const size_t count = 1 + random() % (random() % 3 == 0 ? 40'000 / total : std::min<size_t>(5, 40'000 / total));
    const size_t strides[] = {last, last, span, span + 1 + random() % 2, random() % (span + 1)};
    const size_t stride = strides[random() % std::size(strides)];
    if (span + (count - 1) * stride > kWords) break;
    axes.push_back({count, stride});
    span += (count - 1) * stride, last = count * stride, total *= count;
  }
  return axes;
}

// With the first axis innermost.
std::vector<size_t> offsets_of(const std::vector<Axis>& axes) {
  std::vector<size_t> offsets{0};
  for (const auto& [count, stride] : axes)
    for (size_t inner = offsets.size(), i = inner; i < inner * count; ++i)
      offsets.push_back(offsets[i - inner] + stride);
  return offsets;
}

bool has_repeats(std::vector<size_t> offsets) {
  std::ranges::sort(offsets);
  return std::ranges::adjacent_find(offsets) != offsets.end();
}

int64_t term_at(size_t offset) { return int64_t(offset) + 1; }

ferry_status add_strided(ferry_address to, std::vector<Axis> axes, Random& random) {
  if (random() % 2 == 0 && !has_repeats(offsets_of(axes))) std::ranges::shuffle(axes, random);
  std::vector<Axis> local = axes;
  const bool is_transposed = random() % 2 == 0;
  for (size_t i = 0, stride = 1 + random() % 2; i < local.size(); ++i) {
    Axis& axis = local[is_transposed ? local.size() - 1 - i : i];
    axis.stride = std::exchange(stride, stride * (axis.count + random() % 2));
  }
  const std::vector<size_t> here = offsets_of(local), there = offsets_of(axes);
  std::vector<int64_t> terms(here.back() + 1, -1);
  for (size_t i = 0; i < here.size(); ++i) terms[here[i]] = term_at(there[i]);

  ferry_shape shape{1, {8}};
  for (size_t i = 0; i < axes.size(); ++i) {
    if (i == 0 && axes[0].stride == 1 && local[0].stride == 1) {
      shape.count[0] *= axes[0].count;
      continue;
    }
    const int d = shape.dimensions++;
    shape.count[d] = axes[i].count;
    shape.local_stride[d] = 8 * local[i].stride, shape.remote_stride[d] = 8 * axes[i].stride;
  }
  if (shape.dimensions == 1) return ferry_accumulate(to, terms.data(), shape.count[0], FERRY_INT64, nullptr, nullptr);
  return ferry_accumulate_strided(to, terms.data(), &shape, FERRY_INT64, nullptr, nullptr);
}

ferry_status add_vector(ferry_address to, const std::vector<Axis>& axes, Random& random) {
  const std::vector<size_t> offsets = offsets_of(axes);
  std::vector<int64_t> terms(offsets.size());
  std::vector<ferry_piece> pieces{{nullptr, 0, 0}};
  const size_t odds_of_a_cut = 1 + random() % 1000;
  for (size_t i = 0; i < offsets.size(); ++i) {
    terms[i] = term_at(offsets[i]);
    if (i == 0 || offsets[i] != offsets[i - 1] + 1 || random() % odds_of_a_cut == 0)
      pieces.push_back({&terms[i], 8 * offsets[i], 0});
    pieces.back().bytes += 8;
  }
  if (random() % 2 == 0 && !has_repeats(offsets)) std::ranges::shuffle(pieces, random);
  return ferry_accumulate_vector(to, pieces.data(), pieces.size(), FERRY_INT64, nullptr, nullptr);
}

class RunsOfATask : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(OnNodes, RunsOfATask, testing::Values(1, 2), testing::PrintToStringParamName());

// Each task is given back twice, once it has added all of its terms.
TEST_P(RunsOfATask, MayLayOutTheirTermsInAnyWay) {
  Job job({GetParam(), 2 / GetParam()});
  const ferry_address sums = {job.allocate(8 * kWords), 1, 0};
  begin(job, sums.segment, kTasks);
  job.on_all([=] {
    Random random(ferry_rank());
    std::vector<int> runs(kTasks);
    while (ferry_rank() == 0 && next()) {
      const std::vector<Axis> axes = axes_of(task);
      EXPECT_OK(random() % 3 == 0 ? add_vector(sums, axes, random) : add_strided(sums, axes, random));
      if (++runs[task] < 3) ferry_tasks_give_back(pool);
    }
    ASSERT_OK(end());
    std::vector<int64_t> expected(kWords), found(kWords);
    for (int64_t number = 0; number < kTasks; ++number)
      for (const size_t offset : offsets_of(axes_of(number))) expected[offset] += term_at(offset);
    EXPECT_OK(patiently([&] { return ferry_get(found.data(), sums, 8 * kWords, nullptr); }));
    EXPECT_TRUE(found == expected);
  });
}

size_t most_bytes_resident() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return size_t(usage.ru_maxrss) * KiB;
}

// Neither the terms nor a second list are copied, whether or not the pieces ascend.
TEST(AVectorOfATask, NeedsNoMoreMemoryThanItsListOfPieces) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "the sanitizers keep what is freed";
#endif
  static constexpr size_t kPieces = 1'100'000, kPieceWords = 4;
  Job job({2, 1});
  const ferry_address sums = {job.allocate(16 * kPieceWords * kPieces), 1, 0};
  begin(job, sums.segment);
  job.on(0, [=] {
    std::vector<int64_t> terms(kPieceWords * kPieces, 1);
    std::vector<ferry_piece> pieces(kPieces);
    for (size_t i = 0; i < kPieces; ++i)
      pieces[kPieces - 1 - i] = {&terms[kPieceWords * i], 16 * kPieceWords * i + 8 * (i % 3), 8 * kPieceWords};
    EXPECT_TRUE(next());
    const size_t before = most_bytes_resident();
    EXPECT_OK(ferry_accumulate_vector(sums, pieces.data(), kPieces, FERRY_INT64, nullptr, nullptr));
    EXPECT_LT(most_bytes_resident() - before, 2 * kPieces * sizeof(ferry_piece));
  });
  expect_end(job, sums, 1);
}

TEST_P(RunsOfATask, DifferIfTheirBytesDo) {
  Job job({GetParam(), 2 / GetParam()});
  const ferry_address sums = {job.allocate(8 * kWords), 1, 0};
  begin(job, sums.segment);
  job.on(0, [=] {
    Random random(ferry_rank());
    EXPECT_TRUE(next());
    EXPECT_OK(add_strided(sums, {{4, 1}, {4, 5}}, random));
    EXPECT_OK(ferry_tasks_give_back(pool));
  });
  job.on_all([=] {
    Random random(ferry_rank());
    while (ask() == FERRY_OK && task >= 0) EXPECT_STATUS(add_vector(sums, {{4, 1}, {4, 6}}, random), FERRY_ERR_TASK);
    EXPECT_STATUS(end(), FERRY_ERR_TASK);
  });
}

}  // namespace
}  // namespace ferry::test::tasks
