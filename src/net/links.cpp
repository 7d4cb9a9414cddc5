#include "net/links.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "base/debug/check.h"
#include "base/sys/newer_linux.h"
#include "core/liveness/path_monitor.h"
#include "net/pacing.h"
#include "net/socket.h"
#include "net/tcp_progress.h"

namespace ferry {
namespace {

constexpr std::size_t kReadBudget = 512 * KiB;    // For one connection in one turn, so that the others get theirs.
constexpr std::size_t kSendAtOnce = 12 * KiB;     // From here on, a system call is cheaper than a copy.
constexpr std::size_t kEncryptAtOnce = 24 * KiB;  // The same for encrypted requests, which cannot be lent anyway.
constexpr std::size_t kLightRun = 16;  // After so many small messages, a reply is unlikely to wait behind a large one.
constexpr int kLeasesMasked = 2;       // And a second. What was lost has been sent again by then.
constexpr Duration kBetweenCalls = 100ms, kKernelRepeatsEvery = 1s, kBetweenChecksOfPace = 500ms;
constexpr std::size_t kPeerBacklog = 256 * KiB, kTotalBacklog = 64 * MiB;

// A dialler that awaits a step of the handshake sends nothing, so only this tells it that the other end gave up
// while the path was cut.
void keep_alive(const Fd& socket, int on) {
  const int seconds = 1;
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL})
    if (on) setsockopt(socket.get(), IPPROTO_TCP, option, &seconds, sizeof seconds);
  setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
}

// TCP doubles its wait each time that a packet is lost again, up to two minutes. On an older kernel, only
// TCP_USER_TIMEOUT ends that.
bool limit_back_off(const Fd& socket) {
  const int most_ms = 1000;  // The kernel allows no less.
  return setsockopt(socket.get(), IPPROTO_TCP, newer_linux::kTcpRtoMaxMs, &most_ms, sizeof most_ms) == 0;
}

// Its stream or log has begun again in a later epoch, and awaits no answer. But a move hands the old log over.
bool is_stale(const View& view, const Message& message) {
  if (const auto write = message.as<wire::Write>()) return write->epoch < view.placement(write->shard).epoch;
  const auto entry = message.as<wire::LogWrite>();
  if (!entry) return false;
  const Placement shard = view.placement(entry->at.shard);
  return entry->at.epoch < shard.epoch && !shard.is_moving();
}

}  // namespace

struct Links::Connection final : MessageChannel, Decoder::Sink, Flow {
  enum class State { shaking_hands, securing, open, dropped };

  Connection(Links& links, NodeId node) : Flow(links.view_->node(node).machine), links(links), node(node) {}
  MutableBytes landing(const Message& message) override { return links.listener_.landing(node, message); }
  Payload allocate(const Message& message) override {
    const bool goes_on = message.payload_bytes >= kLendFrom && message.handling().is_forwarded;
    return goes_on ? Payload::allocate(links.pool_, message.payload_bytes) : Sink::allocate(message);
  }
  void deliver(const Message& message, Payload payload) override {
    if (state == State::open) links.deliver(*this, message, std::move(payload));
  }
  void write(const Message& header, Bytes payload) override {
    if (state != State::dropped) links.write(*this, header, payload, nullptr);
  }
  std::size_t unacknowledged() override { return unsent() + tcp_unacknowledged(socket.get()); }

  Links& links;
  const NodeId node;
  Incarnation incarnation{};
  std::uint64_t dial = 0;
  bool dialled = false;
  bool is_controlled = false;  // By flow control: it is a lane's, and leads to another machine.
  bool is_slow = false;        // As it was when its patience was set.
  Fd scout;  // A later call, while the first is unanswered. Whichever is answered first becomes the socket.
  Instant call_at = kNever;  // From then on it waits for its turn: to get a socket, or else a scout.
  Instant open_by = kNever;
  Instant called_at;  // When it got its socket.
  Poller::Handler handler;
  State state = State::open;
  std::unique_ptr<Handshake> handshake;
  bool listed = false;                       // In unflushed_.
  bool full = false;                         // Waiting for the socket to take more.
  bool may_be_sending = false;               // Payloads, to another machine.
  std::size_t small_run = 0;                 // Messages sent since the last large one.
  std::optional<std::uint64_t> carried_for;  // The dial of the accepted connection whose replies this one has taken.
  bool holds_echo = false;  // It must follow the replies before it, whose fate it tells, and so may not ride.

  bool is_writable() const { return state == State::open && !full; }
};

