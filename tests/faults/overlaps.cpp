// A second fault while the first is being dealt with. Node n starts out mirrored on node n + 1.
#include <random>
#include <thread>

#include "faults/load.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

using namespace std::chrono_literals;

// Five nodes under load, each with enough other memory that copying it takes a while.
class DuringARepair : public testing::Test {
 protected:
  static constexpr size_t kBytes = 24 * MiB;
  static inline std::jthread watcher;

  DuringARepair() {
    job.on_all([ballast = ballast] {
      put_pattern({ballast, ferry_rank(), 0}, kBytes, 1 + ferry_rank());
      EXPECT_OK(ferry_barrier());
    });
    job.on(4, [] {
      watcher = std::jthread([] {
        while (node_counters().failovers == 0) std::this_thread::sleep_for(1ms);
        board->failed_over = true;
      });
    });
    load.emplace(job);
  }

  // The load holds rank 4 up during a repair, so a thread of its own keeps watch.
  void await_repair() {
    await("a failover", [] { return board->failed_over.load(); });
  }

  void expect_nothing_lost() {
    job.await_rounds(20);
    load->stop();
    job.expect_failures_reported();
    load->audit();
    job.on(4, [ballast = ballast] {
      watcher.join();
      for (int rank = 0; rank < 5; ++rank) EXPECT_TRUE(holds_pattern({ballast, rank, 0}, kBytes, 1 + rank));
    });
  }

  Job job{{5, 1, {"FERRY_LEASE=500ms", "FERRY_MIRROR_WIDTH=1"}}};
  const ferry_segment ballast = job.allocate(kBytes);
  std::optional<Load> load;
};

TEST_F(DuringARepair, TheNewMirrorCrashes) {
  job.crash_node(0);
  await_repair();
  job.crash_node(2);
  expect_nothing_lost();
}

TEST_F(DuringARepair, TheNewPrimaryPauses) {
  job.crash_node(0);
  await_repair();
  job.pause_node(1);
  std::this_thread::sleep_for(1s);
  job.resume(1);
  expect_nothing_lost();
}

// The only whole copy of rank 0's memory may then be the one on the paused node.
TEST_F(DuringARepair, ThePrimaryCrashesAndThePreviousMirrorReturns) {
  job.pause_node(1);
  await_repair();
  job.crash_node(0);
  job.resume(1);
  expect_nothing_lost();
}

// Two things at a time are paused, for anything up to two leases, while connections are reset and ranks die.
TEST(Overlaps, PausesResetsAndDeathsAtRandom) {
  Job job({4,
           2,
           {"FERRY_LEASE=200ms", "FERRY_EXPEL=10min", "LD_PRELOAD=" RESETS_LIBRARY,
            "ASAN_OPTIONS=verify_asan_link_order=0"}});
  Load load(job);
  board->reset_one_send_in = 500;
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed());
  SCOPED_TRACE("--gtest_random_seed=" + std::to_string(testing::UnitTest::GetInstance()->random_seed()));
  for (int step = 0; step < 12; ++step) {
    const int nodes[] = {static_cast<int>(random() % 4), static_cast<int>(random() % 4)};
    for (int node : nodes) {
      const int what = random() % 3;
      what == 0 ? job.pause_node(node) : what == 1 ? job.pause_agent(node) : job.pause_rank(2 * node);
      std::this_thread::sleep_for(random() % 200 * 1ms);
    }
    if (step % 4 == 3) job.crash_rank(2 * nodes[0] + 1);
    for (int node : nodes) {
      job.resume(node);
      std::this_thread::sleep_for(random() % 100 * 1ms);
    }
  }
  job.await_rounds(20);
  load.stop();
  job.expect_failures_reported();
  load.audit();
}

}  // namespace
}  // namespace ferry::test
