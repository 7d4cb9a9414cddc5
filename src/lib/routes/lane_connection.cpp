#include "lib/routes/lane_connection.h"

#include <poll.h>

#include "base/sys/futex.h"
#include "base/time/spinner.h"
#include "memory/ops/guess.h"

namespace ferry {
namespace {

constexpr Duration kHandshakeLimit = 5s;

}  // namespace

LaneConnection::LaneConnection(const Attachment& attachment, NodeId node, std::uint32_t lane, MutableBytes room)
    : attachment_(attachment),
      node_(node),
      lane_(lane),
      silence_limit_(std::min<Duration>(100ms, attachment.settings().timeout / 4)),
      room_(room) {}

void LaneConnection::dial() {
  if (channel_.is_securing()) secure();
  if (!channel_.socket && Clock::now() >= dial_at_ && attachment_.ask_to_dial({node_, lane_})) dial_at_ = kNever;
}

void LaneConnection::connect(DialledSocket dialled) try {
  dial_at_ = backoff_.after(Clock::now());
  secured_by_ = Clock::now() + kHandshakeLimit;
  channel_ = MessageChannel(std::move(dialled.socket));
  if (channel_.socket) channel_.protect(Tls::Side::dialler, dialled.key);
} catch (const std::bad_alloc&) {
  channel_ = {};
}

void LaneConnection::secure() {
  const Tls::Step step = channel_.secure();
  if (step == Tls::Step::failed || (step == Tls::Step::waiting && Clock::now() > secured_by_)) connect({});
}

void LaneConnection::hang_up() {
  for (const Get& get : std::exchange(gets_, {}))
    if (get.op != nullptr) pass_to_agent(*get.op);
  response_time_.add(std::exchange(waited_, {}), Clock::now());
  awaited_bytes_ = 0;
  connect({});
}

// ---- Asking ----

bool LaneConnection::start(Op& op, std::uint32_t epoch, MutableBytes into) {
  const std::size_t reply_bytes = sizeof(Message) + op.action.bytes;
  if (awaited_bytes_ + reply_bytes > kDirectGetWindow) progress();
  if (!channel_.socket || watched_ || awaited_bytes_ + reply_bytes > kDirectGetWindow) return false;

  const NodeMemory& memory = attachment_.memory();
  gets_.reserve(std::bit_ceil(gets_.size() + 1));  // Nothing may throw once the get has been sent.
  const wire::Get get{.shard = op.shard,
                      .epoch = epoch,
                      .failures = memory.header().failures,
                      .tag = ++last_tag_,
                      .seal = op.seal,
                      .action = op.action};
  if (!send(get, {memory.at(op.payload), op.action.payload_bytes()})) {
    hang_up();
    return false;
  }
  if (gets_.empty()) heard_at_ = Clock::now();
  gets_.push_back(
      {get.tag, &op, into.empty() ? MutableBytes(memory.at(op.landing), op.action.bytes) : into, epoch == kAnyEpoch});
  awaited_bytes_ += reply_bytes;
  return true;
}

// Returns whether the socket has taken all.
bool LaneConnection::send(const wire::Get& get, Bytes runs) try {
  channel_.append(bytes_of(header_for(get, runs)));
  return channel_.flush(room_, runs) && channel_.unsent() == 0;
} catch (const std::bad_alloc&) {
  return false;
}

bool LaneConnection::has(const Op& op) const { return std::ranges::find(gets_, &op, &Get::op) != gets_.end(); }

bool LaneConnection::cancel(Op& op) {
  const auto get = std::ranges::find(gets_, &op, &Get::op);
  if (get == gets_.end()) return false;
  get->op = nullptr;
  return true;
}

// ---- Receiving ----

void LaneConnection::progress() {
  if (watched_ || gets_.empty()) return;
  while (!gets_.empty() && read_some()) {
  }
  if (!gets_.empty() && Clock::now() - heard_at_ > silence_limit_) hang_up();
}

Reception LaneConnection::receive() try { return channel_.receive(room_, *this); } catch (const std::bad_alloc&) {
  return {.has_ended = true};
}

// Returns whether there may be more.
bool LaneConnection::read_some() {
  const Reception reception = receive();
  if (reception.bytes > 0) {
    heard_at_ = Clock::now();
    attachment_.memory().header().ranks_received.fetch_add(reception.bytes, std::memory_order_relaxed);
  }
  if (channel_.found_damage()) ++attachment_.memory().entry(node_).damaged;
  if (reception.has_ended) hang_up();
  return reception.may_have_more;
}

MutableBytes LaneConnection::landing(const Message& reply) {
  const auto data = reply.as<wire::Data>();
  const auto get = data ? std::ranges::find(gets_, data->tag, &Get::tag) : gets_.end();
  if (get == gets_.end() || get->into.size() != reply.payload_bytes) return {};
  if (get->op != nullptr) return get->into;
  end_get(get->tag, {});  // The lane has let go of it, and the decoder skips the rest.
  return {};
}

void LaneConnection::deliver(const Message& reply, Payload payload) {
  if (const auto data = reply.as<wire::Data>()) {
    end_get(data->tag, data->status == FERRY_OK ? payload.bytes() : Bytes(), data->status == kGuessedRight);
  }
  if (const auto retry = reply.as<wire::Retry>()) {
    refused_at_ = Clock::now();
    end_get(retry->tag, {});
  }
}

// A get is never empty, so one that has neither data nor a right guess goes to the agent.
void LaneConnection::end_get(std::uint64_t tag, Bytes data, bool has_guessed_right) {
  const auto found = std::ranges::find(gets_, tag, &Get::tag);
  if (found == gets_.end()) return;
  Op* const op = found->op;
  const MutableBytes into = found->into;
  const Instant now = Clock::now();
  const bool is_trusted = !found->relies_on_seal || attachment_.memory().header().may_trust_seals(now);
  response_time_.add(std::exchange(waited_, {}), now);
  gets_.erase(found);
  awaited_bytes_ -= sizeof(Message) + into.size();
  if (op == nullptr) return;

  const bool is_guessed = has_guessed_right && op->action.has(Action::conditional);
  if ((data.size() != into.size() && !is_guessed) || !is_trusted) return pass_to_agent(*op);
  if (!is_guessed && data.data() != into.data()) copy_bytes(into.data(), data.data(), data.size());
  if (into.data() != attachment_.memory().at(op->landing)) op->landing = Place{};
  if (op->finish(is_guessed ? Result{.status = kGuessedRight} : Result{})) wake_all(op->state);
  backoff_.reset();
}

// ---- Waiting ----

bool LaneConnection::wait(Lock& lock, Op& op, Duration limit) {
  if (watched_ && cancel(op)) pass_to_agent(op);
  if (!has(op)) return false;
  const Instant began = Clock::now();
  sleep(lock, std::min(limit, silence_limit_));
  waited_ += Clock::now() - began;
  progress();
  return true;
}

void LaneConnection::sleep(Lock& lock, Duration limit) {
  thread_local Spinner spinner;
  pollfd socket{channel_.socket.get(), POLLIN};
  const auto is_ready = [&] { return poll(&socket, 1, 0) > 0; };
  watched_ = true;
  lock.unlock();
  spinner.wait(attachment_.settings().spin, attachment_.memory().header().pace, limit, is_ready, [&] {
    const timespec timeout{limit / 1s, (limit % 1s).count()};
    ppoll(&socket, 1, &timeout, nullptr);
  });
  lock.lock();
  watched_ = false;
}

}  // namespace ferry
