// Every rank of a job runs the same tests in the same order. Rank 0 reports progress. The first failure on any rank
// ends the job, since the ranks' collectives may no longer match.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "support/expect.h"

namespace {

class EndJobOnFailure : public testing::EmptyTestEventListener {
  void OnTestStart(const testing::TestInfo& test) override { test_ = &test; }
  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (!result.failed()) return;
    std::fprintf(stderr, "%s:%d: rank %d failed in %s.%s\n%s\n", result.file_name(), result.line_number(), ferry_rank(),
                 test_->test_suite_name(), test_->name(), result.message());
    _exit(1);
  }
  const testing::TestInfo* test_ = nullptr;
};

}  // namespace

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  if (ferry_init() != FERRY_OK) return std::fprintf(stderr, "%s\n", ferry_last_error()), 1;
  auto& listeners = testing::UnitTest::GetInstance()->listeners();
  if (ferry_rank() != 0) delete listeners.Release(listeners.default_result_printer());
  listeners.Append(new EndJobOnFailure);
  const int result = RUN_ALL_TESTS();
  if (ferry_finalize() != FERRY_OK) return std::fprintf(stderr, "%s\n", ferry_last_error()), 1;
  if (std::getenv("FERRY_CONNECT") == nullptr) return result;
  usleep(200'000);  // For the agents to end.
  return ferry_init() == FERRY_ERR_STATE ? result : 1;
}