Links::Links(Poller& poller, const Secret& secret, AgentName self, NodeFile& file, Listener& listener)
    : poller_(poller),
      secret_(secret),
      self_(self),
      file_(file),
      pool_(file.memory(), file.heap()),
      listener_(listener) {}

Links::~Links() = default;

void Links::on_view(const View& view) {
  const bool had_started = std::exchange(has_started_, view.started());
  view_ = &view;
  lanes_ = std::max(view.rules().lanes, 1u);
  flow_control_.set_limits(FlowLimits::of(view, self_.node));
  for (auto& [node, peer] : peers_)
    for (Connection* connection : {peer.dialled.get(), peer.accepted.get()})
      if (connection && !view.is_live(node, connection->incarnation))
        drop(*connection);
      else if (connection && connection->socket && connection->is_slow != crosses_slow_link(*connection))
        set_patience(connection->socket, *connection);
  for (auto& [node, call] : std::exchange(early_calls_, {})) adopt(std::move(call.socket), call.hello);
  for (auto& [node, peer] : peers_)
    if (peer.dialled && peer.dialled->held_bytes() > 0 && view.node(node).is_slow)
      flow_control_.discard(*peer.dialled, std::bind_front(is_stale, std::cref(view)));
  // Now the links are idle. Once they are full, a handshake takes many long round trips, or a second for a lost packet.
  for (std::uint32_t node = 0; !had_started && has_started_ && node < view.layout().nodes(); ++node)
    if (is_controlled(NodeId{node}) && view.is_live(NodeId{node}) && !peers_[NodeId{node}].dialled) dial(NodeId{node});
}

bool Links::is_controlled(NodeId node) const {
  return self_.channel != NodeHeader::kConductor && view_->are_apart(node, self_.node);
}

std::unique_ptr<Links::Connection> Links::open(Fd socket, NodeId node, bool dialled) {
  auto connection = std::make_unique<Connection>(*this, node);
  connection->is_controlled = is_controlled(node);
  connection->incarnation = view_->node(node).incarnation;
  connection->dialled = dialled;
  connection->handler = [this, &self = *connection](std::uint32_t events) { on_ready(self, events); };
  if (socket) watch(socket, *connection);
  connection->socket = std::move(socket);
  return connection;
}

bool Links::crosses_slow_link(const Connection& connection) const {
  return connection.is_controlled && (view_->node(connection.node).is_slow || view_->node(self_.node).is_slow);
}

// After a long cut, TCP's own back-off would keep the connection silent for as long again. A new one is quicker.
// But it sends all again, which on a full link ends others. So where the back-off is limited, it gets more time, and
// most where the link is known to be slow. One that has died alone must still be replaced before anybody is expelled.
void Links::set_patience(const Fd& socket, Connection& connection) {
  connection.is_slow = crosses_slow_link(connection);
  const bool is_dear = connection.is_controlled || file_.memory().entry(connection.node).vouched_for;
  const JobRules& rules = view_->rules();
  const Duration longest = std::min(16 * rules.lease, stall_limit(rules) + rules.expel / 2);
  const Duration if_dear = connection.is_slow ? longest : 4 * rules.lease;
  const Duration patience = limit_back_off(socket) && is_dear ? if_dear : rules.lease * 3 / 2;
  const unsigned patience_ms = std::max<Duration>(patience, 1s) / 1ms;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_USER_TIMEOUT, &patience_ms, sizeof patience_ms);
}

void Links::watch(const Fd& socket, Connection& connection) {
  set_patience(socket, connection);
  if (view_->node(connection.node).kernel == view_->node(self_.node).kernel) skip_pacing_without_a_wire(socket);
  poller_.add(socket.get(), connection.handler);
}

void Links::dial(NodeId to) {
  Peer& peer = peers_[to];
  peer.dialled = open({}, to, true);
  Connection& connection = *peer.dialled;
  connection.state = Connection::State::shaking_hands;
  connection.handshake = std::make_unique<Handshake>(
      Hello{.from = self_, .to = {to, self_.channel, connection.incarnation}, .dial = ++dials_});
  const Instant now = Clock::now();
  if (peer.unanswered != connection.incarnation || !view_->are_apart(to, self_.node)) return call(connection, now);
  connection.call_at = now;
  call_again(now);
}

