// What an agent reads before it knows who is speaking: callers at its port, datagrams, and whoever answers its dials.
// Only an intact proof may let a connection through, and every dial must be answered once.
#include <sys/socket.h>

#include "base/debug/check.h"
#include "fuzz/caller.h"
#include "net/acceptor.h"
#include "net/datagrams.h"
#include "net/dialler.h"

namespace ferry::fuzz {
namespace {

constexpr AgentName kSelf{NodeId{0}, 0, Incarnation{1}}, kPeer{NodeId{1}, 0, Incarnation{1}};

AgentName name_near(AgentName usual, Input& input) {
  return {NodeId(input.mostly(raw(usual.node))), std::uint32_t(input.mostly(usual.channel)),
          Incarnation{input.mostly(raw(usual.incarnation))}};
}

void attack_acceptor(Input& input) {
  Poller poller;
  std::vector<Hello> genuine;
  Acceptor acceptor(poller, job_secret(), {}, [&](Fd socket, const Hello& hello) {
    const auto same = [&](const Hello& other) { return std::memcmp(&other, &hello, sizeof hello) == 0; };
    FERRY_CHECK(socket && std::erase_if(genuine, same) == 1);
    FERRY_CHECK(hello.version == kProtocolVersion && hello.to.node == kSelf.node &&
                hello.to.incarnation == kSelf.incarnation && hello.to.channel == hello.from.channel);
  });
  acceptor.start(kSelf.node, kSelf.incarnation);
  Caller callers[3];
  Hello last{};
  while (input.remaining_bytes() > 0) {
    Caller& caller = callers[input.below(3)];
    const std::uint8_t choice = input.below(8);
    if (choice == 0) caller = {dial_tcp(acceptor.endpoint())};
    if (choice == 1) caller = {};
    if (choice == 2) caller.append(input.ConsumeBytes<std::byte>(input.below(255)));
    if (choice == 3) {  // A replay, on a connection of its own.
      caller = {dial_tcp(acceptor.endpoint())};
      caller.put(last);
    }
    if (const auto challenge = choice > 4 ? caller.take<Nonce>() : std::nullopt) {
      last = {input.mostly(kProtocolVersion),
              name_near(kPeer, input),
              name_near(kSelf, input),
              input.number(),
              input.number(),
              *challenge};
      last.signature = job_secret().sign(last.signed_part());
      caller.put_or_spoil(last, input);
      genuine.push_back(last);
    }
    caller.send(input);
    if (input.ConsumeBool()) settle(poller);
    acceptor.tidy(Clock::now() + (input.below(16) == 15 ? 1h : 0h));
  }
}

// The attacker sits between two agents, and may change or repeat what passes.
void attack_datagrams(Input& input) {
  const auto at = [](std::uint16_t n) { return Endpoint{std::uint32_t(getpid()) * 4 + n, n}; };
  View view(std::vector<std::uint32_t>{0, 1});
  for (const AgentName& name : {kSelf, kPeer})
    view.apply({.kind = EventKind::join, .author = name.node, .incarnation = name.incarnation, .endpoint = at(2)});
  Poller poller;
  int expected = 0;
  const Fd middle = bind_udp(at(2));
  const Datagrams receiver(poller, job_secret(), kSelf, at(0), view,
                           [&](NodeId from, const Message&) { FERRY_CHECK(from == kPeer.node && expected-- == 1); });
  const AgentName name{kPeer.node, kPeer.channel, Incarnation{input.mostly(raw(kPeer.incarnation))}};
  Datagrams sender(poller, job_secret(), name, at(1), view, [](NodeId, const Message&) { FERRY_CHECK(false); });
  while (input.remaining_bytes() > 0) {
    Message message = wire::Ping{.is_repeat = input.mostly(1) != 0};
    message.kind = Kind(input.mostly(raw(message.kind)));
    const NodeId to = input.ConsumeBool() ? kPeer.node : kSelf.node;
    sender.send(to, message);
    std::vector<std::byte> genuine(1 * KiB);
    genuine.resize(recv(middle.get(), genuine.data(), genuine.size(), 0));
    std::vector<std::byte> passed = genuine;
    if (input.below(4) == 3) passed[input.below(passed.size())] ^= std::byte(input.below(255));
    if (input.below(4) == 3) passed.resize(input.below(255));
    expected = passed == genuine && name == kPeer && to == kSelf.node && message.handling().is_datagram;
    send_udp(middle.get(), at(0), passed);
    settle(poller);
    FERRY_CHECK(expected == 0);
  }
}

void attack_dialler(Input& input) {
  struct Callee : Caller {
    bool challenged = false, proved = false, babbled = false;
    int answers = 0;
  };
  Poller poller;
  const Fd listener = listen_tcp({});
  Dialler dialler(poller, job_secret());
  std::list<Callee> callees;
  while (input.remaining_bytes() > 0) {
    const std::uint8_t choice = input.below(8);
    if (callees.empty() || (choice == 0 && callees.size() < 16)) {
      Callee& callee = callees.emplace_back();
      dialler.dial(local_endpoint(listener.get()), kSelf, kPeer, Rank{0},
                   [&callee](Fd socket) { FERRY_CHECK(++callee.answers == 1 && (!socket || callee.proved)); });
      callee.socket = accept_tcp(listener.get());
    }
    Callee& callee = *std::next(callees.begin(), input.below(callees.size()));
    if (choice == 1) callee.socket = Fd();
    if (choice == 2) {
      callee.append(input.ConsumeBytes<std::byte>(input.below(64)));
      callee.babbled = true;
    }
    if (choice == 3 && !std::exchange(callee.challenged, true)) callee.put(Nonce{});
    if (const auto hello = choice > 3 ? callee.take<Hello>() : std::nullopt) {
      const bool reflected = choice == 4;
      const Signature proof = reflected ? hello->signature : job_secret().sign(bytes_of(*hello));
      // After stray bytes, a spoilt proof may by chance be read as the right one.
      callee.proved = (callee.put_or_spoil(proof, input) || callee.babbled) && !reflected;
    }
    callee.send(input);
    if (input.ConsumeBool()) settle(poller);
    dialler.tidy(Clock::now() + (input.below(16) == 15 ? 1h : 0h));
  }
  dialler.tidy(Clock::now() + 1h);
  for (const Callee& callee : callees) FERRY_CHECK(callee.answers == 1);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Input input(data, size);
  constexpr std::array kAttacks{attack_acceptor, attack_dialler, attack_datagrams};
  kAttacks[input.below(kAttacks.size())](input);
  return 0;
}

}  // namespace ferry::fuzz
