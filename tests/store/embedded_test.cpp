#include <poll.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <future>
#include <random>
#include <thread>

#include "net/socket.h"
#include "store/log_wire.h"
#include "store/movable_log.h"
#include "store/recorder.h"

namespace ferry::test {
namespace {

const Secret kSecret("secret", "job");

LogFactory client_of(Endpoint server, const Secret& secret = kSecret) {
  return [=](EventLog::Listener listener) { return connect_to_log(server, secret, std::move(listener)); };
}

bool becomes(short ready, const Fd& fd, Duration within) {
  pollfd one{.fd = fd.get(), .events = ready};
  return poll(&one, 1, within / 1ms) > 0;
}

Fd connect_raw(Endpoint server) {
  Fd fd = dial_tcp(server);
  EXPECT_TRUE(becomes(POLLOUT, fd, 1min));
  return fd;
}

// Relays one connection at a time, and cuts each after a random number of bytes. It knows the secret, and so
// can sign the handshake anew for the address that each side has in mind.
class Cutter {
 public:
  explicit Cutter(Endpoint server) : thread_([=, this](std::stop_token stop) { run(server, stop); }) {}
  Endpoint endpoint() const { return local_endpoint(listener_.get()); }

 private:
  void run(Endpoint server, std::stop_token stop) {
    for (std::minstd_rand random(1); !stop.stop_requested();) {
      if (!becomes(POLLIN, listener_, 10ms)) continue;
      const Fd ends[] = {accept_tcp(listener_.get()), connect_raw(server)};
      std::size_t budget[] = {random() % 3000, random() % 3000};
      if (!relay_handshake(ends, budget, server)) continue;
      for (int from = 0; budget[0] > 0 && budget[1] > 0 && !stop.stop_requested(); from ^= 1) {
        if (!becomes(POLLIN, ends[from], 1ms)) continue;
        char bytes[3000];
        const ssize_t size = recv(ends[from].get(), bytes, budget[from], 0);
        if (size <= 0 || send(ends[from ^ 1].get(), bytes, size, MSG_NOSIGNAL) != size) break;
        budget[from] -= size;
      }
    }
  }

  // False if the connection ends in it.
  bool relay_handshake(const Fd (&ends)[2], std::size_t (&budget)[2], Endpoint server) const {
    using log_wire::Transcript;
    const auto read = [&](int from, auto& record) {
      auto rest = std::as_writable_bytes(std::span(&record, 1));
      while (!rest.empty() && becomes(POLLIN, ends[from], 1min)) {
        const ssize_t size = recv(ends[from].get(), rest.data(), rest.size(), 0);
        if (size <= 0) break;
        rest = rest.subspan(size);
      }
      return rest.empty();
    };
    const auto pass = [&](int from, const auto& record) {
      const std::size_t size = std::min(budget[from], sizeof record);
      budget[from] -= size;
      return send(ends[from ^ 1].get(), &record, size, MSG_NOSIGNAL) == sizeof record;
    };
    log_wire::Challenge challenge;
    log_wire::Hello hello;
    Signature proof;
    if (!read(1, challenge) || !pass(1, challenge) || !read(0, hello)) return false;
    const auto sign = [&](Transcript::Signer signer, Endpoint called) {
      return kSecret.sign(bytes_of(Transcript{signer, challenge, hello.challenge, hello.next_event, called}));
    };
    EXPECT_EQ(hello.signature, sign(Transcript::Signer::client, endpoint()));
    hello.signature = sign(Transcript::Signer::client, server);
    if (!pass(0, hello) || !read(1, proof)) return false;
    EXPECT_EQ(proof, sign(Transcript::Signer::server, server));
    return pass(1, sign(Transcript::Signer::server, endpoint()));
  }