// The kernel repeats an unanswered call only once a second, and would miss a link that is up for less. So a conductor
// sends scouts. The first call is kept all the same, since on a full link its answer takes longer than a scout is
// given.
void Links::call(Connection& connection, Instant now, bool may_scout) {
  const bool is_first = !connection.socket;
  Fd& socket = is_first ? connection.socket : connection.scout;
  if (is_first || (may_scout && !file_.memory().entry(connection.node).vouched_for))
    socket = dial_tcp(view_->node(connection.node).endpoint);
  if (is_first && !socket) return drop(connection);
  if (is_first) keep_alive(socket, true);
  if (is_first && view_->are_apart(connection.node, self_.node)) allow_time_to_open(connection, now);
  if (is_first) connection.called_at = now;
  if (socket) watch(socket, connection);
  connection.call_at = self_.channel == NodeHeader::kConductor ? now + kBetweenCalls : kNever;
  call_at_ = std::min(call_at_, connection.call_at);
}

// The nodes of another machine share its link, so while it does not answer they are called again in turn.
// A turn in which the kernel repeats the call to one of them needs no scout.
void Links::call_again(Instant now) {
  call_at_ = kNever;
  std::vector<Connection*> due;
  std::unordered_set<std::uint64_t> repeated;  // Machines.
  for (auto& [node, peer] : peers_) {
    Connection* connection = peer.dialled.get();
    if (connection == nullptr) continue;
    if (now < connection->call_at)
      call_at_ = std::min(call_at_, connection->call_at);
    else if (!settle_calls(*connection))
      due.push_back(connection);
    if (connection->socket && connection->call_at != kNever &&
        (now - connection->called_at) % kKernelRepeatsEvery >= kKernelRepeatsEvery - kBetweenCalls)
      repeated.insert(connection->machine);
  }
  std::ranges::sort(due, {}, &Connection::call_at);
  const auto answering = std::exchange(answering_, {});
  for (Connection* connection : due) {
    poller_.close(connection->scout);
    Instant& turn = next_turn_[connection->machine];
    const bool needs_turn = !answering.contains(connection->machine) && view_->are_apart(connection->node, self_.node);
    if (now >= turn || !needs_turn) {
      turn = now + kBetweenCalls;
      call(*connection, now, !needs_turn || !repeated.contains(connection->machine));
    } else {
      call_at_ = std::min(call_at_, turn);
    }
  }
}

// Keeps only the call that has been answered. Returns false if neither has.
bool Links::settle_calls(Connection& connection) {
  if (!is_established(connection.socket.get())) {
    if (!connection.scout || !is_established(connection.scout.get())) return false;
    std::swap(connection.socket, connection.scout);
    keep_alive(connection.socket, true);
  }
  poller_.close(connection.scout);
  connection.call_at = kNever;
  return true;
}

// A proxy that loses some bytes of a handshake leaves both ends waiting, and TCP content. But the other agent may also
// be paused or short of cores, and must not be flooded. So each try gets twice as long as the last.
void Links::allow_time_to_open(Connection& connection, Instant now) {
  const int doublings = std::min(peers_[connection.node].late_handshakes, 4);
  connection.open_by = now + std::max<Duration>(4 * view_->rules().lease, 2s) * (1 << doublings);
  open_by_ = std::min(open_by_, connection.open_by);
}

void Links::end_late_handshakes(Instant now) {
  open_by_ = kNever;
  for (auto& [node, peer] : peers_) {
    Connection* connection = peer.dialled.get();
    if (connection == nullptr || connection->state == Connection::State::open) continue;
    if (now < connection->open_by) {
      open_by_ = std::min(open_by_, connection->open_by);
    } else if (is_established(connection->socket.get())) {
      ++peer.late_handshakes;
      drop(*connection);
    } else {
      allow_time_to_open(*connection, now);
    }
  }
}

// A new agent calls as soon as it has read of its own joining, which may be before this one has. A lane asks again
// after a reset. But a conductor's next ping is a quarter of a lease away, and until then it would have no lease from
// this node, and keep its ranks waiting.
void Links::keep_if_early(Fd socket, const Hello& hello) {
  const NodeId node = hello.from.node;
  if (self_.channel != NodeHeader::kConductor || raw(node) >= view_->layout().nodes()) return;
  const bool has_failed = view_->node(node).incarnation == hello.from.incarnation;
  if (!has_failed) early_calls_[node] = {std::move(socket), hello};
}

void Links::adopt(Fd socket, const Hello& hello) {
  if (!view_->is_live(hello.from.node, hello.from.incarnation)) return keep_if_early(std::move(socket), hello);
  auto& accepted = peers_[hello.from.node].accepted;
  if (accepted && accepted->dial > hello.dial) return;
  if (accepted) drop(*accepted);
  accepted = open(std::move(socket), hello.from.node, false);
  accepted->dial = hello.dial;
  accepted->protect(Tls::Side::acceptor, hello.key(secret_));
  if (accepted->is_securing()) accepted->state = Connection::State::securing;
}

