#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>

#include "net/secret.h"
#include "store/etcd_cluster.h"
#include "store/etcd_place.h"
#include "store/recorder.h"

namespace ferry::test {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

class EtcdMeeting : public testing::Test {
 protected:
  static MeetingTerms machine(std::uint32_t number, std::uint32_t machines = 2) {
    return {"job", number, machines, "--nodes 2", Secret("open sesame", "job").derive("proof"), 1min};
  }
  Admission meet(const MeetingTerms& terms) const { return ferry::meet(etcd.access(), terms); }
  std::future<Admission> arrive(const MeetingTerms& terms) const {
    return std::async(std::launch::async, &EtcdMeeting::meet, this, terms);
  }

  void expect_refusal(const std::vector<MeetingTerms>& meetings, const std::string& message) {
    std::vector<std::future<Admission>> attempts;
    for (const MeetingTerms& meeting : meetings) attempts.push_back(arrive(meeting));
    for (auto& attempt : attempts)
      EXPECT_THAT([result = attempt.share()] { result.get(); }, ThrowsMessage<std::runtime_error>(HasSubstr(message)));
    EXPECT_TRUE(etcd.keys().empty());
  }

  EtcdCluster etcd{1};
};

TEST_F(EtcdMeeting, MachinesShareARunAndKeepTheSecretOut) {
  std::vector<std::future<Admission>> others;
  for (std::uint32_t i = 1; i < 16; ++i) others.push_back(arrive(machine(i, 16)));
  const EtcdRun run = meet(machine(0, 16)).run;
  for (auto& other : others) EXPECT_EQ(other.get().run.prefix, run.prefix);
  EXPECT_EQ(find_running_job(etcd.access(), machine(3, 16)).run.prefix, run.prefix);
  for (const auto& entry : etcd.keys()) EXPECT_THAT(entry.key + entry.value, Not(HasSubstr("sesame")));

  ASSERT_TRUE(remove_run(etcd.access(), run, 1min));
  EXPECT_TRUE(etcd.keys().empty());
  EXPECT_THAT([&] { find_running_job(etcd.access(), machine(3, 16)); },
              ThrowsMessage<std::runtime_error>(HasSubstr("nothing to rejoin")));
}

TEST_F(EtcdMeeting, LeftoversOfACrashedJobAreNotBelieved) {
  const auto log_of = [&](const EtcdRun& run) {
    return [=, this](EventLog::Listener listener) { return make_etcd_log({etcd.access(), run}, listener); };
  };
  auto second = arrive(machine(1));
  const EtcdRun crashed = meet(machine(0)).run;
  second.get();
  Recorder old(log_of(crashed));
  old->append(numbered(0, 0));
  old.await_size(1);

  second = arrive(machine(1));
  ASSERT_EQ(second.wait_for(500ms), std::future_status::timeout);
  const EtcdRun fresh = meet(machine(0)).run;
  EXPECT_EQ(second.get().run.prefix, fresh.prefix);
  EXPECT_EQ(Recorder(log_of(fresh)).confirm(), 0u);
  EXPECT_EQ(old.confirm(), 1u);  // Had it not crashed after all, it would be none the worse.
}

TEST_F(EtcdMeeting, ALauncherKilledWhileItWaitsDoesNotHoldUpTheNextJob) {
  const std::int64_t lease = EtcdClient(etcd.access(), 0).grant_lease(1h);
  const nlohmann::json abandoned = MeetingPlace::Call{fmt::format("{:016x}", lease), "another"};
  EtcdClient(etcd.access(), 0).put("/ferry/job/run", abandoned.dump(), lease);
  auto second = arrive(machine(1));
  await("its answer to the abandoned run", [&] { return etcd.keys().size() == 2; });
  const EtcdRun fresh = meet(machine(0)).run;
  EXPECT_EQ(second.get().run.prefix, fresh.prefix);
}

TEST_F(EtcdMeeting, ALauncherThatGaveUpCanComeAgain) {
  auto first = arrive(machine(0, 3));
  MeetingTerms impatient = machine(1, 3);
  impatient.limit = 1s;
  EXPECT_THROW(meet(impatient), std::runtime_error);
  auto second = arrive(machine(1, 3));
  const EtcdRun run = meet(machine(2, 3)).run;
  EXPECT_EQ(first.get().run.prefix, run.prefix);
  EXPECT_EQ(second.get().run.prefix, run.prefix);
}

TEST_F(EtcdMeeting, AMeetingThatFailsLeavesTheRunningJobToBeRejoined) {
  auto second = arrive(machine(1));
  const EtcdRun running = meet(machine(0)).run;
  second.get();
  MeetingTerms mistaken = machine(0);
  mistaken.limit = 300ms;
  EXPECT_THROW(meet(mistaken), std::runtime_error);
  EXPECT_EQ(find_running_job(etcd.access(), machine(0)).run.prefix, running.prefix);
}

// The proof is in etcd for all to copy, so here it is right, and only the key is not.
TEST_F(EtcdMeeting, ADecisionWithoutTheSecretIsNotObeyed) {
  MeetingTerms stranger = machine(0), victim = machine(1);
  stranger.signing_key = "a guess";
  victim.signing_key = "the key";
  auto first = arrive(stranger);
  EXPECT_THAT([&] { meet(victim); }, ThrowsMessage<std::runtime_error>(HasSubstr("without the job's secret")));
  first.get();
  EXPECT_THROW(find_running_job(etcd.access(), victim), std::runtime_error);
}

TEST_F(EtcdMeeting, EverybodyHearsOfADisagreement) {
  MeetingTerms odd = machine(1);
  odd.shape = "--nodes 3";
  expect_refusal({machine(0), odd}, "machine 0 has --machines 2 --nodes 2, but machine 1 has --machines 2 --nodes 3");
}

TEST_F(EtcdMeeting, EverybodyHearsOfAWrongSecret) {
  MeetingTerms odd = machine(1);
  odd.proof = Secret("open barley", "job").derive("proof");
  expect_refusal({machine(0), odd}, "different secret files");
}

TEST_F(EtcdMeeting, EverybodyHearsOfANumberGivenTwice) {
  expect_refusal({machine(0, 3), machine(1, 3), machine(1, 3)}, "both given --machine 1");
}

TEST_F(EtcdMeeting, EverybodyHearsWhoNeverCame) {
  MeetingTerms first = machine(0, 4), second = machine(1, 4);
  first.limit = 3s;
  expect_refusal({first, second}, "machines 2, 3 of job job did not turn up");
  second.limit = 100ms;
  expect_refusal({second}, "machine 0 of job job did not turn up");
}

}  // namespace
}  // namespace ferry::test
