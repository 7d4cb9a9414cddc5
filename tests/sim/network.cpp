#include "sim/network.h"

#include "sim/pages.h"
#include "wire/decoder.h"
#include "wire/frame.h"

namespace ferry::sim {

Network::Network(World& world, const Config& config) : world_(world), config_(config) {
  before_discard = [this](Bytes pages) { unlink(pages); };
}

Network::~Network() { before_discard = nullptr; }

// Whole huge pages leave the file, and keep their bytes for whoever has borrowed them. A part of one is zeroed in
// place.
void Network::unlink(Bytes pages) {
  std::erase_if(lending_, [](const auto& lender) { return lender->requests.empty() && lender->replies.empty(); });
  for (const auto& connection : lending_)
    for (auto* pipe : {&connection->requests, &connection->replies})
      for (Packet& packet : *pipe) {
        const std::uintptr_t offset = std::uintptr_t(packet.lent.data()) - std::uintptr_t(pages.data());
        if (offset >= pages.size() || offset + packet.lent.size() > pages.size()) continue;
        if (pages.size() % kHugePageBytes == 0) end_loan(packet);
      }
}

void Network::begin_loan(const std::shared_ptr<Connection>& connection, Packet& packet, Bytes payload) {
  packet.lent = payload;
  if (std::ranges::count(lending_, connection) == 0) lending_.push_back(connection);
}

void Network::end_loan(Packet& packet) {
  const Bytes lent = std::exchange(packet.lent, {});
  world_.require(lent.empty() || std::ranges::equal(lent, packet.payload), "bytes changed while they were lent");
}

void Network::request(Port& from, NodeId to, Port* listener, const Message& message, Bytes payload, Handling handling) {
  auto& connection = from.dialled[raw(to)];
  if (!connection) {
    const bool heard = listener != nullptr && !listener->closed && has_descriptor(from.node) && has_descriptor(to);
    connection = std::make_shared<Connection>(Connection{&from, heard ? listener : nullptr, to});
    connection->broken = !heard;
    if (heard) listener->accepted.push_back(connection);
  }
  if (connection->broken) return notify(*connection);
  if (!carries(connection, false, payload)) return;
  push(connection->requests, from, *connection->acceptor, message, payload);
  if (handling == Handling::borrow) begin_loan(connection, connection->requests.back(), payload);
}

void Network::reply(Port& from, NodeId to, const Message& message, Bytes payload, Handling handling, bool may_ride) {
  const auto& connection = from.answering[raw(to)];
  if (!connection || connection->broken) return;
  if (const auto& carrier = from.dialled[raw(to)]; may_ride && handling == Handling::copy && carrier &&
                                                   carrier->acceptor == connection->dialler &&
                                                   world_.random.one_in(4)) {
    carrier->carried_for = connection;
    if (carrier->broken) return notify(*carrier);
    if (carries(carrier, false, payload)) push(carrier->requests, from, *carrier->acceptor, message, payload);
    return;
  }
  if (!carries(connection, true, payload)) return;
  push(connection->replies, from, *connection->dialler, message, payload);
  if (handling == Handling::borrow) begin_loan(connection, connection->replies.back(), payload);
}

bool Network::carries(const std::shared_ptr<Connection>& connection, bool is_reply, Bytes payload) {
  const Large fate = large_[raw(connection->dialler->node)][raw(connection->to)][is_reply];
  if (connection->jammed[is_reply]) return false;
  if (fate == Large::passes || payload.size() < kLargePayload) return true;
  connection->jammed[is_reply] = true;
  const Duration delay = fate == Large::vanishes ? config_.rules.lease * 3 / 2 : config_.latency;
  world_.after(delay, [=, this] { sever(*connection, !is_reply || fate == Large::is_damaged); });
  return false;
}

bool Network::has_descriptor(NodeId node) {
  refused_[raw(node)] |= denied_[raw(node)];
  return !denied_[raw(node)];
}

void Network::send_datagram(const Port& from, Port& to, const Message& message) {
  Random& random = world_.random;
  if (!config_.datagrams || is_cut(from.node, to.node) || to.closed) return;
  const auto arrive_after = [&](Duration delay) {
    to.datagrams.insert({world_.now() + delay, {&from, message}});
    to.owner.wake_at(world_.now() + delay);
  };
  if (!random.one_in(16)) arrive_after(random.up_to(config_.latency) + extra_[raw(from.node)][raw(to.node)]);
  if (random.one_in(8)) arrive_after(random.any_scale_up_to(config_.replay));
}

std::size_t Network::replies_in_flight(const Port& from, NodeId to) const {
  const auto& connection = from.answering[raw(to)];
  return connection && !connection->broken ? connection->replies.size() : 0;
}

void Network::push(std::deque<Packet>& pipe, const Port& from, Port& to, const Message& message, Bytes payload) {
  const Time arrival = world_.now() + world_.random.up_to(config_.latency) + extra_[raw(from.node)][raw(to.node)];
  pipe.push_back({arrival, header_for(message, payload), {payload.begin(), payload.end()}});
  world_.require(message.payload_checksum == 0 || message.payload_checksum == payload_checksum_of(payload),
                 "a payload is sent with the checksum of other bytes");
  const std::uint32_t one_in = damage_[raw(from.node)][raw(to.node)];
  pipe.back().damaged = one_in != 0 && world_.random.one_in(one_in);
  if (pipe.size() == 1 && !is_stalled(from.node, to.node)) to.owner.wake_at(arrival);
}

Time Network::receive(Port& port, Receiver& receiver) {
  const Time now = world_.now();
  Time next = kForever;
  const auto has_arrived = [&](std::deque<Packet>& pipe, NodeId from) {
    if (pipe.empty() || is_stalled(from, port.node)) return false;
    if (pipe.front().arrival > now) next = std::min(next, pipe.front().arrival);
    return pipe.front().arrival <= now;
  };

  // What is left of an old connection may arrive among the requests of a new one.
  for (const auto& connection : port.accepted)
    for (const Port& from = *connection->dialler; has_arrived(connection->requests, from.node);) {
      if (!connection->broken) port.answering[raw(from.node)] = connection;
      hand_over(*connection, connection->requests, from, receiver);
    }
  const auto has_ended = [](const auto& old) { return old->broken && old->requests.empty(); };
  for (const auto& connection : port.accepted)
    if (has_ended(connection) && connection->acceptor_knows) receiver.on_reset(connection->dialler->node);
  std::erase_if(port.accepted, has_ended);

  for (auto& connection : port.dialled) {
    if (!connection) continue;
    while (has_arrived(connection->replies, connection->to))
      hand_over(*connection, connection->replies, *connection->acceptor, receiver);
    if (connection->reset_at > now) {
      next = std::min(next, connection->reset_at);
      continue;
    }
    if (const auto other = connection->carried_for.lock()) sever(*other, world_.random.one_in(2));
    receiver.on_reset(std::exchange(connection, nullptr)->to);
  }

  for (auto& waiting = port.datagrams; !waiting.empty() && waiting.begin()->first <= now;) {
    const auto [from, message] = waiting.extract(waiting.begin()).mapped();
    receiver.on_packet(*from, {now, message});
  }
  return port.datagrams.empty() ? next : std::min(next, port.datagrams.begin()->first);
}

// Flow control holds a lane's messages back, and lets later ones pass. The times of arrival are the coin, and stay in
// their places.
void Network::overtake(std::deque<Packet>& pipe) {
  const auto shard_of = [](const Packet& packet) { return packet.message.handling().in_order_for; };
  const auto may_be_held = [&](const Packet& packet) { return shard_of(packet) || packet.message.is<wire::Data>(); };
  if (pipe.front().arrival.count() % 4 != 0) return;
  for (auto later = pipe.begin(); later != pipe.end() && later - pipe.begin() < 8; ++later) {
    const auto must_precede = [&](const Packet& held) { return shard_of(held) && shard_of(held) == shard_of(*later); };
    if (later != pipe.begin() && std::none_of(pipe.begin(), later, must_precede)) {
      for (; later != pipe.begin(); --later) {
        std::swap(*later, later[-1]);
        std::swap(later->arrival, later[-1].arrival);
      }
      return;
    }
    if (!may_be_held(*later)) return;
  }
}

void Network::hand_over(Connection& connection, std::deque<Packet>& pipe, const Port& from, Receiver& receiver) {
  overtake(pipe);
  Packet& packet = pipe.front();
  end_loan(packet);
  if (!packet.damaged) {
    receiver.on_packet(from, packet);
  } else if (!decode_damaged(packet, from, receiver)) {
    world_.trace("a damaged packet from n{} ends its connection", raw(from.node));
    pipe.clear();
    return sever(connection, &pipe == &connection.replies || world_.random.one_in(2));
  }
  pipe.pop_front();
}

// It comes in two parts, so that the data of a get may land in place before the damage is found.
bool Network::decode_damaged(const Packet& packet, const Port& from, Receiver& receiver) {
  struct Sink final : Decoder::Sink {
    Sink(const Port& from, Receiver& receiver) : from(from), receiver(receiver) {}
    MutableBytes landing(const Message& message) override { return receiver.landing(from, message); }
    void deliver(const Message& message, Payload payload) override {
      receiver.on_packet(from, {{}, message, {payload.bytes().begin(), payload.bytes().end()}});
    }
    const Port& from;
    Receiver& receiver;
  } sink(from, receiver);

  std::vector<std::byte> bytes(bytes_of(packet.message).begin(), bytes_of(packet.message).end());
  bytes.insert(bytes.end(), packet.payload.begin(), packet.payload.end());
  bytes[world_.random.below(bytes.size())] ^= std::byte(1 << world_.random.below(8));
  const std::size_t first = world_.random.below(bytes.size() + 1);
  Decoder decoder;
  return decoder.feed(Bytes(bytes).first(first), sink) && decoder.feed(Bytes(bytes).subspan(first), sink);
}

void Network::sever(Connection& connection, bool noticed) {
  if (!std::exchange(connection.broken, true))
    for (auto* pipe : {&connection.requests, &connection.replies}) pipe->resize(world_.random.below(pipe->size() + 1));
  if (noticed) notify(connection);
  // If replies are lost, one end at least knows: the acceptor has hung up, or the dialler's bytes go unacknowledged.
  const bool must_know = !noticed && !connection.carried_for.expired();
  if (connection.acceptor == nullptr || !(must_know || world_.random.one_in(4))) return;
  connection.acceptor_knows = true;
  connection.acceptor->owner.wake_at(world_.now());
}

void Network::notify(Connection& connection) {
  connection.reset_at = std::min(connection.reset_at, world_.now() + world_.random.up_to(2 * config_.latency));
  connection.dialler->owner.wake_at(connection.reset_at);
}

void Network::close(Port& port, bool silently) {
  port.closed = true;
  for (const auto& connection : port.accepted) sever(*connection, !silently);
  for (const auto& connection : port.dialled)
    if (connection) sever(*connection, false);
}

void Network::reset(NodeId dialler, NodeId acceptor, bool noticed) {
  for (Port* port : ports_)
    if (port->node == dialler && port->dialled[raw(acceptor)]) sever(*port->dialled[raw(acceptor)], noticed);
}

void Network::reset_all_of(Port& port) {
  for (const auto& connection : std::vector(port.accepted)) sever(*connection, true);
  for (const auto& connection : port.dialled)
    if (connection) sever(*connection, true);
}

void Network::mend(NodeId from, NodeId to) {
  int& cuts = cuts_[raw(from)][raw(to)];
  if (cuts > 0 && --cuts == 0) wake_all();
}

void Network::back_off(NodeId from, NodeId to, Duration duration) {
  Time& resend_at = resend_at_[raw(from)][raw(to)];
  resend_at = std::max(resend_at, world_.now() + duration);
  world_.after(duration, [this] { wake_all(); });
}

void Network::heal() {
  std::memset(large_, 0, sizeof large_);
  std::ranges::fill(denied_, false);
  for (auto& row : resend_at_) std::ranges::fill(row, Time{});
  std::memset(damage_, 0, sizeof damage_);
  std::memset(cuts_, 0, sizeof cuts_);
  for (auto& row : extra_) std::ranges::fill(row, Duration{});
  wake_all();
}

// Only those for whom something is waiting, so that healing hides no lost wake-up.
void Network::wake_all() {
  for (Port* port : ports_)
    for (const auto& connection : port->accepted)
      if (!connection->requests.empty()) port->owner.wake_at(world_.now());
  for (Port* port : ports_)
    for (const auto& connection : port->dialled)
      if (connection && !connection->replies.empty()) port->owner.wake_at(world_.now());
}

}  // namespace ferry::sim
