#include "lib/routes/own_socket.h"

namespace ferry {
namespace {

constexpr std::size_t kSmallBytes = 16 * KiB;  // Below this, a system call costs more than the copies that it saves.
constexpr std::size_t kFewGets = 4;
constexpr std::size_t kMostRunBytes = 2 * KiB;  // So that a request fits into its socket at once.

// Every rank of another node may connect to each of an agent's lanes.
bool fits_budget(const Attachment& attachment) {
  const NodeHeader& header = attachment.memory().header();
  const std::uint64_t connections = std::uint64_t{header.shape.ranks - header.shape.local_ranks} * header.lanes;
  return connections > 0 && connections <= attachment.settings().direct_gets;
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
  // These two may be stale, or of different views. The lane then refuses the get, and it goes to the agent.
  const RankEntry& entry = attachment_.memory().entry(owner_of(op.shard));
  const NodeId node = is_unmirrored(op.shard) ? entry.home : entry.primary.load(std::memory_order_relaxed);
  const std::uint32_t epoch = entry.epoch[is_unmirrored(op.shard)].load(std::memory_order_relaxed);
  if (node == kNoNode || node == attachment_.memory().shape().node) return false;

  LaneConnection& connection = connection_to(node, attachment_.channel_of(op.shard));
  if (connection.is_dialling())
    collect_connections();
  else
    connection.dial();

  // A reply that is exactly the caller's one row can be received there.
  MutableBytes into;
  if (pending.handler == nullptr && op.action.runs == 0) into = {pending.rows[0].local, op.action.bytes};
  if (!connection.start(op, epoch, into)) return false;
  pending.transport = &connection;
  in_flight_.track(pending, kind, request);
  return true;
}

LaneConnection& OwnSocketRoute::connection_to(NodeId node, std::uint32_t lane) {
  const auto [entry, is_new] = connections_.try_emplace({node, lane}, attachment_, node, lane);
  if (is_new) in_flight_.add_transport(entry->second);
  return entry->second;
}

// The agent dials, and passes each socket over. Looking for one costs a system call, so it is not done on every get.
void OwnSocketRoute::collect_connections() {
  const Instant now = Clock::now();
  if (now < collect_at_) return;
  collect_at_ = now + 100us;
  Fd socket;
  while (const auto answered = attachment_.take_dialled(socket)) connections_.at(*answered).connect(std::move(socket));
}

}  // namespace ferry
