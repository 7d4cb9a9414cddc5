// Resets, strangers, overload and idleness: nothing here may cost more than time.
#include <arpa/inet.h>
#include <sys/socket.h>

#include <algorithm>
#include <random>
#include <thread>

#include "faults/load.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

Shape with_resets(int nodes, int ranks_per_node) {
  return {nodes, ranks_per_node, {"LD_PRELOAD=" RESETS_LIBRARY, "ASAN_OPTIONS=verify_asan_link_order=0"}};
}

void await_resets(uint64_t more) {
  await("resets", [goal = board->resets + more] { return board->resets >= goal; });
}

int connect_to(int port) {
  const int socket = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const sockaddr_in address = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  EXPECT_EQ(connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  return socket;
}

TEST(Resets, Trap11EveryContributionIsAppliedOnce) {
  for (bool unmirrored : {false, true}) {
    Job job(with_resets(3, 2));
    Load load(job, {.unmirrored = unmirrored});
    board->reset_one_send_in = 40;
    await_resets(500);
    job.await_rounds(20);
    load.stop();
    load.audit();
  }
}

TEST(Resets, CollectivesLargeTransfersAndTheCacheCarryOn) {
  Job job(with_resets(3, 2));
  board->reset_one_send_in = 30;
  job.on_all([] { run_large_transfers_and_collectives(12); });
  EXPECT_GT(board->resets, 20u);
}

TEST(Resets, ACrashIsSurvivedAndRepairedMeanwhile) {
  Job job(with_resets(3, 2));
  Load load(job);
  board->reset_one_send_in = 100;
  await_resets(50);
  job.crash_node(0);
  job.await_rounds(50);
  load.stop();
  job.expect_failures_reported();
  load.audit();
}

// With so many lanes and machines, a connection's allowance is less than one large write. So each needs a grant.
TEST(Resets, FlowControlBetweenMachinesOutlastsThemAndAPauseAndACrash) {
  constexpr int kMachines = 10, kCrashed = 7;
  constexpr size_t kBytes = 512 * KiB;
  Shape shape = with_resets(kMachines, 1);
  shape.apart = true;
  shape.settings.insert(shape.settings.end(), {"FERRY_LANES=16", "FERRY_KEEPERS=one"});
  Job job(shape);
  const ferry_segment segment = job.allocate(kBytes);
  const auto add_everywhere = [=] {
    for (int rank = 0; rank < kMachines; ++rank) add_pattern({segment, rank, 0}, kBytes, 1ul << 4 * ferry_rank());
    EXPECT_PRED1(is_done, patiently(ferry_fence));
  };
  board->reset_one_send_in = 100;
  job.on_all(add_everywhere);
  job.pause_agent(3);
  job.start_all(add_everywhere);
  std::this_thread::sleep_for(700ms);  // Until its charges have been written off.
  job.resume(3);
  job.finish_all();
  job.pause_node(kCrashed);
  for (int rank : job.survivors())
    if (rank != kCrashed) job.start(rank, add_everywhere);
  await_resets(5);
  job.crash_node(kCrashed);
  job.finish_all();
  job.expect_failures_reported();
  job.on_all([=] {
    constexpr uint64_t kSum = 0x33'3333'3333 - (1ul << 4 * kCrashed);
    EXPECT_TRUE(holds_pattern({segment, (ferry_rank() + 1) % kMachines, 0}, kBytes, kSum));
  });
}

TEST(Strangers, GarbageAndStalledConnectionsHarmNobody) {
  Job job({.nodes = 3, .ranks_per_node = 1});
  std::mt19937_64 random;
  std::vector<int> stalled;  // Before the agents have much reason to connect to each other.
  for (int i = 0; i < 300; ++i) {
    stalled.push_back(connect_to(job.port(i % 3)));
    const uint64_t start_of_something = random();
    send(stalled.back(), &start_of_something, i % 9, MSG_NOSIGNAL);
  }
  Load load(job);
  for (int i = 0; i < 300; ++i) {
    std::vector<uint64_t> garbage(1 << random() % 14);
    for (uint64_t& word : garbage) word = i % 5 == 0 ? 0 : i % 5 == 1 ? UINT64_MAX : random() >> random() % 64;
    const int socket = connect_to(job.port(i % 3));
    send(socket, garbage.data(), garbage.size() * 8, MSG_NOSIGNAL | MSG_DONTWAIT);
    close(socket);
  }
  job.await_rounds(50);
  load.stop();
  load.audit();
  EXPECT_EQ(job.counter(0, &ferry_counters::failovers), 0u);
  for (int socket : stalled) close(socket);
}

TEST(Strangers, OneWithoutTheSecretIsHungUpOn) {
  Job job({.nodes = 2, .ranks_per_node = 1});
  const int socket = connect_to(job.port(0));
  await("the agent to hang up", [&] {  // The stranger sends the agent's own words back, and then zeroes.
    char words[256] = {};
    const ssize_t heard = recv(socket, words, sizeof words, MSG_DONTWAIT);
    return heard == 0 || send(socket, words, heard > 0 ? heard : 1, MSG_NOSIGNAL) < 0;
  });
  close(socket);
}

TEST(Overload, Trap6NodesThatMirrorEachOtherDoNotDeadlock) {
  Job job({.nodes = 2, .ranks_per_node = 3, .settings = {"FERRY_STAGING=1MiB", "FERRY_LANES=1"}});
  const ferry_segment segment = job.allocate(4 * MiB);
  job.on_all([=] {
    for (int i = 0; i < 12; ++i)
      ASSERT_OK(ferry_accumulate({segment, (ferry_rank() + 3 * i + i / 2) % 6, 0},
                                 pattern(4 * MiB, 1ul << 4 * ferry_rank()).data(), 4 * MiB, FERRY_INT64, nullptr,
                                 nullptr));
    ASSERT_OK(ferry_barrier());
    uint64_t identities = 0;
    for (int rank = 0; rank < 6; ++rank)
      for (int i = 0; i < 12; ++i) identities += (rank + 3 * i + i / 2) % 6 == ferry_rank() ? 1ul << 4 * rank : 0;
    EXPECT_TRUE(holds_pattern({segment, ferry_rank(), 0}, 4 * MiB, identities));
  });
}

TEST(Overload, Trap7BulkDataCausesNoFailover) {
  Job job({.nodes = 3, .ranks_per_node = 3, .settings = {"FERRY_STAGING=32MiB", "FERRY_LANES=1"}});
  const ferry_segment segment = job.allocate(8 * MiB);
  job.start_all([=] {
    const std::vector<uint64_t> words = pattern(8 * MiB, 1);
    for (int target = ferry_rank(); !board->stop; target = (target + 1) % ferry_size())
      ASSERT_OK(ferry_put({segment, target, 0}, words.data(), 8 * MiB, nullptr));
    ASSERT_OK(ferry_barrier());
  });
  std::this_thread::sleep_for(4s);  // Two leases.
  board->stop = true;
  job.finish_all();
  EXPECT_EQ(job.counter(0, &ferry_counters::failovers), 0u);
}

TEST(Idleness, AgentsAndWaitingRanksSleep) {
  Job job({.nodes = 2, .ranks_per_node = 2});
  Load(job).stop();
  for (int rank : {1, 2, 3}) job.start(rank, [] { EXPECT_OK(ferry_barrier()); });
  const auto cpu_time = [&] {
    std::chrono::nanoseconds total{};
    for (pid_t process : {job.agent(0), job.agent(1), job.process_of(1), job.process_of(2)}) {
      clockid_t clock;
      timespec time = {};
      EXPECT_TRUE(clock_getcpuclockid(process, &clock) == 0 && clock_gettime(clock, &time) == 0);
      total += std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
    }
    return total;
  };
  const auto before = cpu_time();
  std::this_thread::sleep_for(2s);
  EXPECT_LT((cpu_time() - before) / 1ms, 200) << "of the 2000 ms that one spinning thread would take";
  job.start(0, [] { EXPECT_OK(ferry_barrier()); });
  job.finish_all();
}

}  // namespace
}  // namespace ferry::test
