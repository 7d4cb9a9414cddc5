#include <fmt/format.h>
#include <poll.h>
#include <signal.h>
#include <sys/socket.h>

#include <atomic>
#include <deque>
#include <thread>

#include "net/socket.h"
#include "store/etcd_cluster.h"
#include "store/etcd_place.h"
#include "store/recorder.h"
#include "store/relay.h"

namespace ferry::test {
namespace {

class EtcdLog : public testing::Test {
 protected:
  LogFactory log_on(std::size_t member) { return log_through(etcd.access(), member); }
  LogFactory log_through(const EtcdAccess& access, std::size_t member) {
    return [=, this](EventLog::Listener listener) {
      return make_etcd_log({access, run, member, 10ms, [this] { ++removals; }}, std::move(listener));
    };
  }

  // Every client writes, and each must then see all of it, once and in one order.
  void write_and_check(
      std::uint32_t count, const std::function<void()>& halfway = [] {}) {
    for (const std::uint32_t end = written + count; written < end; ++written) {
      if (written == end - count / 2) halfway();
      for (std::uint32_t i = 0; i < clients.size(); ++i) clients[i]->append(numbered(i, written));
      std::this_thread::sleep_for(1ms);
    }
    const std::size_t total = written * clients.size();
    clients[0].await_size(total);
    for (Recorder& client : clients) {
      ASSERT_EQ(client.confirm(), total);
      ASSERT_EQ(client.events(), clients[0].events());
    }
    for (const auto& [writer, progress] : progress_in(clients[0].events())) ASSERT_EQ(progress, written);
  }

  void SetUp() override {
    for (std::size_t member = 0; member < 3; ++member)
      clients.emplace_back(std::bind_front(&EtcdLog::launcher, this, member));
  }
  // One of three that each learn at once how much the others know.
  std::unique_ptr<EventLog> launcher(std::size_t member, EventLog::Listener listener) {
    listener.on_events = [=, this, pass_on = listener.on_events](std::span<const Event> events) {
      known[member] += events.size();
      pass_on(events);
    };
    EtcdLogOptions options{etcd.access(), run, member, 10ms, [this] { ++removals; }};
    options.trust.may_act = [=, this](bool) {
      return std::ranges::all_of(known, [&](const auto& other) { return other <= known[member]; });
    };
    return make_etcd_log(options, listener);
  }

  void restore_all() {
    for (int member = 0; member < 3; ++member) etcd.kill(member);
    for (int member = 0; member < 3; ++member) etcd.restore(member);
    for (int member = 0; member < 3; ++member) etcd.start(member);
  }

