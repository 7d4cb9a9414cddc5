// A launcher's dealings with members of etcd, for which the test stands in. So it decides what happens in which order.
#include <netinet/in.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <list>
#include <thread>

#include "launcher/etcd_member.h"
#include "launcher/rig.h"
#include "launcher/roll_call.h"
#include "net/socket.h"
#include "net/strangers.h"
#include "store/certificate.h"

namespace ferry::test {
namespace {

using Json = nlohmann::json;
using Session = std::unique_ptr<SSL, decltype(&SSL_free)>;

bool is_readable(const Fd& socket) {
  pollfd one{socket.get(), POLLIN};
  return poll(&one, 1, 20) > 0;
}

class StandIn : public testing::Test {
 protected:
  struct Member {
    Member(const std::string& path, const EtcdAccess& access) : door(at, path, access) {
      sockaddr_un address{.sun_family = AF_UNIX};
      path.copy(address.sun_path, sizeof address.sun_path - 1);
      or_throw(bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
      or_throw(listen(listener.get(), 8), "listen");
    }
    Fd take_call() const { return is_readable(listener) ? Fd(accept(listener.get(), nullptr, nullptr)) : Fd(); }

    const Fd held_port = hold_port();
    const Endpoint at = local_endpoint(held_port.get());
    const Fd listener{socket(AF_UNIX, SOCK_STREAM, 0)};
    const EtcdDoor door;
  };

  // Bound so that the door can listen there, and nothing else is given it.
  static Fd hold_port() {
    Fd held(socket(AF_INET, SOCK_STREAM, 0));
    const int on = 1;
    setsockopt(held.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(kLoopback)}};
    or_throw(bind(held.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
    return held;
  }

  Member& add_member() { return members.emplace_back(scratch / std::to_string(members.size()), access); }

  // Of three members. Each says whether it has a leader, given how many calls it has had before.
  RollCall call_roll(bool (*has_leader)(int member, int calls)) {
    std::vector<Candidate> candidates;
    Json list = {{"header", Json::object()}};
    for (std::uint32_t machine = 0; machine < 3; ++machine) {
      const std::uint32_t port = add_member().at.port;
      const Keeper keeper{.machine = machine, .address = "127.0.0.1", .port = port, .peer_port = port};
      candidates.push_back({keeper, Seat::member, false, true});
      list["members"].push_back({{"ID", std::to_string(machine)}, {"peerURLs", {etcd_url(keeper, port)}}});
    }
    spdlog::default_logger();  // Made here, as in a launcher, since the sanitizer cannot see into that library.
    std::list<std::jthread> servers;
    for (const Member& member : members)
      servers.emplace_back([&, index = int(servers.size())](std::stop_token stop) {
        for (int calls = 0; !stop.stop_requested();) {
          const Fd call = member.take_call();
          if (!call) continue;
          for (char byte = 0; byte != '}' && recv(call.get(), &byte, 1, 0) == 1;) continue;  // The request's last.
          const Json body = has_leader(index, calls++) ? list : Json{{"code", 14}, {"message", "no leader"}};
          const std::string reply = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + body.dump();
          send(call.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
        }
      });
    return RollCall(access, candidates);
  }

  Session session_with_key() const {
    const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
    SSL_CTX_use_certificate_file(context.get(), access.cert_file.c_str(), SSL_FILETYPE_PEM);
    SSL_CTX_use_PrivateKey_file(context.get(), access.key_file.c_str(), SSL_FILETYPE_PEM);
    return Session(SSL_new(context.get()), SSL_free);
  }

  std::string start_of_handshake() const {
    const Session tls = session_with_key();
    SSL_set_bio(tls.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_connect(tls.get());
    char* start = nullptr;
    const long size = BIO_get_mem_data(SSL_get_wbio(tls.get()), &start);
    return std::string(start, size);
  }

  const Scratch scratch;
  const Certificate made = make_certificate({});
  const std::string certificate = scratch.write("certificate", made.certificate);
  const EtcdAccess access{.ca_file = certificate, .cert_file = certificate, .key_file = scratch.write("key", made.key)};
  std::list<Member> members;
};

TEST_F(StandIn, ADoorStillLeadsToAMemberWhoseSocketHasBeenRemoved) {
  const Member& member = add_member();
  const auto call = [&] {
    const Fd outer = dial_tcp(member.at);
    const Session tls = session_with_key();
    SSL_set_fd(tls.get(), outer.get());
    Fd inner;
    await("the call", [&] { return SSL_connect(tls.get()) == 1 && (inner = member.take_call()); });
  };
  call();
  ASSERT_TRUE(std::filesystem::remove(scratch / "0"));
  call();
}

// It counts, and takes no times: epoll reports in the order in which the door has written.
TEST_F(StandIn, ACallerWithTheKeyDoesNotWaitForTheHandshakesOfStrangers) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = std::min<rlim_t>(limit.rlim_max, 8192);
  setrlimit(RLIMIT_NOFILE, &limit);
  const Member& member = add_member();
  std::vector<Fd> strangers(most_strangers(kSharesOfOtherPort) - 1);
  for (Fd& stranger : strangers) stranger = dial_tcp(member.at);
  const Fd outer = dial_tcp(member.at);
  const Session tls = session_with_key();
  SSL_set_fd(tls.get(), outer.get());
  Fd inner;
  await("the handshake", [&] { return SSL_connect(tls.get()) == 1 && (inner = member.take_call()); });

  const Fd order(epoll_create1(0));
  const auto watch = [&](const Fd& socket) {
    epoll_event once{EPOLLIN | EPOLLONESHOT, {.fd = socket.get()}};
    epoll_ctl(order.get(), EPOLL_CTL_ADD, socket.get(), &once);
  };
  watch(inner);
  for (const Fd& stranger : strangers) watch(stranger);
  const std::string hello = start_of_handshake();
  for (const Fd& stranger : strangers) send(stranger.get(), hello.data(), hello.size(), MSG_NOSIGNAL);
  ASSERT_EQ(SSL_write(tls.get(), "?", 1), 1);

  // Those that have been answered by now may have been so before the byte was sent.
  std::vector<epoll_event> earlier(strangers.size() + 1);
  earlier.resize(std::max(epoll_wait(order.get(), earlier.data(), earlier.size(), 0), 0));
  const auto is_the_byte = [&](const epoll_event& event) { return event.data.fd == inner.get(); };
  if (std::ranges::any_of(earlier, is_the_byte)) return;
  std::size_t answered = 0;
  for (epoll_event next{}; !is_the_byte(next);) {
    ASSERT_EQ(epoll_wait(order.get(), &next, 1, 60'000), 1);
    char byte;
    answered += recv(next.data.fd, &byte, 1, MSG_DONTWAIT) == 1;
  }
  EXPECT_LT(answered, strangers.size() / 2);
}

// The first member has heard of the new leader when it is called, and the others only just afterwards.
TEST_F(StandIn, AMemberThatFailsDuringAnElectionIsNotSilent) {
  EXPECT_EQ(call_roll([](int member, int calls) { return member == 0 || calls > 0; }).sound.size(), 3u);
}

// The first member answers, and lists the others. Then there is no leader again.
TEST_F(StandIn, ASecondElectionVoidsTheRollCall) {
  EXPECT_THROW(call_roll([](int member, int calls) { return member == 0 && calls < 2; }), EtcdError);
}

}  // namespace
}  // namespace ferry::test
