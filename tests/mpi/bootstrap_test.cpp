// ferry_init_mpi, on 4 ranks with FERRY_RANKS_PER_NODE=2.
#include <gmock/gmock.h>
#include <poll.h>
#include <sys/wait.h>

#include <thread>

#include "agents.h"
#include "ferry_mpi.h"

namespace {
thread_local long allocations_left = -1;  // The one that finds 0 fails.
}

void* operator new(std::size_t bytes) {
  if (allocations_left >= 0 && allocations_left-- == 0) throw std::bad_alloc();
  return std::malloc(bytes + 1);
}
[[gnu::noinline]] void operator delete(void* memory) noexcept { std::free(memory); }
[[gnu::noinline]] void operator delete(void* memory, std::size_t) noexcept { std::free(memory); }

namespace {

using testing::HasSubstr;

int mpi_rank() {
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

// If the agent stays, the test runs into its time limit.
void wait_for_agent_to_go() {
  while (own_agent() || own_standby()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

TEST(Bootstrap, AFailureOnOneNodeReachesEveryRankAndLeavesNoAgent) {
  if (mpi_rank() == 2) setenv("FERRY_AGENT", "/no/such/agent", 1);
  EXPECT_NE(ferry_init_mpi(MPI_COMM_WORLD), FERRY_OK);
  EXPECT_THAT(ferry_last_error(), HasSubstr("rank 2: FERRY_AGENT=/no/such/agent"));
  unsetenv("FERRY_AGENT");
  wait_for_agent_to_go();
}

// As an agent does that cannot map its memory.
TEST(Bootstrap, AnAgentThatEndsAfterReadingItsConfigurationReachesEveryRank) {
  const auto script = std::filesystem::temp_directory_path() / ("ferry-test-" + std::to_string(getpid()));
  if (mpi_rank() == 2) {
    std::ofstream(script) << "#!/bin/sh\nread line <&3\n";
    std::filesystem::permissions(script, std::filesystem::perms::owner_all);
    setenv("FERRY_AGENT", script.c_str(), 1);
  }
  EXPECT_NE(ferry_init_mpi(MPI_COMM_WORLD), FERRY_OK);
  std::filesystem::remove(script);
  unsetenv("FERRY_AGENT");
  MPI_Barrier(MPI_COMM_WORLD);
  EXPECT_THAT(ferry_last_error(), HasSubstr("rank 2: ferry-agent did not start"));
  wait_for_agent_to_go();
}

TEST(Bootstrap, AMistypedSettingOnOneRankReachesEveryRank) {
  if (mpi_rank() == 3) setenv("FERRY_TIMEOUT", "soon", 1);
  EXPECT_EQ(ferry_init_mpi(MPI_COMM_WORLD), FERRY_ERR_ARGUMENT);
  EXPECT_THAT(ferry_last_error(), HasSubstr("rank 3: FERRY_TIMEOUT=soon"));
  unsetenv("FERRY_TIMEOUT");
}

// Rank 2 starts an agent. Once all agents run, the others go ahead, and a rank without memory calls again alone.
TEST(Bootstrap, LackOfMemoryOnOneRankLeavesNoneWaiting) {
  for (long nth = 0;; ++nth) {
    if (mpi_rank() == 2) allocations_left = nth;
    const ferry_status status = ferry_init_mpi(MPI_COMM_WORLD);
    allocations_left = -1;
    int of_rank_0 = status;
    MPI_Bcast(&of_rank_0, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (of_rank_0 != FERRY_OK) {
      ASSERT_EQ(status, FERRY_ERR_NO_MEMORY) << ferry_last_error();
      continue;
    }
    if (status != FERRY_OK) {
      ASSERT_EQ(ferry_init_mpi(MPI_COMM_WORLD), FERRY_OK) << ferry_last_error();
    }
    EXPECT_GT(nth, 5);
    EXPECT_EQ(ferry_node_of(2), ferry_node_of(3));
    EXPECT_EQ(ferry_finalize(), FERRY_OK);
    return wait_for_agent_to_go();
  }
}

TEST(Bootstrap, StartsOneAgentOnEachNodeThatInheritsNothingAndEndsWithTheJob) {
  int pipe_ends[2];
  ASSERT_EQ(pipe(pipe_ends), 0);
  ASSERT_EQ(ferry_init_mpi(MPI_COMM_WORLD), FERRY_OK) << ferry_last_error();
  EXPECT_EQ(ferry_rank(), mpi_rank());
  for (int rank = 0; rank < 4; ++rank) EXPECT_EQ(ferry_node_of(rank), rank / 2);
  EXPECT_EQ(own_agent() != 0, mpi_rank() % 2 == 0);
  EXPECT_EQ(own_standby() != 0, mpi_rank() == 0);
  EXPECT_EQ(waitpid(-1, nullptr, WNOHANG), -1) << "the rank has a child";

  close(pipe_ends[1]);
  pollfd reader{pipe_ends[0], POLLIN};
  EXPECT_EQ(poll(&reader, 1, 0), 1) << "the agent holds the program's descriptors";

  ferry_segment counter;
  ASSERT_EQ(ferry_alloc(8, nullptr, &counter), FERRY_OK) << ferry_last_error();
  EXPECT_EQ(ferry_fetch_add({counter, 0, 0}, FERRY_INT64, 1, nullptr, nullptr), FERRY_OK);
  EXPECT_EQ(ferry_barrier(), FERRY_OK);
  std::int64_t count = 0;
  EXPECT_EQ(ferry_get(&count, {counter, 0, 0}, 8, nullptr), FERRY_OK);
  EXPECT_EQ(count, 4);
  EXPECT_EQ(ferry_finalize(), FERRY_OK);
  wait_for_agent_to_go();
}

}  // namespace
