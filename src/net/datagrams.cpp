#include "net/datagrams.h"

#include <sys/socket.h>

#include "net/socket.h"

namespace ferry {
namespace {

struct Datagram {
  AgentName from, to;
  std::uint64_t number;
  Message message;
};
static_assert(std::has_unique_object_representations_v<Datagram>);

}  // namespace

Datagrams::Datagrams(Poller& poller, const Secret& secret, AgentName self, Endpoint at, const View& view,
                     Deliver deliver)
    : secret_(secret), self_(self), at_(at), view_(view), deliver_(std::move(deliver)), socket_(bind_udp(at)) {
  if (socket_) poller.add(socket_.get(), on_socket_);
}

void Datagrams::send(NodeId to, const Message& message) {
  if (!socket_ || !view_.is_live(to)) return;
  const NodeInfo& node = view_.node(to);
  // Loopback loses nothing. An answer is late there for want of a core, and asking again would only add to the load.
  if (node.endpoint.address == at_.address) return;
  const Datagram datagram{self_, {to, self_.channel, node.incarnation}, ++peers_[to].sent, message};
  send_udp(socket_.get(), node.endpoint, secret_.encrypt(bytes_of(datagram), bytes_of(kProtocolVersion)));
}

void Datagrams::receive() {
  for (int turn = 0; turn < 64; ++turn) {
    std::byte box[sizeof(Datagram) + Secret::kAroundABox];
    const ssize_t size = recv(socket_.get(), box, sizeof box, MSG_TRUNC);
    if (size < 0) return;
    const auto plain = size == sizeof box ? secret_.decrypt(box, bytes_of(kProtocolVersion)) : std::nullopt;
    if (!plain) continue;
    const auto [from, to, number, message] = load<Datagram>(plain->data());
    if (to != self_ || !message.handling().is_datagram || !view_.is_live(from.node, from.incarnation)) continue;
    if (peers_[from.node].is_new(from.incarnation, number)) deliver_(from.node, message);
  }
}

bool Datagrams::Peer::is_new(Incarnation from, std::uint64_t number) {
  if (std::exchange(incarnation, from) != from) newest = 0, has_come.reset();
  if (number > newest) has_come <<= number - std::exchange(newest, number);
  const std::uint64_t age = newest - number;
  if (age >= has_come.size() || has_come[age]) return false;
  has_come.set(age);
  return true;
}

}  // namespace ferry
