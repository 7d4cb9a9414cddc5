// Which connections get a key, and who is refused.
#include <gtest/gtest.h>
#include <poll.h>

#include "net/acceptor.h"
#include "net/dialler.h"
#include "store/embedded.h"
#include "store/log_wire.h"

namespace ferry {
namespace {

// A call to this comes from kLoopback, and so seems to be of another machine.
constexpr std::uint32_t kElsewhere = kLoopback + 1;

Secret secret_that(bool encrypts) { return {"secret", "job", encrypts}; }

struct Opening {
  Opening(const Secret& of_dialler, const Secret& of_acceptor, std::uint32_t address) {
    constexpr AgentName kName{NodeId{0}, 0, Incarnation{1}};
    Poller poller;
    Acceptor acceptor(poller, of_acceptor, {address, 0}, [&](Fd, const Hello& hello) {
      acceptors_key = hello.key(of_acceptor);
      overheard = {hello.signature, of_acceptor.sign(bytes_of(hello))};
    });
    acceptor.start(kName.node, kName.incarnation);
    Dialler dialler(poller, of_dialler);
    bool has_ended = false;
    dialler.dial(acceptor.endpoint(), kName, kName, Rank{},
                 [&](Fd socket, const auto& given) { has_ended = true, has_succeeded = bool(socket), key = given; });
    while (!has_ended) poller.wait(1s, [] {});
  }

  bool has_succeeded = false;
  std::optional<ConnectionKey> key, acceptors_key;
  std::array<Signature, 2> overheard{};
};

TEST(Protection, GivesEachConnectionBetweenMachinesAKeyOfItsOwn) {
  const Secret secret = secret_that(true);
  const Opening first(secret, secret, kElsewhere), second(secret, secret, kElsewhere);
  ASSERT_TRUE(first.has_succeeded && first.key);
  EXPECT_EQ(first.key, first.acceptors_key);
  EXPECT_NE(first.key, second.key);
  for (const Signature& signature : first.overheard) EXPECT_NE(first.key, signature);
}

TEST(Protection, GivesNoneWithinAMachineOrIfBothEndsWantNone) {
  for (const auto& [encrypts, address] : {std::pair(true, kLoopback), std::pair(false, kElsewhere)}) {
    const Opening opening(secret_that(encrypts), secret_that(encrypts), address);
    EXPECT_TRUE(opening.has_succeeded);
    EXPECT_FALSE(opening.key || opening.acceptors_key);
  }
}

TEST(Protection, RefusesAnAgentThatDisagrees) {
  for (const bool encrypts : {true, false})
    EXPECT_FALSE(Opening(secret_that(encrypts), secret_that(!encrypts), kElsewhere).has_succeeded);
}

// A client of the log that goes step by step.
class ProtectionOfTheLog : public testing::Test {
 protected:
  bool receive() {
    stream.send();
    pollfd ready{stream.fd(), POLLIN};
    return poll(&ready, 1, 60'000) == 1 && stream.receive();
  }
  void say_hello(Protection protection) {
    ASSERT_TRUE(receive());
    transcript.from_server = stream.take<Nonce>().value_or(Nonce{});
    transcript.called = server.endpoint();
    transcript.protection = protection;
    stream.put(log_wire::Hello{.signature = secret.sign(bytes_of(transcript)), .protection = protection});
    transcript.signer = log_wire::Transcript::Signer::server;
  }

  const Secret secret = secret_that(true);
  const LogServer server{Endpoint{kElsewhere, 0}, secret, make_memory_log};
  log_wire::Stream stream{dial_tcp(server.endpoint())};
  log_wire::Transcript transcript{log_wire::Transcript::Signer::client};
};

TEST_F(ProtectionOfTheLog, RefusesAClientThatDisagrees) {
  say_hello(Protection::off);
  EXPECT_FALSE(receive());
}

TEST_F(ProtectionOfTheLog, IgnoresWhatIsSlippedInBeforeTls) {
  say_hello(Protection::tls);
  stream.put(log_wire::Message{.event = {.epoch = 666}});
  ASSERT_TRUE(receive() && stream.take<Signature>());
  stream.protect(transcript, secret, Tls::Side::dialler);
  while (stream.is_securing()) ASSERT_TRUE(receive());
  stream.put(log_wire::Message{.event = {.epoch = 1}});
  ASSERT_TRUE(receive());
  EXPECT_EQ(stream.take_message().value_or(log_wire::Message{}).event.epoch, 1);
}

}  // namespace
}  // namespace ferry
