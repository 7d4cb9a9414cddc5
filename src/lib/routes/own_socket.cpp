#include "lib/routes/own_socket.h"

namespace ferry {
namespace {

constexpr std::size_t kSmallBytes = 16 * KiB;  // Below this, a system call costs more than the copies that it saves.
constexpr std::size_t kFewGets = 4;
constexpr std::size_t kMostRunBytes = 2 * KiB;  // So that a request fits into its socket at once.

// Every rank of another node may connect to each of an agent's lanes.
bool fits_budget(const Attachment& attachment) {
  const NodeHeader& header = attachment.memory().header();
  const std::uint64_t connections = std::uint64_t{header.shape.ranks - header.shape.seats} * header.lanes;
  return connections > 0 && connections <= attachment.settings().direct_gets;
}

}  // namespace

DirectGets::DirectGets(const Attachment& attachment)
    : attachment_(attachment), on_(fits_budget(attachment)), calm_gets_(kFewGets) {}

// The agent sends a window of small gets with one system call. A rank that has just issued one will likely do so again,
// so the first few of its next window go to the agent too.
bool DirectGets::suit(const Action& get, std::size_t others) {
  if (!on_ || get.payload_bytes() > kMostRunBytes) return false;
  if (get.bytes >= kSmallBytes) return true;
  calm_gets_ = others >= kFewGets ? 0 : calm_gets_ + 1;
  return calm_gets_ > kFewGets;
}

Shortcut* DirectGets::start(Op& op, MutableBytes into) {
  // These two may be stale, or of different views. The lane then refuses the get.
  const RankEntry& entry = attachment_.memory().entry(owner_of(op.shard));
  const NodeId node = is_pinned(op.shard) ? entry.home : entry.primary.load(std::memory_order_relaxed);
  const std::uint32_t epoch = entry.epoch[is_pinned(op.shard)].load(std::memory_order_relaxed);
  if (node == kNoNode || node == attachment_.memory().shape().node) return nullptr;

  const std::uint32_t lane = attachment_.channel_of(op.shard);
  Shortcut& shortcut = shortcuts_.try_emplace({node, lane}, attachment_, node, lane).first->second;
  shortcut.is_dialling() ? collect_connections() : shortcut.dial();
  return shortcut.start(op, epoch, into) ? &shortcut : nullptr;
}

void DirectGets::collect_connections() {
  const Instant now = Clock::now();
  if (now < collect_at_) return;
  collect_at_ = now + 100us;
  for (Fd socket; const auto answered = attachment_.take_dialled(socket);)
    shortcuts_.at(*answered).connect(std::move(socket));
}

void DirectGets::receive() {
  for (auto& [lane, shortcut] : shortcuts_) shortcut.receive();
}

}  // namespace ferry
