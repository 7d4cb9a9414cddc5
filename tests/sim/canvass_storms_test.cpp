// Launchers of a large job that are all in doubt at once, and late (rules 6 and 7 in core/canvass/canvass.h).
#include <gtest/gtest.h>

#include <bit>
#include <ranges>
#include <set>

#include "sim/launchers.h"

namespace ferry::sim {
namespace {

using Kind = Canvass::Note::Kind;

const Event kNews{.kind = EventKind::present};

class AnOutage : public testing::TestWithParam<std::uint32_t> {
 protected:
  void strike() { job_.restore(job_.store.size(), kLease); }
  void run_until_all_act(Duration longest) {
    const Time until = job_.world.now() + longest;
    const auto all_act = [this] {
      return std::ranges::all_of(std::views::iota(0U, machines_), [this](std::uint32_t machine) {
        return job_[machine].is_halted() || (job_.is_confirmed(machine) && job_[machine].canvass.may_act());
      });
    };
    for (job_.run_for(2 * kLease); !all_act() && job_.world.now() < until;) job_.run_for(kLease / 4);
    EXPECT_TRUE(all_act());
    job_.run_for(8 * kLease);
    EXPECT_EQ(job_.world.violation(), "");
    RecordProperty("notes_for_each_machine", int(notes_for_each()));
  }
  std::size_t notes_for_each() const { return job_.notes / machines_; }