void Links::drop(Connection& connection) {
  if (connection.state == Connection::State::dropped) return;
  Peer& peer = peers_[connection.node];
  if (connection.state == Connection::State::shaking_hands) peer.unanswered = connection.incarnation;
  connection.state = Connection::State::dropped;
  poller_.close(connection.socket);
  poller_.close(connection.scout);
  FERRY_CHECK(backlog_ >= connection.unsent());
  backlog_ -= connection.unsent();
  peer.mask = 1 + masks_++ % UINT16_MAX;
  peer.mask_until = Clock::now() + kLeasesMasked * view_->rules().lease + 1s;
  std::unique_ptr<Connection>& owner = connection.dialled ? peer.dialled : peer.accepted;
  FERRY_CHECK(owner.get() == &connection);  // A connection is replaced only after it has been dropped.
  dropped_.push_back(std::move(owner));
}

// ---- Sending ----

void Links::put(NodeId to, const Message& message, Bytes bytes, const NodeFile* lender) {
  if (!view_->is_live(to)) return;
  Peer& peer = peers_[to];
  const Handling handling = message.handling();
  if (!handling.is_reply && !peer.dialled) dial(to);
  Connection* connection = (handling.is_reply ? peer.accepted : peer.dialled).get();
  if (connection == nullptr) return;

  if (handling.begins_bulk) send_unpaced(connection->socket);

  if (peer.mask != 0 && Clock::now() >= peer.mask_until) peer.mask = 0;
  const bool is_shared = file_.offset_of(bytes.data()).has_value();
  const auto [header, payload] = connection->frame(framer_, message, bytes, is_shared, peer.mask);
  if (!connection->is_controlled || flow_control_.admit(*connection, header, payload, Clock::now()))
    write(*connection, header, payload, lender);
}

void Links::write(Connection& connection, const Message& header, Bytes payload, const NodeFile* lender) {
  const bool writable = connection.is_writable();
  connection.small_run = payload.size() >= kSendAtOnce ? 0 : connection.small_run + 1;
  connection.holds_echo |= header.is<wire::Echo>();
  if (connection.is_controlled && !payload.empty()) {
    connection.may_be_sending = true;
    if (check_paces_at_ == kNever) check_paces_at_ = Clock::now() + kBetweenChecksOfPace;
  }
  const std::size_t at_once_from = connection.dialled && connection.is_encrypted() ? kEncryptAtOnce : kSendAtOnce;
  const bool at_once = writable && payload.size() >= at_once_from;
  connection.append(bytes_of(header));
  if (!at_once) connection.append(payload);
  backlog_ += sizeof header + (at_once ? 0 : payload.size());
  if (at_once) return transmit(connection, payload, lender);
  if (writable && !connection.listed) {
    connection.listed = true;
    unflushed_.push_back(&connection);
  }
}

