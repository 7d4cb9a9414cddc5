// A store that forgets, and launchers that ask each other what they know (core/canvass/canvass.h).
#include <gtest/gtest.h>

#include "sim/launchers.h"

namespace ferry::sim {
namespace {

const Event kNews{.kind = EventKind::present};

// Every fault that the assumption allows: when the store goes back, one machine that knows what is lost keeps running,
// and is cut off from no machine that has the store, until the log has been put back.
class RandomFaults {
 public:
  RandomFaults(std::uint64_t seed, std::uint32_t machines)
      : job_(seed, machines), machines_(machines), free_at_(machines), is_dead_(machines) {}

  Launchers& job() { return job_; }
  Launchers& run() {
    for (int turn = 0; turn < 60 && job_.world.violation().empty(); ++turn) {
      strike(random_.below(machines_));
      job_.run_for(random_.any_scale_up_to(8 * kLease));
    }
    job_.run_for(16 * kLease);
    for (std::uint32_t machine = 0; machine < machines_; ++machine)
      job_.world.require(is_dead_[machine] || job_.is_confirmed(machine), "machine {} has stalled", machine);
    job_.world.require(job_.forks == 0, "the log has forked");
    return job_;
  }

 private:
  void strike(std::uint32_t machine) {
    const Time now = job_.world.now(), until = now + random_.up_to(4 * kLease);
    const bool is_lacking = job_.store.size() < lost_up_to_;
    if (is_dead_[machine]) return;
    Launchers::Launcher& launcher = job_[machine];
    const std::uint32_t fault = random_.below(12);
    if (fault < 5) return launcher.append(kNews);
    if (fault < 6) return void(launcher.lacks_store_until = std::max(launcher.lacks_store_until, until));
    if (fault < 8) return restore(machine);
    if (is_lacking && (machine == witness_ || fault >= 10)) return;
    free_at_[machine] = std::max(free_at_[machine], until);
    if (fault < 10) return launcher.pause_until(until);
    if (fault < 11 || 2 * (std::ranges::count(is_dead_, true) + 1) >= machines_) {
      launcher.lacks_peers_until = std::max(launcher.lacks_peers_until, until);
      launcher.lacks_store_until = std::max(launcher.lacks_store_until, until + kLease);
      return;
    }
    launcher.crash(random_.one_in(2));
    is_dead_[machine] = true;
    if (random_.one_in(2)) job_[(machine + 1) % machines_].append(Launchers::death_of(machine));
  }

  void restore(std::uint32_t witness) {
    if (job_.world.now() < free_at_[witness]) return;
    for (std::uint32_t machine = 0; machine < machines_; ++machine)
      if (job_[machine].log.size() > job_[witness].log.size()) return;
    witness_ = witness;
    lost_up_to_ = job_[witness].log.size();
    const std::size_t most = job_.store.size() - std::min<std::size_t>(job_.store.size(), 2 * machines_);
    job_.restore(job_.store.size() - std::min<std::size_t>(most, random_.below(5)), kLease / 2 + random_.up_to(kLease));
  }