  EtcdCluster etcd;
  const EtcdRun run = meet(etcd.access(), {.job = "job", .limit = 1min}).run;
  std::atomic<int> removals = 0;
  std::array<std::atomic<std::size_t>, 3> known{};
  std::deque<Recorder> clients;
  std::uint32_t written = 0;
};

TEST_F(EtcdLog, SurvivesTheDeathOfEachMember) {
  for (int member = 0; member < 3; ++member) {
    write_and_check(100, [&] { etcd.kill(member); });
    etcd.start(member);
  }
}

TEST_F(EtcdLog, SurvivesTheSilenceOfEachMember) {
  for (int member = 0; member < 3; ++member) {
    write_and_check(100, [&] { etcd.signal(member, SIGSTOP); });
    etcd.signal(member, SIGCONT);
  }
  write_and_check(100);
}

TEST_F(EtcdLog, AClientThatOnlyListensLeavesASilentMember) {
  write_and_check(2);
  etcd.signal(0, SIGSTOP);
  clients[1]->append(numbered(1, 2));
  clients[0].await_size(7);
}

TEST_F(EtcdLog, ConfirmsNothingWithoutAQuorumAndLosesNothingInAnOutage) {
  write_and_check(10);
  etcd.kill(1);
  etcd.kill(2);
  const Instant cut = Clock::now();
  write_and_check(10, [&] {
    for (; Clock::now() < cut + 3s; std::this_thread::sleep_for(10ms)) clients[0]->confirm(Clock::now());
    EXPECT_FALSE(clients[0].has_confirmation_since(cut));
    etcd.kill(0);
    for (int member = 0; member < 3; ++member) etcd.start(member);
  });
  EXPECT_EQ(removals, 0);
}

// Otherwise only those machines that have something to append would seem to have lost it.
TEST(AFullEtcd, StillConfirmsToAClientWhoseEventsItRefuses) {
  setenv("ETCD_QUOTA_BACKEND_BYTES", "1000000", 1);
  EtcdCluster etcd(1);
  unsetenv("ETCD_QUOTA_BACKEND_BYTES");
  const EtcdRun run = meet(etcd.access(), {.job = "job", .limit = 1min}).run;
  Recorder client([&](EventLog::Listener listener) {
    return make_etcd_log({etcd.access(), run, 0, 10ms, [] {}}, std::move(listener));
  });
  await("etcd to be full", [&] {
    etcd.control("put ballast $(printf %0100000d 0) 2>&1 || true");
    return etcd.control("alarm list").find("NOSPACE") != std::string::npos;
  });
  client->append(numbered(0, 0));
  for (int question = 0; question < 3; ++question) EXPECT_EQ(client.confirm(), 0);

  const auto revision = nlohmann::json::parse(etcd.control("del ballast -w json"))["header"]["revision"];
  etcd.control("compact --physical " + revision.dump());
  etcd.control("defrag");
  await("the event", [&] { return etcd.control("alarm disarm"), client.size() == 1; });
}

// The last member of another cluster is what a member on the wrong side of a cut is: alive, leaderless and out of date.
TEST_F(EtcdLog, PassesOverAMemberThatIsCutOff) {
  EtcdCluster other;
  other.kill(1);
  other.kill(2);
  write_and_check(10);
  EtcdAccess access = etcd.access();
  access.urls[0] = other.access().urls[0];
  EXPECT_EQ(Recorder(log_through(access, 0)).confirm(), 30u);
}

TEST_F(EtcdLog, SurvivesCompaction) {
  write_and_check(20);
  etcd.compact();
  Recorder late(log_on(1));
  write_and_check(20, [&] { etcd.kill(0); });  // Its client resumes from a revision that may be gone.
  EXPECT_EQ(late.confirm(), 120u);
  EXPECT_EQ(late.events(), clients[0].events());
}

TEST_F(EtcdLog, RemovalLeavesNoKeyAndComesAfterTheLastEvent) {
  write_and_check(10);
  ASSERT_TRUE(remove_run(etcd.access(), run, 1min));
  await("everybody to notice", [&] { return removals == 3; });

  Recorder late(log_on(0));
  late->append(numbered(7, 0));
  await("the latecomer to notice", [&] { return removals == 4; });
  EXPECT_EQ(late.events(), clients[0].events());
  EXPECT_TRUE(etcd.keys().empty());

  etcd.compact();
  Recorder too_late(log_on(0));
  too_late->confirm(Clock::now());
  await("the last to notice", [&] { return removals == 5; });
  EXPECT_FALSE(too_late.has_confirmation_since({}));
}

TEST_F(EtcdLog, IsPutBackIntoAnEtcdWithOldDisks) {
  write_and_check(10);
  for (int member = 0; member < 3; ++member) etcd.back_up(member);
  write_and_check(20);
  write_and_check(10, [&] { restore_all(); });
  EXPECT_EQ(Recorder(log_on(0)).confirm(), 120u);
}

TEST_F(EtcdLog, IsPutBackIntoAnEmptyEtcdWithItsMeeting) {
  write_and_check(10);
  restore_all();
  write_and_check(10);
  EXPECT_EQ(find_running_job(etcd.access(), {.job = "job", .limit = 1min}).run.prefix, run.prefix);
  Recorder late(log_on(0));
  late.confirm();
  EXPECT_EQ(late.events(), clients[0].events());
  ASSERT_TRUE(remove_run(etcd.access(), run, 1min));
  await("everybody to notice", [&] { return removals == 4; });
  EXPECT_TRUE(etcd.keys().empty());
}

// A machine that loses power takes its member with it, and its clients must have another before their leases run out.
TEST(ALateRead, LeavesItsMemberForOneThatAnswers) {
  EtcdCluster etcd(1);
  const Fd hung = listen_tcp({kLoopback, 0});
  const std::string hung_url = fmt::format("http://127.0.0.1:{}", local_endpoint(hung.get()).port);
  EtcdAccess access = etcd.access();
  access.urls.insert(access.urls.begin(), {hung_url, hung_url});
  EtcdClient client(access, 0);
  EXPECT_THROW(client.get("key", 1ms), EtcdError);
  EXPECT_EQ(client.member(), 2);  // Had the request run out of time, it would be 1.
  EXPECT_NO_THROW(client.get("key", 1ms));
  EXPECT_EQ(client.member(), 2);
}

// When etcd is back, the only client with the whole log is in its longest wait for a member that hangs.
TEST(AnEtcdWithAnOldDisk, IsFoundInTimeThoughAnotherMemberHangs) {
  EtcdCluster etcd(1);
  const EtcdRun run = meet(etcd.access(), {.job = "job", .limit = 1min}).run;
  const Fd hung = listen_tcp({kLoopback, 0});
  EtcdAccess both = etcd.access();
  both.urls.push_back(fmt::format("http://127.0.0.1:{}", local_endpoint(hung.get()).port));
  std::atomic<bool> has_ended = false;
  Recorder client([&](EventLog::Listener listener) {
    return make_etcd_log({both, run, 0, 10ms, [&] { has_ended = true; }}, listener);
  });
  etcd.back_up(0);
  client->append(numbered(0, 0));
  client.await_size(1);
  etcd.kill(0);
  etcd.restore(0);
  std::this_thread::sleep_for(17s);
  etcd.start(0);
  EtcdClient reader(etcd.access(), 0);
  const auto keys = [&]() -> std::size_t {
    try {
      return reader.list(run.log()).entries.size();
    } catch (const EtcdError&) {
      return 0;
    }
  };
  await("etcd", [&] { return keys() > 0; });
  const Instant back = Clock::now();
  await("the batch", [&] { return has_ended || keys() == 2; });
  EXPECT_LT(Clock::now() - back, 3s);
  EXPECT_FALSE(has_ended);
}

// Each of its absences needs the answers of the others.
class AnEtcdThatMayHaveRestarted : public testing::Test {
 protected:
  AnEtcdThatMayHaveRestarted() {
    trust.is_given = true;
    client.confirm();
    trust.forgiven = trust.absences.load();
  }
  std::size_t batches() const { return EtcdClient(etcd.access(), 0).list(run.log()).entries.size() - 1; }
  void expect_to_wait_for_the_others(Instant since) {
    await("its return", [&] { return trust.absences > trust.forgiven; });
    for (const Instant until = Clock::now() + 2s; Clock::now() < until; std::this_thread::sleep_for(10ms))
      client->confirm(Clock::now());
    EXPECT_EQ(batches(), 0u);
    EXPECT_FALSE(client.has_confirmation_since(since));
    trust.forgiven = INT_MAX;
    client.await_size(1);
  }

