// Machines gather and join through deaths, cuts, suspensions, and a meeting place that comes back empty or old.
#include "sim/fleet.h"

#include <gtest/gtest.h>

namespace ferry::sim {
namespace {

using Phase = Fleet::Phase;

Fleet running_fleet(std::uint64_t seed, std::uint32_t least, std::uint32_t most) {
  Fleet fleet(seed, least, most);
  for (std::uint32_t i = 0; i < least; ++i) fleet.arrive();
  fleet.run_for(20s);
  EXPECT_EQ(fleet.count(Phase::is_in), least);
  return fleet;
}

void kill(Fleet::Launcher& one, Presence presence) {
  one.phase = Phase::has_gone;
  one.presence = presence;
}

// Nothing can tell of a launcher that sleeps while the place forgets it, and until the rest of its job has gone.
bool can_all_put_back(const Fleet& fleet) {
  return std::ranges::all_of(fleet.launchers, [](const Fleet::Launcher& one) {
    return one.phase == Phase::has_gone || one.run.empty() || (one.phase == Phase::is_in && one.runs());
  });
}

void strike(Fleet& fleet, Random& random, Fleet::Place& backup) {
  Fleet::Launcher& victim = fleet.launchers[random.below(fleet.launchers.size())];
  switch (random.below(12)) {
    case 0:
      return kill(victim, random.one_of({Presence::silent, Presence::refuses, Presence::ended}));
    case 1:  // A warning.
      fleet.take_off(victim);
      return kill(victim, Presence::refuses);
    case 2:
      victim.side = !victim.side;
      return;
    case 3:
      if (victim.runs()) victim.presence = Presence::paused;
      return;
    case 4:
      for (Fleet::Launcher& one : fleet.launchers)
        if (one.runs()) one.presence = Presence::silent;
      return;
    case 5:
      for (Fleet::Launcher& one : fleet.launchers)
        if (one.phase != Phase::has_gone) one.presence = Presence::answers;
      return;
    case 6:
      backup = fleet.place;
      return;
    case 7:
      fleet.is_place_down = true;
      fleet.run_for(random.up_to(5s));
      fleet.is_place_down = false;
      if (can_all_put_back(fleet)) fleet.place = random.one_in(2) ? backup : Fleet::Place{};
      return fleet.run_for(kTendBadgeEvery + 100ms);
    default:
      fleet.arrive().side = random.one_in(3);
  }
}

TEST(Fleet, NeverSplitsAndFillsUpOnceTheFaultsHaveEnded) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Random random(seed);
    const std::uint32_t least = random.between(1, 3), most = least + random.below(3);
    Fleet fleet(seed, least, most);
    Fleet::Place backup;
    fleet.arrive();
    for (int blow = 0; blow < 30; ++blow) {
      strike(fleet, random, backup);
      fleet.run_for(random.any_scale_up_to(2 * Fleet::kExpel));
    }
    for (Fleet::Launcher& one : fleet.launchers) {
      one.side = false;
      if (one.phase != Phase::has_gone) one.presence = Presence::answers;
    }
    fleet.run_for(3 * Fleet::kExpel);
    if (fleet.count(Phase::is_in) == 0) fleet.place.badges.clear();  // The operator's order.
    for (std::uint32_t i = 0; i < most; ++i) fleet.arrive();
    fleet.run_for(3 * Fleet::kExpel);
    ASSERT_FALSE(fleet.has_split()) << "seed " << seed;
    ASSERT_EQ(fleet.count(Phase::is_in), most) << "seed " << seed;
  }
}

TEST(Fleet, BeginsWithoutAnOrderWhoeverGoesWhileItGathers) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Random random(seed);
    Fleet fleet(seed, 3, random.between(3, 5));
    for (int i = 0; i < 4; ++i) fleet.arrive();
    fleet.run_for(random.up_to(kTimeToShowUp));
    Fleet::Launcher& victim = fleet.launchers[random.below(4)];
    victim.side = random.one_in(3);
    if (!victim.side) kill(victim, random.one_of({Presence::silent, Presence::refuses, Presence::ended}));
    fleet.run_for(3 * Fleet::kExpel);
    ASSERT_EQ(fleet.count(Phase::is_in), 3) << "seed " << seed;
  }
}

TEST(Fleet, TwoSidesOfACutDoNotBothBegin) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Fleet fleet(seed, 1, 4);
    for (const bool side : {false, false, true, true}) fleet.arrive().side = side;
    fleet.run_for(20s);
    ASSERT_EQ(fleet.runs_begun(), 1) << "seed " << seed;
  }
}

TEST(Fleet, ASpareLeavesANumberAloneUntilTheLogHasFreedIt) {
  Fleet fleet = running_fleet(1, 3, 3);
  const Fleet::Launcher& spare = fleet.arrive();
  fleet.launchers[1].presence = Presence::silent;
  fleet.run_for(Fleet::kExpel - 2s);
  EXPECT_EQ(spare.phase, Phase::seeks);
  EXPECT_EQ(fleet.void_claims(), 0);
  fleet.run_for(Fleet::kExpel);
  EXPECT_EQ(spare.phase, Phase::is_in);
}

TEST(Fleet, AJobBeginsAgainOnlyOnAProofOrAnOrder) {
  for (const Presence presence : {Presence::silent, Presence::refuses, Presence::ended}) {
    Fleet fleet = running_fleet(1, 2, 4);
    for (Fleet::Launcher& one : fleet.launchers) kill(one, presence);
    fleet.arrive();
    fleet.arrive();
    fleet.run_for(10 * Fleet::kExpel);
    EXPECT_EQ(fleet.runs_begun(), presence == Presence::ended ? 2 : 1);
    fleet.place.badges.clear();
    fleet.run_for(Fleet::kExpel);
    EXPECT_EQ(fleet.runs_begun(), 2);
  }
}

}  // namespace
}  // namespace ferry::sim
