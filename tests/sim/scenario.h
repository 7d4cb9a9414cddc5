// A fixed story, told on the simulator's rig. The model checks every step, and the whole audit follows at the end.
// Each story runs under several seeds, which vary its timing, with and without datagrams. SIM_TRACE=1 prints it.
// That is for a story that fails, and is off because traces are long. It has no gain to measure, and no journal entry.
#pragma once

#include <gtest/gtest.h>

#include "sim/cluster.h"

namespace ferry::sim {

inline constexpr NodeId n0{0}, n1{1}, n2{2};
inline constexpr Rank r0{0}, r1{1}, r2{2}, r3{3}, r4{4};
inline constexpr Duration kLong = 20 * kLease;  // Outlasts a story, and yet expels nobody.

inline const auto kSeeds = testing::Range(1, 11);

class Scenario : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  int seed() const { return std::get<int>(GetParam()); }

  // By default r0 and r1 are on n0, r2 and r3 on n1, and r4 on n2. The shard of r0 is mirrored on n1.
  void build(Config config = {.node_of = {0, 0, 1, 1, 2}}) {
    config.datagrams = std::get<bool>(GetParam());
    job.emplace(config, seed(), getenv("SIM_TRACE"));
  }
  void start(Config config = {.node_of = {0, 0, 1, 1, 2}}) {
    build(config);
    all(Order::alloc);
    job->world.run_for(kLease / 2);  // Until leases are held.
  }
  void TearDown() override {
    job->finish();
    EXPECT_EQ(job->world.violation(), "");
  }

  void issue(Rank rank, Order::What what, Rank target = r0) { job->process(rank).give({what, segment, target}); }
  void complete(Rank rank, Order::What what, Rank target = r0) {
    issue(rank, what, target);
    await([&] { return is_idle(rank); });
  }
  void all(Order::What what) {
    job->give_all({what, segment});
    await([&] { return std::ranges::all_of(job->processes, [](auto& p) { return p.is_halted() || p.is_idle(); }); });
  }
  void await(const std::function<bool()>& happened) { EXPECT_TRUE(job->run_until(happened, kLong / 2)); }
  void pass(Duration duration) { job->world.run_for(duration); }

  // Runs until the rank is at that point, and leaves it paused there.
  void run_to(Rank rank, Point point) {
    Process& process = job->process(rank);
    bool there = false;
    process.on_point = [&](Point reached) {
      if (reached == point) there = true, process.pause_until(kForever);
    };
    process.resume();
    await([&] { return there; });
    process.on_point = [](Point) {};
  }
  void await_primary(Rank rank, const std::function<bool(NodeId)>& wanted) {
    await([&] { return placement(rank).state == PlacementState::serving && wanted(placement(rank).primary); });
  }
  void await_move(Rank rank = r0) {
    await_primary(rank, [](NodeId node) { return node != n0; });
  }
  void await_return(Rank rank = r0) {
    await_primary(rank, [](NodeId node) { return node == n0; });
  }

  bool is_idle(Rank rank) { return job->process(rank).is_idle(); }
  Placement placement(Rank rank) { return job->view().placement(shard_of(rank)); }

  Segment segment{SegmentId{kSegmentSlots + 1}};
  std::optional<Cluster> job;
};

}  // namespace ferry::sim
