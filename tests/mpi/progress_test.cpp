// MPI's messages move on while a rank waits in ferry. On 4 ranks in nodes of 2.
#include <gtest/gtest.h>

#include <chrono>
#include <thread>
#include <vector>

#include "ferry_mpi.h"

namespace {

ferry_segment words;

class Job : public testing::Environment {
  void SetUp() override {
    ASSERT_EQ(ferry_init_mpi(MPI_COMM_WORLD), FERRY_OK) << ferry_last_error();
    ASSERT_EQ(ferry_alloc(64, nullptr, &words), FERRY_OK);
  }
  void TearDown() override { EXPECT_EQ(ferry_finalize(), FERRY_OK); }
};
const auto* const kJob = testing::AddGlobalTestEnvironment(new Job);

// Rank 0 begins to receive, and then waits for rank 3, which first sends. That cannot end unless MPI moves on in rank
// 0.
void while_a_message_is_open(const auto& wait, const auto& release) {
  std::vector<char> large(1 << 24, static_cast<char>(ferry_rank()));
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Barrier(MPI_COMM_WORLD);
  if (ferry_rank() == 0) {
    MPI_Irecv(large.data(), large.size(), MPI_CHAR, 3, 0, MPI_COMM_WORLD, &request);
    wait();
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    EXPECT_EQ(large.back(), 3);
    return;
  }
  if (ferry_rank() == 3) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));  // So that rank 0 is likely to have left MPI.
    MPI_Ssend(large.data(), large.size(), MPI_CHAR, 0, 0, MPI_COMM_WORLD);
  }
  release();
}

void in_collective(const auto& call) { while_a_message_is_open(call, call); }

TEST(MpiMovesOn, InCollectives) {
  std::vector<double> values(1 << 18);
  ferry_segment segment;
  in_collective([] { EXPECT_EQ(ferry_barrier(), FERRY_OK); });
  in_collective([&] { EXPECT_EQ(ferry_allreduce(values.data(), values.size(), FERRY_DOUBLE, FERRY_SUM), FERRY_OK); });
  in_collective([&] { EXPECT_EQ(ferry_alloc(8, nullptr, &segment), FERRY_OK); });
  in_collective([&] { EXPECT_EQ(ferry_free(segment), FERRY_OK); });
}

TEST(MpiMovesOn, InAPool) {
  in_collective([] {
    ferry_tasks pool;
    ASSERT_EQ(ferry_tasks_begin(8, nullptr, 0, &pool), FERRY_OK);
    for (std::int64_t task = 0; task >= 0;) ASSERT_EQ(ferry_tasks_next(pool, &task), FERRY_OK);
    EXPECT_EQ(ferry_tasks_end(pool), FERRY_OK);
  });
}

TEST(MpiMovesOn, WhileAValueIsAwaited) {
  for (const int owner : {0, 3}) {
    const ferry_address word{words, owner, 0};
    const auto set = [&] {
      if (ferry_rank() != 3) return;
      EXPECT_EQ(ferry_swap(word, FERRY_INT64, 1, nullptr, nullptr), FERRY_OK);
    };
    while_a_message_is_open(
        [&] { EXPECT_EQ(ferry_wait_until(word, FERRY_INT64, FERRY_EQ, 1, 3, 3600, nullptr), FERRY_OK); }, set);
  }
}

TEST(MpiMovesOn, WhileAMutexIsAwaited) {
  const ferry_address mutex{words, 1, 8};
  const auto lock = [&] { EXPECT_EQ(ferry_lock(mutex), FERRY_OK); };
  const auto unlock = [&] { EXPECT_EQ(ferry_unlock(mutex), FERRY_OK); };
  if (ferry_rank() == 3) lock();
  while_a_message_is_open([&] { lock(), unlock(); }, [&] { ferry_rank() == 3 ? unlock() : void(); });
}

// Rank 3 lets rank 0's wait end only once that rank's callback has got and added, as an MPI operator might.
std::int64_t callbacks_wanted = 0;
ferry_address callbacks() { return {words, 3, 16}; }

void count_callback() {
  std::int64_t seen = 0;
  EXPECT_EQ(ferry_get(&seen, callbacks(), sizeof seen, nullptr), FERRY_OK);
  EXPECT_EQ(ferry_fetch_add(callbacks(), FERRY_INT64, callbacks_wanted - seen, &seen, nullptr), FERRY_OK);
}

void while_a_callback_calls_ferry(const auto& wait, const auto& release) {
  ++callbacks_wanted;
  MPI_Barrier(MPI_COMM_WORLD);
  if (ferry_rank() == 0) {
    ferry_set_progress(count_callback);
    wait();
    return ferry_set_progress(ferry_mpi_progress_);
  }
  if (ferry_rank() == 3) {
    EXPECT_EQ(ferry_wait_until(callbacks(), FERRY_INT64, FERRY_EQ, callbacks_wanted, 0, 3600, nullptr), FERRY_OK);
  }
  release();
}

TEST(MpiMovesOn, ThoughItsCallbackCallsFerry) {
  const auto barrier = [] { EXPECT_EQ(ferry_barrier(), FERRY_OK); };
  while_a_callback_calls_ferry(barrier, barrier);

  const ferry_address word{words, 1, 24};
  while_a_callback_calls_ferry(
      [&] { EXPECT_EQ(ferry_wait_until(word, FERRY_INT64, FERRY_EQ, 1, 3, 3600, nullptr), FERRY_OK); },
      [&] { EXPECT_EQ(ferry_rank() == 3 ? ferry_swap(word, FERRY_INT64, 1, nullptr, nullptr) : FERRY_OK, FERRY_OK); });

  const ferry_address mutex{words, 1, 32};
  const auto lock = [&] { EXPECT_EQ(ferry_lock(mutex), FERRY_OK); };
  const auto unlock = [&] { EXPECT_EQ(ferry_unlock(mutex), FERRY_OK); };
  if (ferry_rank() == 3) lock();
  while_a_callback_calls_ferry([&] { lock(), unlock(); }, [&] { ferry_rank() == 3 ? unlock() : void(); });
}

}  // namespace