  const std::uint32_t machines_ = GetParam();
  Launchers job_{1, machines_};
};
INSTANTIATE_TEST_SUITE_P(OfMachines, AnOutage, testing::Values(64, 256));

TEST_P(AnOutage, CostsSixNotesAMachineIfTheStoreProvesThatItHasLostNothing) {
  job_.proof_time = 4 * kLease;
  job_.note_time = kLease / 120;
  strike();
  run_until_all_act(6 * kLease);
  EXPECT_LE(notes_for_each(), 6U);
}

// Each doubling of the job allows for one more try, with three deputies.
TEST_P(AnOutage, CostsAFewNotesForEachTryIfTheDeputiesAreLate) {
  job_.note_time = kLease / 120;
  strike();
  run_until_all_act(machines_ / 8 * kLease);
  EXPECT_LT(notes_for_each(), 20U * std::bit_width(machines_ / 16));
}

TEST_P(AnOutage, IsNotProlongedByAProofThatNeverComes) {
  job_.proof_time = 1000000 * kLease;
  strike();
  run_until_all_act(9 * kLease);
  EXPECT_LT(notes_for_each(), 40U);
}

TEST_P(AnOutage, FindsOtherDeputiesIfTheFirstAreDead) {
  std::set<std::uint32_t> deputies;
  job_.on_note = [&](const Canvass::Note& note) {
    if (note.kind == Kind::request) deputies.insert(note.to.port);
  };
  strike();
  run_until_all_act(3 * kLease);
  ASSERT_EQ(deputies.size(), 3U);
  for (const std::uint32_t machine : deputies) job_[machine].crash(false);
  job_.notes = 0;
  strike();
  run_until_all_act(6 * kLease);
  EXPECT_LT(notes_for_each(), 40U);
}

// No deputy can vouch for so few. After so short an absence each launcher needs nobody's word, once it has asked.
TEST_P(AnOutage, EndsBesideASilentHalfAfterAFewQuestionsToEach) {
  for (std::uint32_t machine = 0; machine < machines_ / 2; ++machine) job_[machine].crash(false);
  strike();
  run_until_all_act((8 + machines_ / 32) * kLease);
  EXPECT_LT(notes_for_each(), 2 * machines_);
}

// All see the loss, and so tell all.
TEST_P(AnOutage, WithALossCostsAFewNotesForEachPairOnSlowLinks) {
  job_[1].append(kNews);
  job_.run_for(kLease);
  job_.note_time = kLease / 120;
  job_.restore(job_.store.size() - 1, kLease);
  run_until_all_act(machines_ / 4 * kLease);
  EXPECT_GT(job_.put_backs, 0U);
  EXPECT_LT(notes_for_each(), 6 * machines_);
}

constexpr std::uint32_t kMachines = 24;

TEST(AStoreThatKeepsHangingUp, IsUsedInBetweenThoughOneOfTheFewIsDead) {
  Launchers job(1, kMachines);
  job[kMachines / 2].crash(false);
  for (int turn = 0; turn < 12; ++turn) {
    job[0].canvass.on_break(Duration{});
    job[0].canvass.on_proof();
    job.run_for(kLease / 2);
    EXPECT_TRUE(turn < 4 || job[0].canvass.may_act()) << turn;
  }
}

TEST(ALauncherThatLags, IsNotHeldUpByTheDoubtsOfThoseWhoHaveReadMore) {
  Launchers job(1, kMachines);
  job[0].lacks_store_until = kForever;
  for (std::uint32_t machine = 1; machine < kMachines; ++machine) {
    job[1].append(kNews);
    job[machine].canvass.on_contact(kForever);
    job.run_for(kLease / 2);
    ASSERT_TRUE(job[0].canvass.may_act()) << machine;
  }
}

TEST(ALauncherThatLags, IsHeldUpByOneWhoHasSeenALoss) {
  Launchers job(1, kMachines);
  job[0].lacks_store_until = kForever;
  job[1].append(kNews);
  job.run_for(kLease);
  job.restore(job.store.size() - 1, Duration{});
  job.run_for(kLease);
  EXPECT_FALSE(job[0].canvass.may_act());
}

void expect_all_to_wait_for_it(Launchers& job) {
  job.run_for(25 * kLease);
  EXPECT_EQ(job.world.violation(), "");
  EXPECT_FALSE(job.is_confirmed(0));
  job.run_for(20 * kLease);
  for (std::uint32_t machine = 0; machine < kMachines; ++machine) EXPECT_TRUE(job.is_confirmed(machine)) << machine;
  EXPECT_EQ(job.world.violation(), "");
}

// The deputies have no doubt of their own, since they still lack the store.
TEST(ADeputy, GivesNoVerdictBeforeItHasReadWhatWasNamed) {
  Launchers job(1, kMachines);
  const Time back_at = job.world.now() + 30 * kLease;
  job[0].lacks_store_until = job.world.now() + 3 * kLease / 4;
  for (std::uint32_t machine = 2; machine < kMachines; ++machine) job[machine].lacks_store_until = back_at;
  job[1].append(kNews);
  job.run_for(3 * kLease / 4);
  job[1].lacks_store_until = back_at;
  job.store.pop_back();
  expect_all_to_wait_for_it(job);
}

TEST(AProof, DoesNotLiftADoubtThatHasAnotherCause) {
  Launchers job(1, kMachines);
  for (std::uint32_t machine = 0; machine < kMachines; ++machine)
    if (machine != 1) job[machine].lacks_store_until = job.world.now() + 3 * kLease / 4;
  job[1].append(kNews);
  job.run_for(5 * kLease / 8);
  job[1].lacks_store_until = job.world.now() + 30 * kLease;
  job.restore(job.store.size() - 1, kLease / 2);
  job.run_for(2 * kLease);
  job[0].canvass.on_break(kLease);
  job[0].canvass.on_proof();
  expect_all_to_wait_for_it(job);
}

// As when etcd's members are restored with their memory.
TEST(AProof, ThatErrsDoesNotMisleadASleeperWhileMostKnowMore) {
  Launchers job(1, kMachines);
  job[0].lacks_store_until = job.world.now() + 2 * kLease;
  job[1].append(kNews);
  job.run_for(kLease);
  for (std::uint32_t machine = 1; machine < kMachines; ++machine)
    job[machine].lacks_store_until = job.world.now() + 30 * kLease;
  job.store.pop_back();
  job.proof_time = kLease / 8;
  expect_all_to_wait_for_it(job);
}

}  // namespace
}  // namespace ferry::sim
