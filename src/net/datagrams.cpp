#include "net/datagrams.h"

#include <sys/socket.h>

#include "net/socket.h"

namespace ferry {
namespace {

struct Datagram {
  std::uint64_t version = kProtocolVersion;
  AgentName from, to;
  Message message;
  Signature signature;  // Of all the above.

  Bytes signed_part() const { return bytes_of(*this).first(offsetof(Datagram, signature)); }
};
static_assert(std::has_unique_object_representations_v<Datagram>);
static_assert(offsetof(Datagram, signature) > sizeof(Hello), "no signature from a handshake may fit a datagram");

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
  Datagram datagram{.from = self_, .to = {to, self_.channel, node.incarnation}, .message = message};
  datagram.signature = secret_.sign(datagram.signed_part());
  send_udp(socket_.get(), node.endpoint, bytes_of(datagram));
}

void Datagrams::receive() {
  for (int turn = 0; turn < 64; ++turn) {
    Datagram datagram;
    const ssize_t size = recv(socket_.get(), &datagram, sizeof datagram, MSG_TRUNC);
    if (size < 0) return;
    if (size != sizeof datagram || datagram.version != kProtocolVersion || datagram.to != self_) continue;
    if (!secret_.verify(datagram.signed_part(), datagram.signature)) continue;
    if (datagram.message.handling().is_datagram && view_.is_live(datagram.from.node, datagram.from.incarnation))
      deliver_(datagram.from.node, datagram.message);
  }
}

}  // namespace ferry
