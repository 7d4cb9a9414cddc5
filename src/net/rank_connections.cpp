#include "net/rank_connections.h"

#include <sys/socket.h>

namespace ferry {
namespace {

constexpr std::size_t kCopyBelow = 32 * KiB;  // From here on, a loan is cheaper than a copy.

// The checksum is that of the copy, since the payload may change.
std::vector<std::byte> framed_copy(const Message& reply, Bytes payload) {
  std::vector<std::byte> frame(sizeof reply + payload.size());
  const MutableBytes copy = MutableBytes(frame).subspan(sizeof reply);
  if (!copy.empty()) copy_bytes(copy.data(), payload.data(), copy.size());
  const Message header = header_for(reply, copy);
  std::ranges::copy(bytes_of(header), frame.begin());
  return frame;
}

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
  Decoder decoder;

  std::mutex sending;  // Guards the rest. `socket` and `full` change only in a turn, which may read them without it.
  SendQueue queue;
  bool full = false;        // Waiting for the socket to take more.
  bool has_errand = false;  // It is in errands_, or has just been taken from there.
};

RankConnections::RankConnections(Poller& poller, const NodeFile& file, AgentTransport::Listener& listener)
    : poller_(poller), file_(file), listener_(listener) {}

RankConnections::~RankConnections() = default;

void RankConnections::on_view(const View& view) {
  view_ = &view;
  for (auto& [number, connection] : connections_)
    if (!view.is_live(connection->hello.from.node, connection->hello.from.incarnation)) drop(*connection);
}

void RankConnections::adopt(Fd socket, const Hello& hello) {
  if (!view_->is_live(hello.from.node, hello.from.incarnation)) return;
  for (auto& [number, other] : connections_) {
    if (other->hello.rank_connection != hello.rank_connection) continue;
    if (other->hello.dial > hello.dial) return;
    drop(*other);
  }
  const std::uint32_t number = ++last_number_;
  const auto& connection = connections_[number] = std::make_shared<Connection>(*this, std::move(socket), hello, number);
  poller_.add(connection->socket.get(), connection->handler);
}

// One read in a turn, so that the other connections get theirs.
void RankConnections::receive(Connection& connection) {
  std::byte bytes[4 * KiB];
  const ssize_t count = recv(connection.socket.get(), bytes, sizeof bytes, MSG_DONTWAIT);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  const bool intact = count > 0 && connection.decoder.feed({bytes, std::size_t(count)}, connection);
  if (intact) return;
  if (connection.decoder.found_damage()) ++file_.memory().entry(connection.hello.from.node).damaged;
  drop(connection);
}

void RankConnections::put(const Message& reply, Bytes bytes, const NodeFile* lender) {
  const auto found = connections_.find(reply.handling().rank_connection);
  if (found == connections_.end() || !found->second->socket) return;
  Connection& connection = *found->second;
  std::unique_lock lock(connection.sending);
  if (connection.queue.size() + sizeof reply + bytes.size() > kDirectGetWindow) {
    lock.unlock();
    drop(connection);
  } else if (lender != nullptr && bytes.size() >= kCopyBelow && !connection.full) {
    // Not as an errand: once the turn is over, the loan may be recalled.
    const auto [header, payload] = framer_.frame(reply, bytes, file_.offset_of(bytes.data()).has_value());
    connection.queue.append(bytes_of(header));
    lock.unlock();
    transmit(connection, payload, lender);
  } else {
    connection.queue.adopt(framed_copy(reply, bytes));
    if (!connection.full && !std::exchange(connection.has_errand, true)) leave_errand(found->second);
  }
}

void RankConnections::leave_errand(const std::shared_ptr<Connection>& connection) {
  const std::lock_guard lock(errands_mutex_);
  errands_.push_back(connection);
  has_errands_ = true;
}

void RankConnections::run_errand() {
  std::unique_lock list(errands_mutex_);
  if (errands_.empty()) return;
  const std::shared_ptr<Connection> connection = std::move(errands_.front());
  errands_.pop_front();
  has_errands_ = !errands_.empty();
  list.unlock();

  const std::lock_guard lock(connection->sending);
  connection->has_errand = false;
  if (!connection->socket || connection->full) return;
  if (connection->queue.flush(connection->socket.get()) && connection->queue.size() == 0) return;
  untidy_ = true;
  listener_.ask_for_flush();
}

void RankConnections::transmit(Connection& connection, Bytes tail, const NodeFile* lender) {
  std::unique_lock lock(connection.sending);
  if (!connection.queue.flush(connection.socket.get(), tail, lender)) {
    lock.unlock();
    return drop(connection);
  }
  const bool full = connection.queue.size() > 0;
  if (connection.full == full) return;
  connection.full = full;
  poller_.change(connection.socket.get(), connection.handler, full ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void RankConnections::drop(Connection& connection) {
  const std::lock_guard lock(connection.sending);
  poller_.close(connection.socket);
  untidy_ = true;
}

void RankConnections::tidy() {
  if (!untidy_) return;
  untidy_ = false;
  for (const auto& [number, connection] : connections_)
    if (connection->socket && !connection->full) transmit(*connection);  // What an errand has left.
  std::erase_if(connections_, [](const auto& entry) { return !entry.second->socket; });
}

}  // namespace ferry