  Launchers job_;
  Random& random_ = job_.world.random;
  const std::uint32_t machines_;
  std::vector<Time> free_at_;  // Of its pauses and cuts.
  std::vector<bool> is_dead_;
  std::uint32_t witness_ = 0;
  std::size_t lost_up_to_ = 0;
};

TEST(AStoreThatForgets, MisleadsNobodyWhileOneMachineRemembers) {
  constexpr std::array<std::uint32_t, 6> kSizes{2, 3, 2, 4, 5, 12};
  const char* seeds = std::getenv("SIM_CANVASS_SEEDS");
  const std::uint64_t last = seeds ? std::stoull(seeds) : 600;
  std::size_t put_backs = 0;
  for (std::uint64_t seed = 1; seed <= last; ++seed) {
    RandomFaults faults(seed, kSizes[seed % kSizes.size()]);
    const Launchers& job = faults.run();
    ASSERT_EQ(job.world.violation(), "") << "seed " << seed;
    put_backs += job.put_backs;
  }
  EXPECT_GT(put_backs, last);
}

TEST(AStoreThatForgets, MisleadsNobodyInALargeJobWithOrWithoutProofs) {
  constexpr std::array<std::uint32_t, 3> kSizes{9, 20, 40};
  const char* seeds = std::getenv("SIM_CANVASS_SEEDS");
  const std::uint64_t last = seeds ? std::stoull(seeds) : 60;
  std::size_t put_backs = 0;
  for (std::uint64_t seed = 1; seed <= last; ++seed) {
    RandomFaults faults(seed, kSizes[seed % kSizes.size()]);
    if (seed % 4 != 0) faults.job().proof_time = faults.job().world.random.any_scale_up_to(12 * kLease);
    const Launchers& job = faults.run();
    ASSERT_EQ(job.world.violation(), "") << "seed " << seed;
    put_backs += job.put_backs;
  }
  EXPECT_GT(put_backs, last);
}

// Machine 0 has read the first of two events, and the others both. Then the store loses both.
void lose_what_machine_0_has_missed(Launchers& job) {
  const std::size_t backup = job.store.size();
  job[1].append(kNews);
  job.run_for(kLease);
  job.pause(0, 2 * kLease);
  job[1].append(kNews);
  job.run_for(kLease);
  job.restore(backup, kLease);
}

TEST(AStoreThatForgets, GetsNothingBackFromAMinority) {
  Launchers job(1, 3);
  lose_what_machine_0_has_missed(job);
  job[1].crash(true);
  job.pause(2, 100 * kLease);
  job.run_for(90 * kLease);
  EXPECT_EQ(job.put_backs, 0u);
  EXPECT_EQ(job[0].canvass.awaited(), (std::vector<std::uint32_t>{1, 2}));
  job.run_for(20 * kLease);
  EXPECT_TRUE(job.is_confirmed(0) && job.is_confirmed(2));
  EXPECT_EQ(job.world.violation(), "");
}

TEST(AStoreThatForgets, UnlessTheOperatorHasGivenTheOthersUp) {
  Launchers job(1, 2);
  job[0].append(kNews);
  job.run_for(kLease);
  job[1].crash(false);
  job.restore(job.store.size() - 1, kLease);
  job.run_for(50 * kLease);
  EXPECT_FALSE(job.is_confirmed(0));
  job[0].canvass.give_up(NodeId{1});
  job.run_for(kLease);
  EXPECT_TRUE(job.is_confirmed(0));
  EXPECT_EQ(job.world.violation(), "");
}

// The two sleepers see nothing amiss in the store, and are half of the job.
TEST(AStoreThatForgets, IsNotBelievedAfterAShortPauseWhileTwoMachinesAreSilent) {
  Launchers job(1, 4);
  const std::size_t backup = job.store.size();
  const Duration lease = job.store.back().rules.lease;  // That of the agents.
  for (const std::uint32_t machine : {1, 2}) job.pause(machine, 2 * lease);
  job[0].append(kNews);
  job.run_for(lease);
  for (const std::uint32_t machine : {0, 3}) job[machine].crash(false);
  job.restore(backup, kLease / 2);
  job.run_for(10 * lease);
  EXPECT_FALSE(job.is_confirmed(1) || job.is_confirmed(2));
  EXPECT_EQ(job[1].canvass.awaited(), (std::vector<std::uint32_t>{0, 3}));
  EXPECT_EQ(job.world.violation(), "");
}

TEST(AStoreThatForgets, IsNotBelievedByOneWhoRejoins) {
  Launchers job(1, 3);
  job[2].crash(true);
  job[0].append(Launchers::death_of(2));
  job.run_for(kLease);
  job.restore(job.store.size() - 1, kLease);
  for (const std::uint32_t machine : {0, 1}) job[machine].lacks_store_until = job.world.now() + 10 * kLease;
  Launchers::Launcher& again = job.rejoin(2);
  again.append(kNews);
  job.run_for(15 * kLease);
  EXPECT_EQ(again.shown, job.store.size());
  EXPECT_EQ(job.forks, 0u);
  EXPECT_EQ(job.world.violation(), "");
}

// Machine 0 does not know where to ask the only one who remembers.
TEST(AStoreThatForgets, DoesNotMisleadOneWhoHasSleptThroughARejoin) {
  Launchers job(1, 3);
  job[2].crash(true);
  job[1].append(Launchers::death_of(2));
  job.run_for(2 * kLease);
  const std::size_t backup = job.store.size();
  job.pause(0, 10 * kLease);
  Launchers::Launcher& again = job.rejoin(2);
  again.append({.kind = EventKind::launcher, .subject = NodeId{2}, .endpoint = {1, 3}, .machine = 2});
  again.append({.kind = EventKind::join, .author = NodeId{2}, .incarnation = Incarnation{3}, .epoch = 1, .machine = 2});
  job.run_for(6 * kLease);
  job[1].crash(true);
  job.restore(backup, kLease);
  again.lacks_store_until = job.world.now() + 20 * kLease;
  job.run_for(15 * kLease);
  EXPECT_EQ(job[0].canvass.awaited(), std::vector<std::uint32_t>{2});
  job.run_for(10 * kLease);
  EXPECT_TRUE(job.is_confirmed(0));
  EXPECT_EQ(job[0].shown, backup + 2);
  EXPECT_EQ(job.world.violation(), "");
}

// Nothing can call a write back, so it takes the place of the event that was lost.
TEST(AStoreThatForgets, AndTakesAWriteThatWasUnderWayLetsNoAgentSeeIt) {
  Launchers job(1, 3);
  const std::size_t backup = job.store.size();
  job[0].write_time = 3 * kLease;
  job[0].append(kNews);
  job.run_for(kLease / 2);
  job.pause(2, 4 * kLease);
  job[1].append(kNews);
  job.run_for(kLease);
  job.restore(backup, kLease);
  job[1].lacks_store_until = job.world.now() + 10 * kLease;
  job.run_for(20 * kLease);
  EXPECT_GT(job.forks, 0u);
  EXPECT_EQ(job.world.violation(), "");
}

// The store has just what machine 0 knows, and all who know more are silent.
TEST(AStoreThatForgets, DoesNotMisleadAMinorityThatHasSlept) {
  for (const auto& [machines, pause] : {std::pair(3U, 3 * JobRules().lease), std::pair(2U, JobRules().expel)}) {
    Launchers job(1, machines);
    const std::size_t backup = job.store.size();
    job.pause(0, pause);
    job[1].append(kNews);
    job.run_for(kLease);
    for (std::uint32_t machine = 1; machine < machines; ++machine) job.pause(machine, pause + 50 * kLease);
    job.restore(backup, kLease);
    job.run_for(pause + 40 * kLease);
    EXPECT_FALSE(job.is_confirmed(0));
    job.run_for(20 * kLease);
    EXPECT_TRUE(job.is_confirmed(0));
    EXPECT_EQ(job.world.violation(), "");
  }
}

TEST(AStoreThatForgets, DoesNotMisleadAMajorityThatHasSleptLong) {
  for (const std::uint32_t machines : {5U, 12U}) {
    Launchers job(1, machines);
    const std::size_t backup = job.store.size();
    const Duration pause = JobRules().expel;
    for (std::uint32_t machine = 0; machine < machines - 2; ++machine) job.pause(machine, pause);
    job[machines - 1].append(kNews);
    job.run_for(kLease);
    for (const std::uint32_t machine : {machines - 2, machines - 1}) job.pause(machine, pause + 50 * kLease);
    job.restore(backup, kLease);
    job.run_for(pause + 40 * kLease);
    for (std::uint32_t machine = 0; machine < machines; ++machine) EXPECT_FALSE(job.is_confirmed(machine)) << machine;
    job.run_for(20 * kLease);
    EXPECT_TRUE(job.is_confirmed(0));
    EXPECT_EQ(job.world.violation(), "");
  }
}

TEST(AnAbsence, OfOneMachineIsMadeUpForByThoseThatHadTheStore) {
  Launchers job(1, 5);
  job.pause(0, JobRules().expel);
  for (const std::uint32_t machine : {3, 4}) job[machine].crash(false);
  job.run_for(JobRules().expel + 3 * kLease);
  EXPECT_TRUE(job.is_confirmed(0));
}

// Machine 0 finds no trace of the run. Each letter says whether another answers, has exited or is silent.
RunFate fate_after(Duration absence, std::string_view others) {
  Launchers job(1, 1 + others.size());
  for (std::uint32_t machine = 1; machine <= others.size(); ++machine)
    if (others[machine - 1] != 'a') job[machine].crash(others[machine - 1] == 'e');
  job[0].lacks_store_until = kForever;
  job[0].canvass.on_contact(absence);
  job[0].canvass.on_removal();
  job.run_for(20 * kLease);
  return job[0].canvass.fate();
}

TEST(AnEmptyStore, EndsNoJobThatCannotHaveEnded) {
  for (const char* others : {"", "a", "ae", "as"}) EXPECT_EQ(fate_after(kLease, others), RunFate::goes_on) << others;
  for (const char* others : {"e", "s", "ee"}) EXPECT_EQ(fate_after(kLease, others), RunFate::unknown) << others;
}

TEST(AnEmptyStore, RevivesNoJobThatMayHaveEnded) {
  const Duration absence = JobRules().expel;
  for (const char* others : {"", "a", "aa"}) EXPECT_EQ(fate_after(absence, others), RunFate::goes_on) << others;
  for (const char* others : {"s", "ae", "as", "es"}) EXPECT_EQ(fate_after(absence, others), RunFate::unknown) << others;
  for (const char* others : {"e", "ee", "aee"}) EXPECT_EQ(fate_after(absence, others), RunFate::ended) << others;
}

TEST(AnAbsence, BesideAPowerCutOfOneOfTwoMachinesCostsALease) {
  Launchers job(1, 2);
  job[0].crash(false);
  job[1].lacks_store_until = job.world.now() + 2 * kLease;
  job.run_for(2 * kLease + 7 * kLease / 4);
  EXPECT_TRUE(job.is_confirmed(1));
}

TEST(AnAbsence, ThatKeepsComingBackDoesNotWaitAnewForTheDead) {
  Launchers job(1, 2);
  job[0].crash(false);
  job[1].append(kNews);
  const std::size_t before = job.store.size();
  for (int turn = 0; turn < 8; ++turn, job.run_for(3 * kLease / 4)) job[1].canvass.on_contact(kForever);
  EXPECT_GT(job.store.size(), before);
}

// As when each write to a slow folder counts as one.
TEST(AnAbsence, CostsLessThanALeaseIfTheDeadWereSilentTheLastTimeToo) {
  Launchers job(1, 3);
  job[0].crash(false);
  for (const bool is_first : {true, false, false}) {
    job[1].canvass.on_contact(kForever);
    job.run_for(3 * kLease / 4);
    EXPECT_NE(job[1].canvass.may_act(), is_first);
    job.run_for(kLease);
  }
}

TEST(AnAbsence, TakesNobodyForSilentWhomAMachineHasMissedWhileItWasCutOff) {
  Launchers job(1, 3);
  job[1].lacks_peers_until = job.world.now() + 2 * kLease;
  job[1].canvass.on_contact(kForever);
  job.run_for(2 * kLease);
  job.pause(0, 2 * kLease);
  job[1].canvass.on_contact(kForever);
  job.run_for(3 * kLease / 4);
  EXPECT_FALSE(job[1].canvass.may_act());
}

// The others read the log from a keeper, which shows them nothing while it waits for them.
TEST(AnAbsence, OfAKeeperIsNotProlongedByDeputiesThatKnowLess) {
  constexpr std::uint32_t kMachines = 12, kKeeper = 5;
  Launchers job(1, kMachines);
  for (std::uint32_t machine = 0; machine < kMachines; ++machine)
    if (machine != kKeeper) job[machine].lacks_store_until = job.world.now() + 10 * kLease;
  job[kKeeper].append(kNews);
  job.run_for(kLease);
  job[kKeeper].canvass.on_contact(kForever);
  job.run_for(3 * kLease / 4);
  EXPECT_TRUE(job[kKeeper].canvass.may_act());
}

TEST(AnAbsence, DoesNotHoldUpTheStartOfAJob) {
  Canvass canvass({.node_of = {0, 1}, .endpoint = {1, 1}, .lease = 1h});
  canvass.on_contact(kForever);
  canvass.poll(Instant{});
  EXPECT_TRUE(canvass.may_act());
}

TEST(AMachine, HasOneLauncherWhateverOrderTwoRejoinsLandIn) {
  const auto claim = [](std::uint32_t term) {
    return Event{.kind = EventKind::claim, .subject = NodeId{0}, .epoch = term, .status = 2};
  };
  const auto join = [](std::uint32_t node, std::uint32_t term) {
    return Event{.author = NodeId{node}, .incarnation = Incarnation{raw(first_incarnation_of(term)) | 1}};
  };
  const std::array events{claim(0), claim(0), join(0, 1), join(1, 1), claim(1), join(0, 2), join(1, 2)};
  std::array order{0, 1, 2, 3, 4, 5, 6};
  do {
    View view(std::array{0u, 1u});
    for (const std::uint32_t node : {0, 1}) view.apply(Launchers::death_of(node));
    std::uint32_t first_claims = 0;
    for (const int next : order) {
      const Event& event = events[next];
      if (event.kind == EventKind::join && view.is_live(event.author)) continue;  // An agent waits then.
      if (event.kind == EventKind::join && term_of(event.incarnation) > view.node(event.author).term) continue;
      first_claims += view.apply(event) && next < 2;
      for (const NodeId node : {NodeId{0}, NodeId{1}})
        ASSERT_TRUE(!view.is_live(node) || term_of(view.node(node).incarnation) == view.node(NodeId{0}).term);
    }
    ASSERT_EQ(first_claims, 1u);
  } while (std::ranges::next_permutation(order).found);
}

class ALargeJob : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(WithADeadMachine, ALargeJob, testing::Bool());

TEST_P(ALargeJob, SendsNoNoteWhileHealthyAndAFewForEachMachineAfterAnElection) {
  constexpr std::uint32_t kMachines = 256;
  Launchers job(1, kMachines);
  job[7].append(kNews);
  job.run_for(2 * kLease);
  EXPECT_EQ(job.notes, 0u);
  if (GetParam()) job[0].crash(false);
  job.restore(job.store.size(), kLease);
  job.run_for(GetParam() ? 3 * kLease : 2 * kLease);
  for (std::uint32_t machine = 1; machine < kMachines; ++machine) ASSERT_TRUE(job.is_confirmed(machine)) << machine;
  RecordProperty("notes", int(job.notes));
  EXPECT_LT(job.notes, 40 * kMachines);
}

}  // namespace
}  // namespace ferry::sim