  const Fd listener_ = listen_tcp({kLoopback, 0});
  std::jthread thread_;
};

class Embedded : public testing::Test {
 protected:
  std::optional<LogServer> server{std::in_place, Endpoint{kLoopback, 0}, kSecret, make_memory_log};
  const Endpoint endpoint = server->endpoint();
};

TEST_F(Embedded, AThousandClientsSeeOneOrder) {
  rlimit files;
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  std::deque<Recorder> clients;
  for (std::uint32_t i = 0; i < 1000; ++i) clients.emplace_back(client_of(endpoint))->append(numbered(i, 0));
  await("every join", [&] { return progress_in(clients[0].events()).size() == 1000; });
  const std::vector<Event> log = clients[0].events();
  for (Recorder& client : clients) {
    client.await_size(log.size());
    ASSERT_TRUE(std::equal(log.begin(), log.end(), client.events().begin()));
  }
}

TEST_F(Embedded, AConfirmationFollowsAllThatAnybodyHadSeen) {
  Recorder writer(client_of(endpoint));
  for (std::uint32_t i = 0; i < 20'000; ++i) writer->append(numbered(0, i));
  writer.await_size(20'000);
  EXPECT_GE(Recorder(client_of(endpoint)).confirm(), 20'000u);
}

TEST_F(Embedded, ConnectionsCutAtAnyByteLoseNothing) {
  const Cutter cutter(endpoint);
  Recorder steady(client_of(endpoint)), shaky(client_of(cutter.endpoint()));
  for (std::uint32_t i = 0; i < 200; ++i) {
    shaky->append(numbered(1, i));
    if (i % 5 == 4) await("the events to land", [&] { return progress_in(shaky.events())[NodeId{1}] > i; });
  }
  const std::vector<Event> seen = shaky.events();
  steady.await_size(seen.size());
  EXPECT_TRUE(std::equal(seen.begin(), seen.end(), steady.events().begin()));
}

TEST_F(Embedded, StrangersNeitherReadNorWriteNorDelay) {
  std::vector<Fd> silent;
  for (int i = 0; i < 100; ++i) silent.push_back(connect_raw(endpoint));
  Recorder other_job(client_of(endpoint, Secret("secret", "another job")));
  other_job->append(numbered(9, 0));

  log_wire::Stream forger(connect_raw(endpoint));
  forger.put(log_wire::Hello{});
  forger.put(log_wire::Message{.event = numbered(9, 0)});
  forger.send();

  Recorder member(client_of(endpoint));
  member->append(numbered(0, 0));
  await("the forger to be dropped", [&] { return !forger.receive(); });
  EXPECT_TRUE(forger.take<log_wire::Challenge>());
  EXPECT_FALSE(forger.take<std::byte>());
  member.await_size(1);
  EXPECT_EQ(member.confirm(), 1u);
  EXPECT_EQ(member.events()[0], numbered(0, 0));
  EXPECT_EQ(other_job.size(), 0u);
}

TEST(EmbeddedServer, LeavesMostDescriptorsToItsProcess) {
  rlimit usual;
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few{256, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &few), 0);
  const LogServer server({kLoopback, 0}, kSecret,
                         [](EventLog::Listener listener) { return make_memory_log(listener); });
  std::vector<Fd> silent;
  for (int i = 0; i < 80; ++i) {
    silent.push_back(connect_raw(server.endpoint()));
    EXPECT_TRUE(becomes(POLLIN, silent.back(), 1min));
  }
  EXPECT_LE(std::ranges::count_if(silent, [](const Fd& call) { return !becomes(POLLRDHUP, call, 0s); }), 256 / 4);
  setrlimit(RLIMIT_NOFILE, &usual);
}

// As at the port of a keeper that has died, on another machine.
TEST_F(Embedded, AStrangerCannotPassOnAMembersHello) {
  const Fd listener = listen_tcp({kLoopback + 1, endpoint.port});
  Recorder member(client_of(local_endpoint(listener.get())));
  ASSERT_TRUE(becomes(POLLIN, listener, 1min));
  log_wire::Stream to_member(accept_tcp(listener.get())), to_server(connect_raw(endpoint));
  std::optional<log_wire::Challenge> challenge;
  await("a challenge", [&] { return to_server.receive() && (challenge = to_server.take<log_wire::Challenge>()); });
  to_member.put(*challenge);
  to_member.send();
  std::optional<log_wire::Hello> hello;
  await("a hello", [&] { return to_member.receive() && (hello = to_member.take<log_wire::Hello>()); });
  to_server.put(*hello);
  to_server.put(log_wire::Message{.event = numbered(9, 0)});
  to_server.send();
  bool is_welcome = false;
  await("a verdict", [&] { return !to_server.receive() || (is_welcome = to_server.take<Signature>().has_value()); });
  EXPECT_FALSE(is_welcome);
  EXPECT_EQ(Recorder(client_of(endpoint)).confirm(), 0u);
}

TEST(EmbeddedClient, DoesNotBelieveAnImpostor) {
  const Fd listener = listen_tcp({kLoopback, 0});
  Recorder client(client_of(local_endpoint(listener.get())));
  ASSERT_TRUE(becomes(POLLIN, listener, 1min));
  log_wire::Stream impostor(accept_tcp(listener.get()));
  impostor.put(random_nonce());
  impostor.send();
  std::optional<log_wire::Hello> hello;
  await("a hello", [&] { return impostor.receive() && (hello = impostor.take<log_wire::Hello>()); });
  impostor.put(hello->signature);
  impostor.put(log_wire::Message{.event = numbered(9, 0)});
  impostor.send();
  await("the client to hang up", [&] { return !impostor.receive(); });
  EXPECT_EQ(client.size(), 0u);
}

TEST_F(Embedded, AStalledClientDelaysNeitherOthersNorTheEnd) {
  std::promise<void> release;
  std::atomic<bool> is_stalled = false;
  const auto stall = [&, released = release.get_future().share()](auto) { is_stalled = true, released.wait(); };
  const auto stalled = connect_to_log(endpoint, kSecret, {.on_events = stall});

  constexpr std::uint32_t kMoreThanSocketsHold = 200'000;
  Recorder writer(client_of(endpoint));
  for (std::uint32_t i = 0; i < kMoreThanSocketsHold; ++i) writer->append(numbered(0, i));
  writer.await_size(kMoreThanSocketsHold);
  await("the stall", [&] { return is_stalled.load(); });
  server.reset();
  release.set_value();
}

TEST(EmbeddedServer, HandsOverItsLastEventsBeforeItGoes) {
  EventLog* backing = nullptr;
  std::optional<LogServer> server(std::in_place, Endpoint{kLoopback, 0}, kSecret, [&](EventLog::Listener listener) {
    auto log = make_memory_log(std::move(listener));
    backing = log.get();
    return log;
  });
  Recorder client(client_of(server->endpoint()));
  client.confirm();
  for (std::uint32_t i = 0; i < 100; ++i) backing->append(numbered(0, i));
  server.reset();
  client.await_size(100);
}

// As when a node is drained, that is undone, and it is drained again.
TEST(MovableLog, CarriesOverAnEventThatEqualsOneWhichHasLanded) {
  const Event one = numbered(0, 1), other = numbered(0, 2), move{.kind = EventKind::log_moves, .epoch = 1};
  EventLog::Listener old_store;
  MovableLog* log = nullptr;
  Recorder recorder([&](EventLog::Listener listener) {
    const auto first = [&](EventLog::Listener own) {
      old_store = own;
      return make_memory_log({.on_events = [](auto) {}});
    };
    return std::unique_ptr<EventLog>(log = new MovableLog(listener, first, 0));
  });
  for (const Event& event : {one, other, one}) log->append(event);
  old_store.on_events(std::vector{one, move, other, one});
  log->follow(make_memory_log);
  recorder.confirm();
  EXPECT_EQ(recorder.events(), std::vector({one, move, other, one}));
}

}  // namespace
}  // namespace ferry::test