  EtcdCluster etcd{1};
  const EtcdRun run = meet(etcd.access(), {.job = "job", .limit = 1min}).run;
  Relay relay{etcd.access().urls[0]};
  ScriptedTrust trust;
  Recorder client{[this](EventLog::Listener listener) {
    return make_etcd_log({.access = {.urls = {relay.url()}}, .run = run, .trust = trust.trust()}, listener);
  }};
};

// The cut may end before any request has timed out. Then only a dead connection shows that something has happened.
TEST_F(AnEtcdThatMayHaveRestarted, GetsNoEventUntilOthersCouldPutItsLogBack) {
  relay.cut();
  const Instant cut = Clock::now();
  client->append(numbered(0, 0));
  std::this_thread::sleep_for(1300ms);
  relay.heal();
  expect_to_wait_for_the_others(cut);
}

TEST_F(AnEtcdThatMayHaveRestarted, HoweverShortTheBreakWas) {
  relay.hang_up();
  await("its return", [&] { return trust.absences > trust.forgiven; });
  client->append(numbered(0, 0));
  expect_to_wait_for_the_others(Clock::now());
}

TEST(AnEtcdWithAnOldDisk, GetsNothingBackUntilTheOthersHaveAnswered) {
  EtcdCluster etcd(1);
  const EtcdRun run = meet(etcd.access(), {.job = "job", .limit = 1min}).run;
  ScriptedTrust trust;
  trust.is_given = true;
  Recorder client([&](EventLog::Listener listener) {
    return make_etcd_log({.access = etcd.access(), .run = run, .trust = trust.trust()}, listener);
  });
  etcd.back_up(0);
  client->append(numbered(0, 0));
  client.await_size(1);
  trust.is_given = false;
  etcd.kill(0);
  etcd.restore(0);
  etcd.start(0);
  await("it to keep asking", [&] { return trust.losses > 5; });
  EtcdClient reader(etcd.access(), 0);
  EXPECT_EQ(reader.list(run.log()).entries.size(), 1u);
  trust.is_given = true;
  await("the batch", [&] { return reader.list(run.log()).entries.size() == 2; });
}

// The log is never quiet for long.
TEST_F(EtcdLog, NewsDoesNotHoldBackAClientThatComesLate) {
  ScriptedTrust trust;
  trust.is_given = true;
  Recorder late([&](EventLog::Listener listener) {
    return make_etcd_log({.access = etcd.access(), .run = run, .comes_late = true, .trust = trust.trust()}, listener);
  });
  const Instant start = Clock::now();
  for (; !late.has_confirmation_since(start) && Clock::now() < start + 20s; std::this_thread::sleep_for(20ms)) {
    clients[0]->append(numbered(0, written++));
    late->confirm(Clock::now());
  }
  EXPECT_TRUE(late.has_confirmation_since(start));
  EXPECT_GE(trust.absences, 1);
}

// Members 0 and 1 take a write. Then 0 forgets it, and makes a majority with 2, which never had it.
TEST_F(EtcdLog, OutlivesOneMemberWithAnOldDisk) {
  write_and_check(10);
  etcd.kill(2);
  etcd.back_up(0);
  write_and_check(10);
  for (int member : {0, 1}) etcd.kill(member);
  etcd.restore(0);
  for (int member : {0, 2}) etcd.start(member);
  write_and_check(10);
}

// The other cluster is what this one would be if it had lost the log, and taken another batch before anybody knew.
TEST_F(EtcdLog, EndsForAllIfEtcdHasGoneOnWithoutWhatItLost) {
  write_and_check(10);
  EtcdCluster other(1);
  await("a lease", [&] {
    try {
      return EtcdClient(other.access(), 0).grant_lease(1h, run.lease) != 0;
    } catch (const EtcdError& error) {
      return std::string_view(error.what()).ends_with("already exists");
    }
  });
  other.control(fmt::format("put --lease {:x} {} ''", run.lease, run.head()));
  {
    EtcdRun there = run;
    there.revision = 0;
    Recorder unaware([&](EventLog::Listener listener) { return make_etcd_log({other.access(), there}, listener); });
    unaware->append(numbered(3, 0));
    unaware.await_size(1);
  }
  EtcdAccess access = etcd.access();
  access.urls.push_back(other.access().urls[0]);
  Recorder client(log_through(access, 0));
  client.await_size(30);
  for (int member = 0; member < 3; ++member) etcd.kill(member);
  const Instant lost = Clock::now();
  await("the end", [&] { return client->confirm(Clock::now()), removals == 1; });
  EXPECT_FALSE(client.has_confirmation_since(lost));
  EXPECT_TRUE(other.keys().empty());
}

TEST_F(EtcdLog, TakesNoEventFromAStranger) {
  write_and_check(10);
  EtcdClient stranger(etcd.access(), 0);
  const EtcdClient::Entry genuine = stranger.list(run.log()).entries.front();
  const Event forged = numbered(7, 0);
  stranger.put(run.log() + "forged-0", std::string(reinterpret_cast<const char*>(&forged), sizeof forged), run.lease);
  stranger.put(genuine.key + "0", genuine.value, run.lease);
  stranger.put(run.log() + "brief", "", run.lease);
  stranger.erase(run.log() + "brief");
  for (Recorder& client : clients) EXPECT_EQ(client.confirm(), 30u);
  write_and_check(10);
  EXPECT_EQ(Recorder(log_on(0)).confirm(), 60u);
}

TEST_F(EtcdLog, IsPutBackIfAStrangerDeletesIt) {
  write_and_check(10);
  etcd.control("del --prefix /ferry/");
  write_and_check(10);
  write_and_check(10, [&] { etcd.control(fmt::format("lease revoke {:x}", run.lease)); });
  EXPECT_EQ(find_running_job(etcd.access(), {.job = "job", .limit = 1min}).run.prefix, run.prefix);
  Recorder late(log_on(0));
  late.confirm();
  EXPECT_EQ(late.events(), clients[0].events());

  // One that has missed it all must not stop at the first deletion, and bring the job back.
  ASSERT_TRUE(remove_run(etcd.access(), run, 1min));
  await("everybody to notice", [&] { return removals == 4; });
  Recorder sleeper(log_on(0));
  await("the sleeper to notice", [&] { return sleeper->confirm(Clock::now()), removals == 5; });
  EXPECT_EQ(sleeper.events(), clients[0].events());
  EXPECT_FALSE(sleeper.has_confirmation_since({}));
  EXPECT_TRUE(etcd.keys().empty());
}

// Nothing is appended meanwhile, which would write the head anew.
TEST_F(EtcdLog, StillConfirmsIfAStrangerDeletesOrOverwritesItsHead) {
  write_and_check(10);
  for (const std::string& order : {"del " + run.head(), "put " + run.head() + " junk"}) {
    etcd.control(order);
    for (Recorder& client : clients) ASSERT_EQ(client.confirm(), 30u);
  }
  write_and_check(10);
  EXPECT_EQ(removals, 0);
}

// Writing a key again moves it to the end of the log, as a later reader sees it.
TEST_F(EtcdLog, IsNotReadInAnOrderThatAStrangerHasChosen) {
  write_and_check(10);
  EtcdClient stranger(etcd.access(), 0);
  const EtcdClient::Entry first = stranger.list(run.log()).entries.front();
  const std::vector<Event> all = clients[0].events();
  stranger.put(first.key, first.value, run.lease);
  Recorder late(log_on(0));
  late.await_size(all.size());
  EXPECT_EQ(late.events(), all);
  for (Recorder& client : clients) EXPECT_EQ(client.events(), all);
  EXPECT_EQ(removals, 0);
}

TEST_F(EtcdLog, IsPutBackIfAStrangerSpoilsSingleBatchesWhileAllWrite) {
  EtcdClient stranger(etcd.access(), 0);
  using Batches = std::vector<EtcdClient::Entry>;
  const std::function<void(const Batches&)> deeds[] = {
      [&](const Batches& all) { stranger.erase(all.front().key); },
      [&](const Batches& all) { stranger.erase(all.back().key); },
      [&](const Batches& all) { stranger.put(all[2].key, "junk", 0); },
      [&](const Batches& all) { stranger.erase(all[1].key), stranger.put(all[1].key, all[1].value, run.lease); },
      [&](const Batches&) { stranger.put(run.log() + "twice", "", 0), stranger.put(run.log() + "twice", "", 0); }};
  write_and_check(4);
  for (const auto& deed : deeds) {
    Batches batches = stranger.list(run.log()).entries;
    std::erase_if(batches, [&](const auto& one) { return one.key == run.head() || one.value.size() < sizeof(Event); });
    write_and_check(4, [&] { deed(batches); });
    Recorder late(log_on(0));
    late.await_size(clients[0].size());
    ASSERT_EQ(late.events(), clients[0].events());
    ASSERT_EQ(removals, 0);
  }
}

// The stranger strikes while the client is away. By then the store has a batch that nobody who answers has read.
TEST(AnEtcdWithAStranger, IsNotTakenForOneThatHasGoneOnWithoutTheClient) {
  for (const std::string deed : {"del", "put"}) {
    SCOPED_TRACE(deed);
    EtcdCluster etcd(1);
    const EtcdRun run = meet(etcd.access(), {.job = "job", .limit = 1min}).run;
    Relay relay(etcd.access().urls[0]);
    std::atomic<bool> has_ended = false;
    Recorder client([&](EventLog::Listener listener) {
      return make_etcd_log({{.urls = {relay.url()}}, run, 0, 10ms, [&] { has_ended = true; }}, listener);
    });
    client->append(numbered(0, 0));
    client.await_size(1);
    const std::string first = EtcdClient(etcd.access(), 0).get(run.head()).entries.at(0).value;
    relay.cut();
    {
      Recorder other([&](EventLog::Listener listener) { return make_etcd_log({etcd.access(), run}, listener); });
      other.await_size(1);
      other->append(numbered(1, 0));
      other.await_size(2);
    }
    etcd.control(deed + ' ' + first + (deed == "put" ? " junk" : ""));
    relay.heal();
    client->append(numbered(0, 1));
    await("the next event", [&] { return has_ended || client.size() >= 3; });
    EXPECT_EQ(client.events(), (std::vector{numbered(0, 0), numbered(1, 0), numbered(0, 1)}));
  }
}

// The sleeper's watch outlasts its pause. Meanwhile another has gone on without the batch that it alone has read.
TEST(AnEtcdWithAStranger, GivesNobodyNewsAfterASpoiltBatchWithoutADoubt) {
  EtcdCluster etcd(1);
  for (const std::string deed : {"del", "put"}) {
    SCOPED_TRACE(deed);
    const EtcdRun run = meet(etcd.access(), {.job = deed, .limit = 1min}).run;
    ScriptedTrust trust;
    trust.is_given = true;
    std::mutex pause;
    std::atomic<int> absences_before_news = 0;
    Recorder sleeper([&](EventLog::Listener listener) {
      listener.on_events = [&, pass_on = listener.on_events](std::span<const Event> events) {
        absences_before_news = trust.absences.exchange(0);
        pass_on(events);
        const std::lock_guard awake(pause);
      };
      return make_etcd_log({.access = etcd.access(), .run = run, .trust = trust.trust()}, listener);
    });
    {
      const std::lock_guard paused(pause);
      sleeper->append(numbered(0, 0));
      sleeper.await_size(1);
      const std::string last = EtcdClient(etcd.access(), 0).get(run.head()).entries.at(0).value;
      etcd.control(deed + ' ' + last + (deed == "put" ? " junk" : ""));
      Recorder other([&](EventLog::Listener listener) { return make_etcd_log({etcd.access(), run}, listener); });
      other->append(numbered(1, 0));
      other.await_size(1);
      EXPECT_EQ(other.events(), std::vector{numbered(1, 0)});
    }
    sleeper.await_size(2);
    EXPECT_GT(absences_before_news, 0);
  }
}

TEST_F(EtcdLog, IsNotReadWithABatchLeftOut) {
  write_and_check(10);
  write_and_check(10);
  clients.clear();
  EtcdClient stranger(etcd.access(), 0);
  stranger.erase(stranger.list(run.log()).entries.front().key);
  ScriptedTrust trust;
  trust.is_given = true;
  Recorder late([&](EventLog::Listener listener) {
    return make_etcd_log({.access = etcd.access(), .run = run, .trust = trust.trust()}, listener);
  });
  // It asks the others after each look at a log that it refuses.
  await("three looks", [&] { return late->confirm(Clock::now()), trust.absences >= 3 || late.size() > 0; });
  EXPECT_FALSE(late.has_confirmation_since({}));
  EXPECT_EQ(late.size(), 0u);
}

TEST_F(EtcdLog, KeepsTheLastOfEventsThatRepeatInAnOutage) {
  for (int member = 0; member < 3; ++member) etcd.signal(member, SIGSTOP);
  for (std::uint32_t number = 0; number < 2048; ++number) clients[0]->append(numbered(1, number));  // Over a batch.
  for (const std::uint32_t number : {0, 1, 0, 2}) clients[0]->append(numbered(0, number));
  for (int member = 0; member < 3; ++member) etcd.signal(member, SIGCONT);
  await("the last", [&] { return clients[0].size() > 0 && clients[0].events().back() == numbered(0, 2); });
  EXPECT_EQ(clients[0].events().end()[-2], numbered(0, 0));
}

TEST_F(EtcdLog, HasALeaseThatOutlastsAnySuspension) {
  const auto lease = nlohmann::json::parse(etcd.control(fmt::format("lease timetolive -w json {:x}", run.lease)));
  EXPECT_GT(std::chrono::seconds(lease.at("ttl").get<std::int64_t>()), std::chrono::years(1));
}

// Gives every request the same reply.
class Proxy {
 public:
  Proxy(int status, const std::string& body)
      : reply_(fmt::format("HTTP/1.1 {} Any\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}\n", status,
                           body.size() + 1, body)) {}
  EtcdAccess access() const {
    return {.urls = {fmt::format("http://127.0.0.1:{}", local_endpoint(listener_.get()).port)}};
  }

