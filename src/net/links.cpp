#include "net/links.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/check.h"
#include "net/socket.h"
#include "net/tcp_progress.h"

namespace ferry {
namespace {

constexpr std::size_t kScratchBytes = 128 * KiB;
constexpr std::size_t kBulkyLookAhead = 1 * KiB;
constexpr std::size_t kReadBudget = 512 * KiB;  // For one connection in one turn, so that the others get theirs.
constexpr std::size_t kSendAtOnce = 12 * KiB;   // From here on, a system call is cheaper than a copy.
constexpr std::size_t kLightRun = 16;  // After so many small messages, a reply is unlikely to wait behind a large one.
constexpr std::size_t kPeerBacklog = 256 * KiB, kTotalBacklog = 64 * MiB;

// A dialler that awaits a step of the handshake sends nothing, so only this tells it that the other end gave up
// while the path was cut.
void keep_alive(const Fd& socket, int on) {
  const int seconds = 1;
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL})
    if (on) setsockopt(socket.get(), IPPROTO_TCP, option, &seconds, sizeof seconds);
  setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
}

// BBR keeps a connection to the small share of the link that it has had so far, and takes seconds to find out that the
// whole job has stopped to wait for it. Control by loss fills the link at once.
void let_speed_up(int socket) {
  for (const std::string_view name : {"cubic", "reno"})
    if (setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) return;
}

long fx(const char* name) { const char* v = getenv(name); return v ? atol(v) : 0; }
const long kSplit = fx("FX_SPLIT"), kRtoMax = fx("FX_RTO_MAX"), kRtoMin = fx("FX_RTO_MIN"), kSndbuf = fx("FX_SNDBUF"), kClamp = fx("FX_CLAMP"), kNoLend = fx("FX_NOLEND"),
  kHold = fx("FX_HOLD"), kRide = fx("FX_RIDE"), kGetSndbuf = fx("FX_GETSNDBUF"), kPrio = fx("FX_PRIO"), kUser = fx("FX_USER"), kNagle = fx("FX_NAGLE");
const char* const kCc = getenv("FX_CC");
NodeId key(NodeId node, int track) { return NodeId{raw(node) + track * 100000u}; }
void seti(int fd, int level, int option, int value) { setsockopt(fd, level, option, &value, sizeof value); }
int track_of(const Message& m) {
  if (!kSplit) return 0;
  if (auto get = m.as<wire::Get>()) return get->action.has(Action::sealed);
  if (auto data = m.as<wire::Data>()) return bool(data->sealed);
  if (kSplit == 2 && (m.is<wire::Logged>() || m.is<wire::LogWrite>() || m.is<wire::LogBegin>() || m.is<wire::LogImage>() || m.is<wire::LogFilter>() || m.is<wire::LogEnd>() || m.is<wire::LogRetry>())) return 2;
  return 0;
}

}  // namespace

struct Links::Connection final : Decoder::Sink {
  enum class State { shaking_hands, open, dropped };

  Connection(Listener& listener, ReceivePool& pool, NodeId node) : listener(listener), pool(pool), node(node) {}
  MutableBytes landing(const Message& message) override { return listener.landing(node, message); }
  Payload allocate(const Message& message) override {
    const bool goes_on = message.payload_bytes >= kLendFrom && message.handling().is_forwarded;
    return goes_on ? Payload::allocate(pool, message.payload_bytes) : Sink::allocate(message);
  }
  void deliver(const Message& message, Payload payload) override {
    if (state == State::open) listener.on_message(node, message, std::move(payload));
  }

  Listener& listener;
  ReceivePool& pool;
  const NodeId node;
  Incarnation incarnation{};
  std::uint64_t dial = 0;
  bool dialled = false;
  int track = 0;
  Fd socket;
  Poller::Handler handler;
  State state = State::open;
  std::unique_ptr<Handshake> handshake;
  Decoder decoder;
  SendQueue queue;
  bool corked = false;
  Instant push_at = kNever;
  bool listed = false;                       // In unflushed_.
  bool full = false;                         // Waiting for the socket to take more.
  std::size_t small_run = 0;                 // Messages sent since the last large one.
  std::optional<std::uint64_t> carried_for;  // The dial of the accepted connection whose replies this one has taken.

  bool is_writable() const { return state == State::open && !full; }
};

Links::Links(Poller& poller, const Secret& secret, AgentName self, NodeFile& file, Listener& listener)
    : poller_(poller),
      secret_(secret),
      self_(self),
      file_(file),
      pool_(file.memory(), file.heap()),
      listener_(listener),
      scratch_(std::make_unique_for_overwrite<std::byte[]>(kScratchBytes)) {}

Links::~Links() = default;

void Links::on_view(const View& view) {
  view_ = &view;
  for (auto& [node, peer] : peers_)
    for (Connection* connection : {peer.dialled.get(), peer.accepted.get()})
      if (connection && !view.is_live(connection->node, connection->incarnation)) drop(*connection);
}

