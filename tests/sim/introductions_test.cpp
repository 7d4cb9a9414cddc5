// Launchers that have come since the job began, and machines that have slept through that
// (core/canvass/introductions.h).
#include <gtest/gtest.h>

#include <map>
#include <numeric>

#include "sim/launchers.h"

namespace ferry::sim {
namespace {

// A job whose machines are replaced. Each change is made by a launcher that is awake, and is over when its call
// returns.
class Turnover : public Launchers {
 public:
  Turnover(std::uint64_t seed, std::uint32_t machines) : Launchers(seed, machines), ports(machines), made(machines) {
    std::iota(ports.begin(), ports.end(), 0);
  }

  void land(std::uint32_t machine, const Event& event) {
    Launcher& launcher = (*this)[ports[machine]];
    const std::size_t before = store.size();
    launcher.append(event);
    for (int turn = 0; turn < 16 && launcher.shown <= before; ++turn) run_for(kLease / 2);
    world.require(launcher.shown > before, "machine {} cannot append", machine);
  }
  void expel(std::uint32_t machine, std::uint32_t by) {
    land(by, {.kind = EventKind::expel,
              .author = NodeId{by},
              .incarnation = node(by).incarnation,
              .subject = NodeId{machine},
              .subject_incarnation = node(machine).incarnation,
              .epoch = node(by).neighbours_expelled,
              .status = kLastResort});
    world.require(node(machine).state == NodeState::failed, "machine {} was not expelled", machine);
  }
  void report_exit(std::uint32_t machine) {
    land(machine, {.kind = EventKind::agent_exited,
                   .subject = NodeId{machine},
                   .subject_incarnation = node(machine).incarnation});
  }
  void start_launcher(std::uint32_t machine) {
    rejoin(machine);
    ports[machine] = made++;
    land(
        machine,
        {.kind = EventKind::launcher, .subject = NodeId{machine}, .endpoint = {1, ports[machine]}, .machine = machine});
  }
  void start_agent(std::uint32_t machine) {
    const std::uint32_t joins = node(machine).joins;
    land(machine,
         {.author = NodeId{machine}, .incarnation = Incarnation{joins + 1}, .epoch = joins, .machine = machine});
    world.require(node(machine).state == NodeState::live, "machine {} has not joined", machine);
  }
  void replace(std::uint32_t machine) {
    start_launcher(machine);
    start_agent(machine);
  }

  std::vector<std::uint32_t> ports;  // Of each machine's last launcher.
  std::uint32_t made;                // Launchers.

 private:
  NodeInfo node(std::uint32_t machine) const {
    std::vector<std::uint32_t> node_of(ports.size());
    std::iota(node_of.begin(), node_of.end(), 0);
    View view(node_of);
    for (const Event& event : store) view.apply(event);
    return view.node(NodeId{machine});
  }
};

// Launchers fall asleep, are cut off or crash, and machines are replaced, until the store goes back. Then one witness
// runs on without the store, any other may crash, and the sleepers wake.
class RandomTurnover {
 public:
  RandomTurnover(std::uint64_t seed, std::uint32_t machines)
      : job_(seed, machines), machines_(machines), is_up_(machines, true), witness_(random_.below(machines)) {}

  Launchers& run() {
    for (std::uint32_t turns = random_.between(1, 3 * machines_); turns > 0; --turns) strike(random_.below(machines_));
    if (random_.one_in(4)) job_.report_exit(witness_);
    job_.land(witness_, {.kind = EventKind::present});
    const std::size_t whole = job_.store.size();
    job_.restore(random_.between(2 * machines_, whole), kLease / 2 + random_.up_to(kLease));
    job_[job_.ports[witness_]].lacks_store_until = job_.world.now() + random_.up_to(12 * kLease);
    for (std::uint32_t machine = 0; machine < machines_; ++machine)
      if (machine != witness_ && is_up_[machine] && !random_.one_in(3)) take_down(machine);
    for (const std::uint32_t port : sleepers_) wake(job_[port], random_.any_scale_up_to(8 * kLease));
    job_.run_for(20 * kLease);
    job_.world.require(job_.forks == 0, "the log has forked");
    job_.world.require(has_crashed_ || job_.store.size() >= whole, "the log has not been put back");
    return job_;
  }

 private:
  void strike(std::uint32_t machine) {
    if (machine == witness_) {  // As with --restart-agents.
      job_.report_exit(machine);
      const std::uint32_t other = random_.below(machines_);
      if (other != witness_ && is_up_[other]) take_down(other);
      return job_.start_agent(machine);
    }
    if (is_up_[machine]) take_down(machine);
    if (random_.one_in(3)) return;
    job_.expel(machine, witness_);
    job_.replace(machine);
    is_up_[machine] = true;
    witness_ = machine;
  }

