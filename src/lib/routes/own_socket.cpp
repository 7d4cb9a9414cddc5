#include "lib/routes/own_socket.h"

namespace ferry {
namespace {

constexpr std::size_t kSmallBytes = 16 * KiB;  // Below this, a system call costs more than the copies that it saves.
constexpr std::size_t kFewGets = 4;
constexpr std::size_t kMostRunBytes = 2 * KiB;  // So that a request fits into its socket at once.

// Every rank of another node may connect to each lane. A lane with many connections finds one get on each, where
// agents would have sent it batches.
bool fits_budget(const Attachment& attachment) {
  const NodeShape& shape = attachment.memory().shape();
  const std::uint32_t connections = shape.ranks - shape.local_ranks;
  return connections > 0 && connections <= attachment.settings().direct_gets;
}

// On a socket the primary asks its mirror, which takes a second round trip. The agent asks both at once
// (core/lane/mirror_witnesses.h), and is no slower even on loopback. journal/witnesses.md has the figures.
bool is_worth_a_witness(const NodeMemory& memory, const Op& get) {
  return !get.action.has(Action::sealed) && !is_unmirrored(get.shard) && memory.header().doubts_membership;
}

// Either may be null.
LaneConnection* better(LaneConnection* primary, LaneConnection* mirror) {
  if (primary == nullptr || mirror == nullptr) return primary != nullptr ? primary : mirror;
  const Instant now = Clock::now();
  return mirror->expected_wait(now) < primary->expected_wait(now) ? mirror : primary;
}

// Empty if the reply must land in the op's buffer instead.
MutableBytes landing_in_callers_buffer(const PendingOp& pending) {
  const Action& get = pending.op->action;
  if (pending.handler != nullptr || !Piece(pending.rows, get.bytes).is_dense_locally()) return {};
  return {pending.rows[0].local, get.bytes};
}

}  // namespace

OwnSocketRoute::OwnSocketRoute(const Attachment& attachment, InFlight& in_flight)
    : attachment_(attachment), in_flight_(in_flight), enabled_(fits_budget(attachment)), lone_gets_(kFewGets) {}

// The agent sends a window of small gets with one system call. A rank that has just issued one will likely do so again,
// so the first few of its next window go to the agent too.
bool OwnSocketRoute::pays(const Action& get) {
  if (!enabled_ || get.payload_bytes() > kMostRunBytes) return false;
  if (get.bytes >= kSmallBytes) return true;
  lone_gets_ = in_flight_.gets() >= kFewGets ? 0 : lone_gets_ + 1;
  return lone_gets_ > kFewGets;
}

bool OwnSocketRoute::send(PendingOp& pending, PendingOp::Kind kind, RequestId request) {
  Op& op = *pending.op;
  // These may be stale, or of different views. The lane then refuses the get, and it goes to the agent.
  const NodeMemory& memory = attachment_.memory();
  const ShardEntry& entry = memory.entry(op.shard);
  const NodeId primary = attachment_.holders_of(op.shard)[0];
  std::uint32_t epoch = entry.epoch.load(std::memory_order_relaxed);
  if (primary == memory.shape().node || epoch == kAnyEpoch) return false;
  if (is_worth_a_witness(memory, op)) return false;

  const std::uint32_t lane = attachment_.channel_of(op.shard);
  LaneConnection* connection = op.seal ? nullptr : connection_for_any_shard(primary);
  if (connection == nullptr) connection = ready_connection(primary, lane);
  if (op.seal && !is_unmirrored(op.shard) && memory.header().may_trust_seals(Clock::now())) {
    epoch = kAnyEpoch;
    if (const NodeId standby = entry.standby.load(std::memory_order_relaxed); standby != kNoNode)
      connection = better(connection, ready_connection(standby, lane));
  }
  if (connection == nullptr) return false;

  if (!connection->start(op, epoch, landing_in_callers_buffer(pending))) return false;
  pending.transport = connection;
  in_flight_.track(pending, kind, request);
  return true;
}

// Each rank asks the lane of its own number, so that lanes share the gets evenly, however hot one block is.
LaneConnection* OwnSocketRoute::connection_for_any_shard(NodeId node) {
  LaneConnection* connection = ready_connection(node, attachment_.channel_of(shard_of(attachment_.rank())));
  return connection != nullptr && connection->suits_any_shard() ? connection : nullptr;
}

// Null while there is none, and then one is dialled.
LaneConnection* OwnSocketRoute::ready_connection(NodeId node, std::uint32_t lane) {
  if (node == kNoNode || node == attachment_.memory().shape().node) return nullptr;
  LaneConnection& connection = connection_to(node, lane);
  if (connection.is_dialling())
    collect_connections();
  else
    connection.dial();
  return connection.is_connected() ? &connection : nullptr;
}

LaneConnection& OwnSocketRoute::connection_to(NodeId node, std::uint32_t lane) {
  if (!room_) room_ = std::make_unique_for_overwrite<std::byte[]>(LaneConnection::kRoomBytes);
  const MutableBytes room(room_.get(), LaneConnection::kRoomBytes);
  const auto [entry, is_new] = connections_.try_emplace({node, lane}, attachment_, node, lane, room);
  try {
    if (is_new) in_flight_.add_transport(entry->second);
  } catch (const std::bad_alloc&) {
    connections_.erase(entry);  // No test of a request would ever look at it.
    throw;
  }
  return entry->second;
}

// The agent dials, and passes each socket over. Looking for one costs a system call, so it is not done on every get.
void OwnSocketRoute::collect_connections() {
  const Instant now = Clock::now();
  if (now < collect_at_) return;
  collect_at_ = now + 100us;
  DialledSocket socket;
  while (const auto answered = attachment_.take_dialled(socket)) connections_.at(*answered).connect(std::move(socket));
}

}  // namespace ferry