 private:
  void serve(std::stop_token stop) {
    for (std::vector<Fd> callers; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      Fd caller = accept_tcp(listener_.get());
      if (!caller) continue;
      pollfd request{caller.get(), POLLIN};
      poll(&request, 1, 10'000);
      send(caller.get(), reply_.data(), reply_.size(), MSG_NOSIGNAL);
      callers.push_back(std::move(caller));
    }
  }

  const std::string reply_;
  const Fd listener_ = listen_tcp({kLoopback, 0});
  std::jthread thread_{[this](std::stop_token stop) { serve(stop); }};
};

void expect_watch_to_show_nothing(EtcdClient& client) {
  client.watch("/", 1, {});  // An empty watcher throws if it is called.
  EXPECT_NO_THROW(while (client.is_watching()) client.wait(10ms));
}

// As a proxy answers while the etcd behind it is away.
TEST(EtcdBehindAProxy, IsUnavailableWhateverTheErrorLooksLike) {
  for (const std::string body :
       {R"({"code":"Unavailable","message":"no upstream"})", R"({"message":null})", R"({"result":"error"})", "{}"}) {
    SCOPED_TRACE(body);
    Proxy proxy(503, body);
    EtcdClient client(proxy.access(), 0);
    EXPECT_THROW(client.get("/"), EtcdError);
    expect_watch_to_show_nothing(client);
  }
}

TEST(EtcdBehindAProxy, IsUnavailableIfASuccessIsNotEtcds) {
  for (const std::string body : {"{}", R"({"result":"ok"})", R"({"header":"ok"})", R"({"header":{"revision":7}})",
                                 R"({"result":{"events":[{"kv":{}},7]}})", R"({"result":{"canceled":"yes"}})"}) {
    SCOPED_TRACE(body);
    Proxy proxy(200, body);
    EtcdClient client(proxy.access(), 0);
    EXPECT_THROW(client.get("/"), EtcdError);
    EXPECT_THROW(client.put("/", "", 0), EtcdError);
    EXPECT_THROW(client.had_keys("/", 1), EtcdError);
    expect_watch_to_show_nothing(client);
  }
}

TEST(EtcdBehindAProxy, IsUnavailableIfFieldsAreOfOtherTypes) {
  Proxy proxy(200, R"({"header":{"revision":"7"},"kvs":[1],"count":1,"succeeded":1,"ID":1,"members":[{}],"leader":1,)"
                   R"("token":1})");
  EtcdAccess access = proxy.access();
  EtcdClient client(access, 0);
  EXPECT_THROW(client.list("/"), EtcdError);
  EXPECT_THROW(client.had_keys("/", 1), EtcdError);
  EXPECT_THROW(client.create("/", "", 0), EtcdError);
  EXPECT_THROW(client.grant_lease(1s), EtcdError);
  EXPECT_THROW(client.members(), EtcdError);
  EXPECT_THROW(client.retire_member("1"), EtcdError);
  access.user = "root";
  EXPECT_THROW(EtcdClient(access, 0).erase("/"), EtcdError);
}

TEST(EtcdSecurity, NeedsTheCertificatesAndThePassword) {
  EtcdCluster etcd(1, EtcdCluster::Security::certificates_and_password);
  EtcdAccess access;
  MeetingTerms terms{.job = "job", .limit = 1h};
  for (auto field : {&EtcdAccess::ca_file, &EtcdAccess::user, &EtcdAccess::password}) {
    access = etcd.access();
    (access.*field).clear();
    EXPECT_THROW(meet(access, terms), EtcdError);  // At once, and not after the limit.
  }
  access = etcd.access();
  access.cert_file = access.key_file = "";
  terms.limit = 1s;  // This one may look like a mere reset.
  EXPECT_THROW(meet(access, terms), EtcdError);

  access = etcd.access();
  terms.limit = 1min;
  const EtcdRun run = meet(access, terms).run;
  Recorder client([&](EventLog::Listener listener) { return make_etcd_log({etcd.access(), run}, listener); });
  client->append(numbered(0, 0));
  client.await_size(1);
  etcd.kill(0);  // It forgets who was logged in.
  etcd.start(0);
  client->append(numbered(0, 1));
  client.await_size(2);
  EXPECT_TRUE(remove_run(etcd.access(), run, 1min));
  EXPECT_TRUE(etcd.keys().empty());
}

}  // namespace
}  // namespace ferry::test