std::unique_ptr<Links::Connection> Links::open(Fd socket, NodeId node, bool dialled, int track) {
  auto connection = std::make_unique<Connection>(listener_, pool_, node);
  connection->incarnation = view_->node(node).incarnation;
  connection->dialled = dialled;
  connection->track = track;
  connection->handler = [this, &self = *connection](std::uint32_t events) { on_ready(self, events); };
  if (socket) {
    // After a long cut, TCP's own back-off would keep the connection silent for as long again. A new one is quicker.
    const unsigned patience_ms = std::max<Duration>(view_->rules().lease * 3 / 2, 1s) / 1ms;
    setsockopt(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &patience_ms, sizeof patience_ms);
    if (kNagle && self_.channel != NodeHeader::kConductor) seti(socket.get(), IPPROTO_TCP, TCP_NODELAY, 0);
    if (kUser) seti(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, kUser);
    if (kRtoMax) seti(socket.get(), IPPROTO_TCP, 44, kRtoMax);
    if (kRtoMin) seti(socket.get(), IPPROTO_TCP, 45, kRtoMin);
    if (kSndbuf) seti(socket.get(), SOL_SOCKET, SO_SNDBUF, kSndbuf * 512);
    if (kGetSndbuf && track == 1) seti(socket.get(), SOL_SOCKET, SO_SNDBUF, kGetSndbuf * 512);
    if (kClamp) seti(socket.get(), IPPROTO_TCP, TCP_WINDOW_CLAMP, kClamp * 1024);
    if (kPrio && track != 1) seti(socket.get(), SOL_SOCKET, SO_PRIORITY, 6);
    if (kCc) setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kCc, strlen(kCc));
    poller_.add(socket.get(), connection->handler);
  }
  connection->socket = std::move(socket);
  return connection;
}

void Links::adopt(Fd socket, const Hello& hello) {
  if (!view_->is_live(hello.from.node, hello.from.incarnation)) return;
  const int track = hello.dial % 4;
  auto& accepted = peers_[key(hello.from.node, track)].accepted;
  if (accepted && accepted->dial > hello.dial) return;
  if (accepted) drop(*accepted);
  accepted = open(std::move(socket), hello.from.node, false, track);
  accepted->dial = hello.dial;
}

void Links::drop(Connection& connection) {
  if (connection.state == Connection::State::dropped) return;
  connection.state = Connection::State::dropped;
  poller_.close(connection.socket);
  FERRY_CHECK(backlog_ >= connection.queue.size());
  backlog_ -= connection.queue.size();
  Peer& peer = peers_[key(connection.node, connection.track)];
  std::unique_ptr<Connection>& owner = connection.dialled ? peer.dialled : peer.accepted;
  FERRY_CHECK(owner.get() == &connection);  // A connection is replaced only after it has been dropped.
  dropped_.push_back(std::move(owner));
}

// ---- Sending ----

void Links::put(NodeId to, const Message& message, Bytes bytes, const NodeFile* lender) {
  if (!view_->is_live(to)) return;
  const int track = track_of(message);
  if (kNoLend) lender = nullptr;
  Peer& peer = peers_[key(to, track)];
  const Handling handling = message.handling();
  static const bool one = fx("FX_ONE");
  bool on_accepted = handling.is_reply;
  if (one && self_.channel != NodeHeader::kConductor) on_accepted = to < self_.node ? peer.accepted || handling.is_reply : false;
  if (kRide && self_.channel != NodeHeader::kConductor) on_accepted = false;
  if (!on_accepted && !peer.dialled) {
    peer.dialled = open(dial_tcp(view_->node(to).endpoint), to, true, track);
    peer.dialled->state = Connection::State::shaking_hands;
    peer.dialled->handshake = std::make_unique<Handshake>(
        Hello{.from = self_, .to = {to, self_.channel, peer.dialled->incarnation}, .dial = ++dials_ * 4 + track});
    if (peer.dialled->socket)
      keep_alive(peer.dialled->socket, true);
    else
      drop(*peer.dialled);
  }
  Connection* connection = (on_accepted ? peer.accepted : peer.dialled).get();
  if (connection == nullptr) return;

  if (handling.begins_bulk) let_speed_up(connection->socket.get());

  const auto [header, payload] = framer_.frame(message, bytes);
  const bool writable = connection->is_writable();
  connection->small_run = payload.size() >= kSendAtOnce ? 0 : connection->small_run + 1;
  const bool at_once = writable && payload.size() >= kSendAtOnce;
  connection->queue.append(bytes_of(header));
  if (!at_once) connection->queue.append(payload);
  backlog_ += sizeof header + (at_once ? 0 : payload.size());
  if (at_once) return transmit(*connection, payload, lender);
  if (writable && !connection->listed) {
    connection->listed = true;
    unflushed_.push_back(connection);
  }
}