  void take_down(std::uint32_t machine) {
    Launchers::Launcher& launcher = job_[job_.ports[machine]];
    is_up_[machine] = false;
    if (may_crash_ && random_.one_in(2)) {
      has_crashed_ = true;
      return launcher.crash(!random_.one_in(4));
    }
    sleepers_.push_back(job_.ports[machine]);
    if (random_.one_in(2)) return launcher.pause_until(job_.world.now() + 1h);
    launcher.lacks_peers_until = launcher.lacks_store_until = kForever;
  }

  // A cut ends for the store and for the other machines at the same moment.
  void wake(Launchers::Launcher& launcher, Duration delay) {
    job_.world.after(delay, [&launcher, at = job_.world.now() + delay] {
      launcher.lacks_peers_until = launcher.lacks_store_until = {};
      launcher.resume();
      launcher.pause_until(at);
      launcher.append({.kind = EventKind::present});
    });
  }

  Turnover job_;
  Random& random_ = job_.world.random;
  const std::uint32_t machines_;
  std::vector<bool> is_up_;
  std::uint32_t witness_;
  std::vector<std::uint32_t> sleepers_;  // Their ports.
  const bool may_crash_ = !random_.one_in(4);
  bool has_crashed_ = false;
};

TEST(ANewcomer, IsHeardByAllWhoHaveSleptWhenTheStoreGoesBack) {
  constexpr std::array<std::uint32_t, 7> kSizes{2, 3, 2, 3, 4, 5, 10};
  const char* seeds = std::getenv("SIM_CANVASS_SEEDS");
  const std::uint64_t last = seeds ? std::stoull(seeds) : 300;
  std::size_t put_backs = 0;
  for (std::uint64_t seed = 1; seed <= last; ++seed) {
    RandomTurnover faults(seed, kSizes[seed % kSizes.size()]);
    const Launchers& job = faults.run();
    ASSERT_EQ(job.world.violation(), "") << "seed " << seed;
    put_backs += job.put_backs;
  }
  EXPECT_GT(put_backs, last / 4);
}

TEST(ANewcomer, CallsTheExpelledOnlyWhileItIsWithoutTheStore) {
  Turnover job(1, 3);
  job[2].crash(false);
  job.expel(2, 0);
  job.replace(2);
  job.restore(job.store.size(), 4 * kLease);
  job.run_for(8 * kLease);
  const std::size_t before = job.notes;
  job.run_for(100 * kLease);
  EXPECT_EQ(job.notes, before);
  EXPECT_EQ(job.world.violation(), "");
}

TEST(ANewcomer, CallsNeitherThoseWhoHaveNoddedNorThoseWhoLeftWithoutAgents) {
  Turnover job(1, 3);
  for (int turn = 0; turn < 20; ++turn) {
    job.report_exit(2);
    job[job.ports[2]].crash(false);
    job.replace(2);
  }
  using Kind = Canvass::Note::Kind;
  std::map<Kind, std::size_t> sent;
  job.on_note = [&](const Canvass::Note& note) {
    ++sent[note.kind];
    EXPECT_EQ(std::ranges::count(job.ports, note.to.port), 1);
  };
  const std::size_t before = job.notes;
  job.restore(job.store.size(), 100 * kLease);
  job.run_for(90 * kLease);
  EXPECT_EQ(sent[Kind::introduction], 2u);
  EXPECT_EQ(sent[Kind::nod], 2u);
  EXPECT_LE(sent[Kind::question], 90u * 4 * 3 * 2);  // In an outage, each asks the others four times in a lease.
  EXPECT_LE(sent[Kind::answer], sent[Kind::question]);
  EXPECT_EQ(job.notes - before, 4 + sent[Kind::question] + sent[Kind::answer]);
  EXPECT_EQ(job.world.violation(), "");
}

TEST(Listening, BesideAKilledOneOfTwoMachinesTakesAQuarterOfALease) {
  Launchers job(1, 2);
  job[0].crash(true);
  job[1].canvass.on_contact(kForever);
  job[1].wake_at(job.world.now());
  job.run_for(kLease / 4 - kLease / 64);
  EXPECT_FALSE(job[1].canvass.may_act());
  job.run_for(kLease / 32);
  EXPECT_TRUE(job[1].canvass.may_act());
}

}  // namespace
}  // namespace ferry::sim
