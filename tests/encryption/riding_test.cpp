// Two agents may have one plain connection and one encrypted, since each dialler chooses for itself.
#include <poll.h>

#include "encryption/ends.h"
#include "net/links.h"

namespace ferry {
namespace {

constexpr std::array<std::uint32_t, 2> kNodeOf{0, 1};
constexpr NodeId kPeer{1};

class Riding : public testing::Test, public Links::Listener {
 protected:
  Riding() {
    for (const std::uint32_t node : kNodeOf)
      view.apply({.kind = EventKind::join,
                  .author = NodeId{node},
                  .incarnation = Incarnation{1},
                  .endpoint = local_endpoint(port.get())});
    links.on_view(view);
  }
  void on_message(NodeId /*from*/, const Message& /*message*/, Payload /*payload*/) override {}

  void tell(int socket, const std::string& bytes) {
    ASSERT_EQ(write(socket, bytes.data(), bytes.size()), std::ssize(bytes));
    ASSERT_TRUE(poller.wait(60s, [] {}));
  }

  Fd answer_plain_call() {
    pollfd called{.fd = port.get(), .events = POLLIN};
    EXPECT_EQ(poll(&called, 1, 60'000), 1);
    Fd call(accept(port.get(), nullptr, nullptr));
    tell(call.get(), text_of(bytes_of(Nonce{})));
    Hello hello{};
    EXPECT_EQ(recv(call.get(), &hello, sizeof hello, MSG_WAITALL), ssize_t(sizeof hello));
    EXPECT_EQ(hello.protection, Protection::within_machine);
    tell(call.get(), text_of(bytes_of(secret.sign(bytes_of(hello)))));
    return call;
  }

  const Fd port = listen_tcp({kLoopback});
  const Secret secret{"secret", "job"};
  View view{kNodeOf};
  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  Poller poller;
  Links links{poller, secret, {NodeId{0}, 0, Incarnation{1}}, file, *this};
};

TEST_F(Riding, AReplyNeverLeavesItsEncryptedConnectionForAPlainOne) {
  for (int count = 0; count < 32; ++count) links.send(kPeer, wire::Get{}, {});
  const Fd plain = answer_plain_call();

  const Hello hello{.from = {kPeer, 0, Incarnation{1}}, .protection = Protection::tls};
  End peer(Tls::Side::dialler, hello.key(secret).value());
  Socket accepted;
  links.adopt(std::move(accepted.own), hello);
  tell(accepted.path.get(), peer.sent());
  peer.bring(accepted.sent());
  ASSERT_EQ(peer.channel.secure(), Step::done);
  tell(accepted.path.get(), peer.sent());

  const std::string text = "a secret";
  links.send(kPeer, wire::Data{}, std::as_bytes(std::span(text)));
  links.send(kPeer, wire::Get{}, {});
  links.flush();
  const std::string records = accepted.sent();
  EXPECT_EQ(records.find(text), std::string::npos);
  EXPECT_TRUE(peer.decrypt(records).ends_with(text));
}

}  // namespace
}  // namespace ferry