void Links::transmit(Connection& connection, Bytes tail, const NodeFile* lender) {
  if (kHold && self_.channel != NodeHeader::kConductor) {
    if (!std::exchange(connection.corked, true)) seti(connection.socket.get(), IPPROTO_TCP, TCP_CORK, 1);
    if (connection.push_at == kNever) held_.push_back(&connection), connection.push_at = Clock::now() + kHold * 1us;
  }
  backlog_ -= connection.queue.size();
  const bool alive = connection.queue.flush(connection.socket.get(), tail, lender);
  backlog_ += connection.queue.size();
  if (!alive) return drop(connection);
  const bool full = connection.queue.size() > 0;
  if (connection.full == full) return;
  connection.full = full;
  poller_.change(connection.socket.get(), connection.handler, full ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

std::uint64_t Links::bytes_moved(NodeId node) {
  const auto& dialled = peers_[node].dialled;
  return dialled ? tcp_bytes_moved(dialled->socket.get()) : 0;
}

bool Links::congested(NodeId node) {
  if (backlog_ < kTotalBacklog) return false;
  const auto& accepted = peers_[node].accepted;
  return accepted && accepted->queue.size() >= kPeerBacklog;
}

// A lane that is busy with small requests spends most of its time on system calls, and this halves them.
void Links::carry_replies(Connection& dialled) {
  Connection* accepted = peers_[key(dialled.node, dialled.track)].accepted.get();
  static const bool one = fx("FX_ONE");
  if (one || self_.channel == NodeHeader::kConductor || dialled.small_run < kLightRun || dialled.queue.size() == 0) return;
  if (accepted == nullptr || !accepted->is_writable() || accepted->queue.size() == 0) return;
  dialled.queue.take(accepted->queue);
  dialled.carried_for = accepted->dial;
}

Instant Links::next_flush() const { return held_.empty() ? kNever : held_.front()->push_at; }
bool Links::flush() {
  for (Connection* connection : unflushed_)
    if (connection->dialled && connection->is_writable()) carry_replies(*connection);
  for (Connection* connection : unflushed_) {
    connection->listed = false;
    if (connection->is_writable()) transmit(*connection);
  }
  unflushed_.clear();
  if (!dropped_.empty()) std::erase_if(held_, [](Connection* c) { return c->state == Connection::State::dropped; });
  for (const Instant now = Clock::now(); !held_.empty() && held_.front()->push_at <= now; held_.pop_front()) {
    seti(held_.front()->socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
    held_.front()->push_at = kNever;
  }
  if (dropped_.empty()) return false;
  for (const auto& connection : std::exchange(dropped_, {})) {
    // The peer may never see this one end, but it probes its own while it lacks a reply.
    Connection* accepted = peers_[key(connection->node, connection->track)].accepted.get();
    if (accepted && accepted->dial == connection->carried_for) drop(*accepted);
    listener_.on_reset(connection->node);
  }
  return true;
}

// ---- Receiving ----

void Links::on_ready(Connection& connection, std::uint32_t events) {
  using State = Connection::State;
  if (connection.state == State::open && (events & EPOLLOUT) != 0) transmit(connection);
  if (connection.state == State::dropped || (events & ~EPOLLOUT) == 0) return;
  if (connection.state == State::open)
    receive(connection);
  else
    shake_hands(connection);
}

void Links::shake_hands(Connection& connection) {
  const Handshake::Step step = connection.handshake->advance(connection.socket.get(), secret_);
  if (step == Handshake::Step::failed) drop(connection);
  if (step != Handshake::Step::done) return;
  connection.handshake.reset();
  keep_alive(connection.socket, false);
  connection.state = Connection::State::open;
  transmit(connection);
}

void Links::receive(Connection& connection) {
  Decoder& decoder = connection.decoder;
  for (std::size_t total = 0; total < kReadBudget && connection.state == Connection::State::open;) {
    const MutableBytes window = decoder.window(connection);
    iovec parts[] = {{window.data(), window.size()},
                     {scratch_.get(), decoder.is_bulky() ? kBulkyLookAhead : kScratchBytes}};
    msghdr message{.msg_iov = parts, .msg_iovlen = 2};
    const ssize_t count = recvmsg(connection.socket.get(), &message, MSG_DONTWAIT);
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
    if (count <= 0) return drop(connection);
    const std::size_t in_place = std::min<std::size_t>(count, window.size());
    const bool intact = (in_place == 0 || decoder.filled(in_place, connection)) &&
                        decoder.feed({scratch_.get(), count - in_place}, connection);
    if (decoder.found_damage()) ++file_.memory().entry(connection.node).damaged;
    if (!intact) return drop(connection);
    if (std::size_t(count) < window.size() + parts[1].iov_len) return;
    total += count;
  }
}

}  // namespace ferry
