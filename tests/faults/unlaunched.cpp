// Jobs without a launcher, as under MPI: the ranks start the agents, and node 0's agent hosts the view store.
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <cstring>
#include <thread>

#include "faults/cluster.h"
#include "faults/steps.h"
#include "mpi/agents.h"

namespace ferry::test {
namespace {

constexpr int kRanks = 3;

// The ranks' means to talk during ferry_init_with.
struct Table {
  pthread_barrier_t barrier;
  char places[kRanks][1024];
} * table;
int me;

int allgather(void*, const void* mine, void* all, size_t bytes) {
  std::memcpy(table->places[me], mine, bytes);
  pthread_barrier_wait(&table->barrier);
  for (int rank = 0; rank < kRanks; ++rank) std::memcpy((char*)all + rank * bytes, table->places[rank], bytes);
  pthread_barrier_wait(&table->barrier);
  return 0;
}

int broadcast(void*, void* data, size_t bytes, int root) {
  char all[sizeof table->places];
  allgather(nullptr, data, all, bytes);
  std::memcpy(data, all + root * bytes, bytes);
  return 0;
}

// Runs `body` in each rank, on a node and in a process group of its own. Every agent must end soon after the last rank.
void run_ranks(void (*body)()) {
  table = (Table*)mmap(nullptr, sizeof(Table), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared);
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&table->barrier, &shared, kRanks);
  pid_t pids[kRanks];
  std::fflush(nullptr);
  for (me = 0; me < kRanks; ++me) {
    if ((pids[me] = fork()) != 0) continue;
    setpgid(0, 0);
    alarm(kPatience.count());
    for (const char* setting : {"FERRY_RANKS_PER_NODE=1", "FERRY_LEASE=1s", "FERRY_EXPEL=3s"}) putenv(strdup(setting));
    const ferry_bootstrap bootstrap{sizeof bootstrap, me, kRanks, nullptr, allgather, broadcast};
    EXPECT_OK(ferry_init_with(&bootstrap));
    EXPECT_OK(ferry_barrier());
    pthread_barrier_wait(&table->barrier);
    body();
    std::fflush(nullptr);
    _exit(testing::Test::HasFailure());
  }
  for (pid_t pid : pids) {
    int status;
    waitpid(pid, &status, 0);
    EXPECT_EQ(status, 0);
  }
  for (pid_t group : pids) {
    if (!testing::Test::HasFailure())
      await("the agents to end", [=] { return !agent_in(group) && !standby_in(group); });
    if (const pid_t standby = standby_in(group)) kill(standby, SIGKILL);
    if (const pid_t agent = agent_in(group)) kill(agent, SIGKILL);
  }
  munmap(table, sizeof(Table));
}

TEST(WithoutALauncher, TheStoreOutlastsTheRanksOfItsNode) {
  run_ranks([] {
    if (me == 0) return;
    EXPECT_STATUS(ferry_barrier(), FERRY_ERR_RANKS_FAILED);
    EXPECT_TRUE(ferry_rank_failed(0));
    if (me == 1) return;
    EXPECT_STATUS(ferry_barrier(), FERRY_ERR_RANKS_FAILED);
    EXPECT_TRUE(ferry_rank_failed(1));
    EXPECT_OK(ferry_finalize());
  });
}

TEST(WithoutALauncher, TheStoreOutlastsTheAgentOfItsNode) {
  run_ranks([] {
    if (me == 0) return void(kill(own_agent(), SIGKILL));
    EXPECT_STATUS(ferry_barrier(), FERRY_ERR_RANKS_FAILED);
    EXPECT_TRUE(ferry_rank_failed(0));
    EXPECT_OK(ferry_barrier());
    EXPECT_OK(ferry_finalize());
  });
}

TEST(WithoutALauncher, TheOtherNodesEndOnceTheStoreIsGone) {
  run_ranks([] {
    if (me == 0) {
      for (const pid_t keeper : {own_standby(), own_agent()}) {
        ASSERT_NE(keeper, 0);
        kill(keeper, SIGKILL);
      }
      return;
    }
    EXPECT_STATUS(ferry_barrier(), FERRY_ERR_EXPELLED);
  });
}

}  // namespace
}  // namespace ferry::test
