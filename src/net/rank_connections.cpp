#include "net/rank_connections.h"

#include "net/pacing.h"
#include "net/reception.h"

namespace ferry {
namespace {

constexpr std::size_t kGatherBelow = 32 * KiB;  // From here on, a system call is cheaper than a copy.

}  // namespace

struct RankConnections::Connection final : Decoder::Sink {
  Connection(RankConnections& host, Fd socket, const Hello& hello, std::uint32_t number)
      : host(host), hello(hello), number(number), socket(std::move(socket)) {}

  MutableBytes landing(const Message&) override { return {}; }
  void deliver(const Message& message, Payload payload) override {
    std::optional<wire::Get> get = message.as<wire::Get>();
    std::optional<wire::Repay> repay = message.as<wire::Repay>();
    if (!get && !repay) host.drop(*this);
    if (!socket) return;
    (get ? get->rank_connection : repay->rank_connection) = number;
    host.listener_.on_message(hello.from.node, get ? Message(*get) : Message(*repay), std::move(payload));
  }

  RankConnections& host;
  const Hello hello;
  const std::uint32_t number;
  Fd socket;  // Empty once it is dropped.
  Poller::Handler handler = [this](std::uint32_t events) {
    if (socket && (events & EPOLLOUT) != 0) host.transmit(*this);
    if (socket && (events & ~EPOLLOUT) != 0) host.receive(*this);
  };
  std::optional<Tls> tls;
  bool is_securing = false;
  Decoder decoder;
  SendQueue queue;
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
  if (key) connection->queue.encrypt_with(connection->tls.emplace(connection->socket.get(), Tls::Side::acceptor, *key));
  connection->is_securing = key.has_value();
  poller_.add(connection->socket.get(), connection->handler);
}

// One read in a turn, so that the other connections get theirs.
void RankConnections::receive(Connection& connection) {
  std::optional<Tls>& tls = connection.tls;
  if (connection.is_securing) {
    const Tls::Step step = tls->shake_hands();
    connection.is_securing = step != Tls::Step::done;
    if (step == Tls::Step::failed) drop(connection);
    return;
  }
  constexpr std::size_t kReadBytes = 4 * KiB;
  std::byte room[Tls::kRecordBytes + kReadBytes];
  Decoder& decoder = connection.decoder;
  connection.is_gathering = true;
  const Reception reception = tls ? receive_encrypted(*tls, room, decoder, connection)
                                  : receive_plain(connection.socket.get(), {room, kReadBytes}, decoder, connection);
  connection.is_gathering = false;
  if (!reception.has_ended && connection.socket && !connection.full) transmit(connection);
  if (!reception.has_ended) return;
  if (decoder.found_damage() || (tls && tls->found_damage()))
    ++file_.memory().entry(connection.hello.from.node).damaged;
  drop(connection);
}

void RankConnections::put(const Message& reply, Bytes bytes, const NodeFile* lender) {
  const auto found = connections_.find(reply.handling().rank_connection);
  if (found == connections_.end() || !found->second->socket) return;
  Connection& connection = *found->second;
  if (connection.queue.size() + sizeof reply + bytes.size() > kDirectGetWindow) return drop(connection);
  const bool is_shared = file_.offset_of(bytes.data()).has_value();
  const auto [header, payload] =
      connection.tls ? framer_.frame_for_tls(reply, bytes, is_shared) : framer_.frame(reply, bytes, is_shared);
  connection.queue.append(bytes_of(header));
  if (connection.full || (connection.is_gathering && payload.size() < kGatherBelow))
    connection.queue.append(payload);
  else
    transmit(connection, payload, lender);
}

void RankConnections::transmit(Connection& connection, Bytes tail, const NodeFile* lender) {
  if (!connection.queue.flush(connection.socket.get(), tail, lender)) return drop(connection);
  const bool full = connection.queue.size() > 0;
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
