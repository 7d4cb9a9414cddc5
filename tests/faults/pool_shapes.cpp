// Tasks that make accumulates of every shape into packed exact sums, while ranks are killed at random.
#include <random>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr size_t kElements = 80'000, kWord = sizeof(double);
constexpr int kTerms = 4;

ferry_tasks pool;

// `rows` rows of `length` elements, `stride` apart.
struct Term {
  int rank;
  size_t first, length, rows, stride;
  double value, scale;
  bool as_vector;
};

Term term_of(int64_t task, int index) {
  std::mt19937_64 random(task * kTerms + index);
  Term term{.rank = int(random() % 2 == 0 ? 2 : random() % ferry_size()), .rows = 1};
  if (random() % 2 == 0) term.rows = 1 + random() % 300;
  term.stride = kElements / term.rows >> random() % 4;
  term.length = 1 + random() % term.stride;
  term.first = random() % (kElements - (term.rows - 1) * term.stride - term.length + 1);
  term.value = 1 + random() % 1'000'000;
  term.scale = 1 + random() % 2;
  term.as_vector = random() % 2 == 0;
  return term;
}

void add(ferry_segment output, const Term& term) {
  std::vector<double> row(term.length, term.value);
  std::vector<ferry_piece> pieces;
  for (size_t i = 0; i < term.rows; ++i) pieces.push_back({row.data(), i * term.stride * kWord, term.length * kWord});
  const ferry_shape shape{2, {term.length * kWord, term.rows}, {0, 0}, {0, term.stride * kWord}};
  const ferry_address to{output, term.rank, term.first * kWord};
  ferry_status status = FERRY_ERR_UNREACHABLE;
  while (status == FERRY_ERR_UNREACHABLE)
    status = term.as_vector ? ferry_accumulate_vector(to, pieces.data(), term.rows, FERRY_DOUBLE, &term.scale, nullptr)
                            : ferry_accumulate_strided(to, row.data(), &shape, FERRY_DOUBLE, &term.scale, nullptr);
  EXPECT_TRUE(status == FERRY_OK || status == FERRY_ERR_TIMEOUT) << ferry_last_error();
}

void audit(ferry_segment output, int64_t tasks) {
  std::vector<std::vector<double>> expected(ferry_size(), std::vector<double>(kElements));
  for (int64_t task = 0; task < tasks; ++task)
    for (int index = 0; index < kTerms; ++index) {
      const Term term = term_of(task, index);
      for (size_t row = 0; row < term.rows; ++row)
        for (size_t i = 0; i < term.length; ++i)
          expected[term.rank][term.first + row * term.stride + i] += term.scale * term.value;
    }
  std::vector<double> found(kElements);
  for (int rank = 0; rank < ferry_size(); ++rank) {
    EXPECT_OK(patiently([&] { return ferry_get(found.data(), {output, rank, 0}, kElements * kWord, nullptr); }));
    EXPECT_TRUE(found == expected[rank]) << "rank " << rank;
  }
}

class PoolOfShapes : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(OnNodes, PoolOfShapes, testing::Values(1, 3), testing::PrintToStringParamName());

TEST_P(PoolOfShapes, CountsEachElementOnce) {
  Job job({GetParam(), 9 / GetParam(), {"FERRY_PACK=on"}});
  const ferry_segment output = job.allocate(kElements * kWord, {.sums = FERRY_SUMS_EXACT, .quantum = 1});
  job.on_all([=] { EXPECT_OK(ferry_tasks_begin(1 << 30, &output, 1, &pool)); });
  job.start_all([=] {
    for (int64_t task; patiently([&] { return ferry_tasks_next(pool, &task); }) == FERRY_OK && task >= 0;) {
      for (int index = 0; index < kTerms; ++index) add(output, term_of(task, index));
      ++board->rounds[ferry_rank()];
      if (board->stop) {
        EXPECT_OK(ferry_tasks_stop(pool));
      }
    }
  });
  for (const int rank : {0, 2, 4, 6, 7}) {
    job.await_rounds(2);
    job.crash_rank(rank);
  }
  if (GetParam() > 1) job.crash_node(1);
  board->stop = true;
  job.finish_all();
  job.on_all([=] {
    ferry_tasks_report report{.size = sizeof report};
    EXPECT_OK(ferry_tasks_progress(pool, &report));
    EXPECT_STATUS(patiently([] { return ferry_tasks_end(pool); }), FERRY_ERR_RANKS_FAILED);
    if (ferry_rank() == 1) audit(output, report.claimed);
  });
}

}  // namespace
}  // namespace ferry::test
