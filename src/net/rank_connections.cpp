#include "net/rank_connections.h"

#include "net/pacing.h"

namespace ferry {
namespace {

constexpr std::size_t kGatherBelow = 32 * KiB;  // From here on, a system call is cheaper than a copy.

}  // namespace

// Its socket is empty once it is dropped.
struct RankConnections::Connection final : MessageChannel, Decoder::Sink {
  Connection(RankConnections& host, Fd socket, const Hello& hello, std::uint32_t number)
      : MessageChannel(std::move(socket)), host(host), hello(hello), number(number) {}

  MutableBytes landing(const Message&) override { return {}; }
  void deliver(const Message& message, Payload payload) override {
    std::optional<wire::Get> get = message.as<wire::Get>();
    if (!get) host.drop(*this);
    if (!socket) return;
    get->rank_connection = number;
    host.listener_.on_message(hello.from.node, *get, std::move(payload));
  }

  RankConnections& host;
  const Hello hello;
  const std::uint32_t number;
  Poller::Handler handler = [this](std::uint32_t events) {
    if (socket && (events & EPOLLOUT) != 0) host.transmit(*this);
    if (socket && (events & ~EPOLLOUT) != 0) host.receive(*this);
  };
  bool full = false;          // Waiting for the socket to take more.
  bool is_gathering = false;  // Small replies to the gets of one read wait for each other, to share a system call.
};

RankConnections::RankConnections(Poller& poller, const NodeFile& file, AgentTransport::Listener& listener)
    : poller_(poller), file_(file), listener_(listener) {}

RankConnections::~RankConnections() = default;

void RankConnections::on_view(const View& view) {
  view_ = &view;
  for (auto& [number, connection] : connections_)
    if (!view.is_live(connection->hello.from.node, connection->hello.from.incarnation)) drop(*connection);
}

void RankConnections::adopt(Fd socket, const Hello& hello, const std::optional<ConnectionKey>& key) {
  if (!view_->is_live(hello.from.node, hello.from.incarnation)) return;
  for (auto& [number, other] : connections_) {
    if (other->hello.rank_connection != hello.rank_connection) continue;
    if (other->hello.dial > hello.dial) return;
    drop(*other);
  }
  if (file_.memory().entry(hello.from.node).same_machine) skip_pacing_without_a_wire(socket);
  const std::uint32_t number = ++last_number_;
  const auto& connection = connections_[number] = std::make_unique<Connection>(*this, std::move(socket), hello, number);
  connection->protect(Tls::Side::acceptor, key);
  poller_.add(connection->socket.get(), connection->handler);
}

// One read in a turn, so that the other connections get theirs.
void RankConnections::receive(Connection& connection) {
  if (connection.is_securing()) {
    if (connection.secure() == Tls::Step::failed) drop(connection);
    return;
  }
  connection.is_gathering = true;
  const Reception reception =
      connection.receive(room_.to_receive().first(Channel::room_to_receive(4 * KiB)), connection);
  connection.is_gathering = false;
  if (!reception.has_ended && connection.socket && !connection.full) transmit(connection);
  if (!reception.has_ended) return;
  if (connection.found_damage()) ++file_.memory().entry(connection.hello.from.node).damaged;
  drop(connection);
}

void RankConnections::send(const Message& reply, Bytes bytes) {
  const auto found = connections_.find(reply.handling().rank_connection);
  if (found == connections_.end() || !found->second->socket) return;
  Connection& connection = *found->second;
  if (connection.unsent() + sizeof reply + bytes.size() > kDirectGetWindow) return drop(connection);
  const bool is_shared = file_.offset_of(bytes.data()).has_value();
  const auto [header, payload] = connection.frame(framer_, reply, bytes, is_shared);
  connection.append(bytes_of(header));
  if (connection.full || (connection.is_gathering && payload.size() < kGatherBelow))
    connection.append(payload);
  else
    transmit(connection, payload);
}

void RankConnections::transmit(Connection& connection, Bytes tail) {
  if (!connection.flush(room_.to_send(), tail)) return drop(connection);
  const bool full = connection.unsent() > 0;
  if (connection.full == full) return;
  connection.full = full;
  poller_.change(connection.socket.get(), connection.handler, full ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void RankConnections::drop(Connection& connection) {
  poller_.close(connection.socket);
  untidy_ = true;
}

void RankConnections::tidy() {
  if (!untidy_) return;
  untidy_ = false;
  std::erase_if(connections_, [](const auto& entry) { return !entry.second->socket; });
}

}  // namespace ferry
