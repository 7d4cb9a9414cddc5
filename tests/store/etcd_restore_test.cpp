// What tells an etcd that has gone back from one that has not, and how its log is put back beside other writers.
#include <csignal>

#include "store/etcd_cluster.h"
#include "store/etcd_history.h"
#include "store/etcd_lives.h"
#include "store/etcd_place.h"
#include "store/recorder.h"

namespace ferry::test {
namespace {

using Finding = EtcdHistory::Finding;

TEST(TheLivesOfEtcd, ReachBackOnlyWhileMostMembersHaveKeptRunning) {
  EtcdCluster etcd(3, EtcdCluster::Security::certificates_and_password);
  EtcdClient client(etcd.access(), 2);
  EtcdLives lives(client, 3, "/ferry/");
  const auto await_proof = [&](const std::function<Instant()>& from) {
    const Instant until = Clock::now();
    await("a proof", [&] {
      try {
        client.get("/ferry/");  // It logs in.
      } catch (const EtcdError&) {
        return false;
      }
      lives.tend(kNever);
      return lives.have_most_run(from(), until, {""});
    });
  };
  // Each pair in turn is the only majority, so all three are known afterwards.
  for (const int paused : {2, 0}) {
    etcd.signal(paused, SIGSTOP);
    await_proof(Clock::now);
    etcd.signal(paused, SIGCONT);
  }
  const Instant start = Clock::now();
  etcd.kill(0);
  await_proof([=] { return start; });
  etcd.kill(1);
  etcd.start(1);
  await_proof(Clock::now);
  EXPECT_FALSE(lives.have_most_run(start, start, {""}));
}

TEST(TheLivesOfEtcd, ProveNothingWhileAMemberHasAWriteThatIsUnknownHere) {
  const EtcdCluster etcd(1);
  EtcdClient client(etcd.access(), 0);
  etcd.control("put /ferry/head second");
  EtcdLives lives(client, 1, "/ferry/head");
  const Instant until = Clock::now();
  await("a proof", [&] {
    lives.tend(until);
    client.wait(10ms);
    return lives.have_most_run(Clock::now(), until, {"first", "second"});
  });
  EXPECT_FALSE(lives.have_most_run(Clock::now(), until, {"first"}));
}

class TwoHistories : public testing::Test {
 protected:
  static Finding catch_up(EtcdHistory& history) {
    EtcdClient::Listing news;
    const Finding finding = insist([&] { return history.compare(news); });
    if (finding == Finding::intact) history.extend(news.entries, news.revision);
    return finding;
  }

  // Returns the key.
  std::string append(EtcdHistory& history, const Event& event) {
    catch_up(history);
    std::string key = run.log() + random_name();
    const std::string batch = history.seal(key, {reinterpret_cast<const char*>(&event), sizeof event});
    EXPECT_TRUE(insist([&] { return client.create(key, batch, run.lease, history.last_key(), run.head()); }));
    catch_up(history);
    return key;
  }

  template <class Request>
  static std::invoke_result_t<Request> insist(Request request) {
    for (int tries = 1;; ++tries) try {
        return request();
      } catch (const EtcdError&) {
        if (tries == 10) throw;
      }
  }

  EtcdCluster etcd{1};
  const EtcdRun run = meet(etcd.access(), {.job = "job", .limit = 1min}).run;
  EtcdClient client{etcd.access(), 0};
  EtcdHistory ours{client, run}, theirs{client, run};
};

TEST_F(TwoHistories, ShowThatABatchWasDeletedBeforeItCouldBeRead) {
  append(ours, numbered(0, 0));
  const std::string unread = append(theirs, numbered(1, 0));
  EtcdClient::Listing news;
  insist([&] { return ours.compare(news); });
  EXPECT_TRUE(ours.was_undisturbed());
  insist([&] { client.erase(unread); });
  EXPECT_EQ(catch_up(ours), Finding::intact);
  EXPECT_FALSE(ours.was_undisturbed());
}

TEST_F(TwoHistories, DoNotForkAtAHarmlessWriteBetweenAComparisonAndThePuttingBack) {
  const std::array lost{append(ours, numbered(0, 0)), append(ours, numbered(0, 1))};
  for (const std::string& key : lost) insist([&] { client.erase(key); });
  ASSERT_EQ(catch_up(ours), Finding::lacking);
  append(theirs, {.kind = EventKind::claim});
  Finding finding = Finding::lacking;
  for (int step = 0; step < 10 && finding == Finding::lacking; ++step) {
    insist([&] { ours.put_back(); });
    finding = catch_up(ours);
  }
  EXPECT_EQ(finding, Finding::intact);
}

}  // namespace
}  // namespace ferry::test