void Links::transmit(Connection& connection, Bytes tail, const NodeFile* lender) {
  backlog_ -= connection.unsent();
  const bool alive = connection.flush(room_.to_send(), tail, lender);
  backlog_ += connection.unsent();
  if (!alive) return drop(connection);
  const bool full = connection.unsent() > 0;
  connection.holds_echo &= full;
  if (connection.full == full) return;
  connection.full = full;
  poller_.change(connection.socket.get(), connection.handler, full ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

std::uint64_t Links::bytes_moved(NodeId node) {
  const auto& dialled = peers_[node].dialled;
  return dialled ? tcp_bytes_moved(dialled->socket.get()) : 0;
}

PacketCounts Links::packets(NodeId node) {
  const auto& dialled = peers_[node].dialled;
  return dialled ? tcp_packets(dialled->socket.get()) : PacketCounts{};
}

bool Links::awaits_turn(NodeId node) {
  const auto& dialled = peers_[node].dialled;
  return dialled && !dialled->socket;
}

bool Links::congested(NodeId node) {
  const bool is_short = file_.memory().header().short_of_memory.load(std::memory_order_relaxed);
  const std::uint64_t most_backlog = std::min<std::uint64_t>(kTotalBacklog, file_.room_for_queues() / 8 / lanes_);
  if (!is_short && backlog_ + flow_control_.held_bytes() < most_backlog) return false;
  const auto& accepted = peers_[node].accepted;
  return accepted && accepted->unsent() + accepted->held_bytes() >= kPeerBacklog;
}

void Links::check_paces(Instant now) {
  check_paces_at_ = kNever;
  for (auto& [node, peer] : peers_)
    for (Connection* connection : {peer.dialled.get(), peer.accepted.get()}) {
      if (connection == nullptr || !connection->may_be_sending) continue;
      connection->may_be_sending = connection->unacknowledged() > 0;
      if (!connection->may_be_sending) continue;
      end_a_crawl(connection->socket);
      check_paces_at_ = now + kBetweenChecksOfPace;
    }
}

// A lane that is busy with small requests spends most of its time on system calls, and this halves them.
void Links::carry_replies(Connection& dialled) {
  Connection* accepted = peers_[dialled.node].accepted.get();
  if (self_.channel == NodeHeader::kConductor || dialled.small_run < kLightRun || dialled.unsent() == 0) return;
  if (accepted == nullptr || !accepted->is_writable() || accepted->unsent() == 0 || accepted->holds_echo) return;
  if (dialled.is_encrypted() != accepted->is_encrypted()) return;  // Only one of them needs checksums.
  dialled.take(*accepted);
  dialled.carried_for = accepted->dial;
}

bool Links::flush() {
  const Instant now = Clock::now();
  if (now >= call_at_) call_again(now);
  if (now >= open_by_) end_late_handshakes(now);
  if (now >= check_paces_at_) check_paces(now);
  for (Connection* connection : unflushed_)
    if (connection->dialled && connection->is_writable()) carry_replies(*connection);
  flow_control_.poll(now);  // Only now, since a Grant must not ride: nothing would make up for its loss.
  for (Connection* connection : unflushed_) {
    connection->listed = false;
    if (connection->is_writable()) transmit(*connection);
  }
  unflushed_.clear();
  if (dropped_.empty()) return false;
  for (const auto& connection : std::exchange(dropped_, {})) {
    flow_control_.close(*connection, now);
    // The peer may never see this one end, but it probes its own while it lacks a reply.
    Connection* accepted = peers_[connection->node].accepted.get();
    if (accepted && accepted->dial == connection->carried_for) drop(*accepted);
    listener_.on_reset(connection->node);
  }
  return true;
}

// ---- Receiving ----

void Links::deliver(Connection& connection, const Message& message, Payload payload) {
  if (connection.is_controlled) {
    if (const auto want = message.as<wire::Want>()) return flow_control_.on_want(connection, *want, Clock::now());
    if (const auto grant = message.as<wire::Grant>()) return flow_control_.on_grant(connection, *grant);
    flow_control_.on_message(connection, message, Clock::now());
  }
  listener_.on_message(connection.node, message, std::move(payload));
}

void Links::on_ready(Connection& connection, std::uint32_t events) {
  using State = Connection::State;
  if (connection.state == State::open && (events & EPOLLOUT) != 0) transmit(connection);
  if (connection.state == State::dropped || (events & ~EPOLLOUT) == 0) return;
  if (connection.state == State::open)
    receive(connection);
  else if ((events & EPOLLERR) != 0)
    drop(connection);  // A kernel may go on dialling after "host unreachable", and tell only epoll, without end.
  else if (connection.state == State::securing)
    secure(connection);
  else
    shake_hands(connection);
}

void Links::shake_hands(Connection& connection) {
  if (connection.call_at != kNever) settle_calls(connection);
  const Handshake::Step step = connection.handshake->advance(connection.socket.get(), secret_);
  if (step == Handshake::Step::failed) return drop(connection);
  if (!connection.is_encrypted()) connection.protect(Tls::Side::dialler, connection.handshake->key(secret_));
  if (step != Handshake::Step::done) return;
  connection.handshake.reset();
  peers_[connection.node].unanswered.reset();
  // Its link may be up for only a moment, in which all the machine's nodes must be reached.
  if (call_at_ != kNever) {
    answering_.insert(connection.machine);
    call_at_ = {};
  }
  connection.state = Connection::State::securing;
  secure(connection);
}

void Links::secure(Connection& connection) {
  const Tls::Step step = connection.secure();
  if (const std::string reason = connection.failure_to_secure(); !reason.empty())
    listener_.on_failed_handshake(connection.node, reason);
  if (step == Tls::Step::failed) drop(connection);
  if (step != Tls::Step::done) return;
  if (connection.dialled) peers_[connection.node].late_handshakes = 0;
  keep_alive(connection.socket, false);
  connection.state = Connection::State::open;
  transmit(connection);
}

void Links::receive(Connection& connection) {
  for (std::size_t total = 0; total < kReadBudget && connection.state == Connection::State::open;) {
    const Reception reception = connection.receive(room_.to_receive(), connection);
    if (connection.found_damage()) ++file_.memory().entry(connection.node).damaged;
    if (reception.has_ended) drop(connection);
    if (!reception.may_have_more) return;
    total += reception.bytes;
  }
}

}  // namespace ferry
