#include "core/replication/repair.h"

#include <cmath>

#include "base/debug/check.h"
#include "base/debug/plant.h"
#include "core/replication/digest.h"

namespace ferry {
namespace {

constexpr std::size_t kSmallChunk = 64 * KiB;
constexpr Duration kPacedQueue = 125ms;  // About so long do others wait behind a repair that nothing waits for.

// What an entry counts against the window. Zeros and digests take no room on the wire, but as much work as bytes.
std::size_t cost_of(const wire::LogChunk& chunk) { return weight_of(chunk.range.end - chunk.range.begin); }
std::size_t cost_of(const wire::LogDigest& digest) { return weight_of(digest.range.end - digest.range.begin); }
std::size_t cost_of(const wire::LogTail& write) { return weight_of(write.action.bytes); }
std::size_t cost_of(const auto&) { return 0; }

}  // namespace

Repair::Repair(LaneContext& context, ShardId shard, Replica& replica, ReplicationLog& log, const Tail* tail)
    : context_(context),
      limits_(context.limits),
      shard_(shard),
      replica_(replica),
      log_(log),
      progress_(context.memory.entry(shard).repair),
      stage_(tail ? Stage::joining : Stage::filling),
      tail_(tail) {
  if (tail) {
    // If a write is in both tails, the two copies may have it in different places.
    std::map<NodeId, std::uint64_t> before_tail;
    for (const TailWrite& write : *tail) before_tail.try_emplace(write.entry.origin, write.entry.sequence - 1);
    for (const auto& [origin, progress] : replica.filter()) before_tail.try_emplace(origin, progress.applied);
    for (const auto& [origin, applied] : before_tail) send(wire::LogFilter{.origin = origin, .applied = applied});
    return;
  }
  const std::vector<wire::TableRow> table = replica.table();
  unsent_ = BlockSet(table, limits_.block_bytes());
  progress_.total_kib = unsent_.bytes() / KiB;
  send(wire::LogBegin{.copy_bytes = replica.bytes()}, Payload(std::as_bytes(std::span(table))));
  const auto send_image = [this](const Action& action, Bytes some) {
    log_.append(wire::LogImage{.action = action}, Payload(some));
  };
  replica_.receipts().for_each_image(send_image);
  replica_.gathered().for_each_image(send_image);
  if (!planted(Bug::repair_without_filter))
    for (const auto& [origin, progress] : replica.filter())
      send(wire::LogFilter{.origin = origin, .applied = progress.applied},
           Payload(std::as_bytes(std::span(progress.results))));
}

// Until its first acknowledgement, the receiver may decline, or not know of this log and drop all that comes. So only
// a little is sent, which is enough for a small shard to be copied in one go.
bool Repair::has_room() const {
  if (is_paced() && double(in_flight_) >= lately_delivered() + kMaxPayload) return false;
  return in_flight_ < (log_.durable() == 0 ? std::min(kSmallChunk, limits_.repair_window) : limits_.repair_window);
}

// Such a repair still takes what the link can carry, but builds no long queue before it.
bool Repair::is_paced() const {
  const Placement shard = context_.view->placement(shard_);
  return !is_awaited_ && shard.is_being_repaired() && !shard.rejoining && shard.mirror != kNoNode &&
         context_.view->are_apart(shard.primary, shard.mirror);
}

double Repair::lately_delivered() const {
  const Duration span = kPacedQueue + 2 * context_.memory.header().pace.round_trip.load();
  return delivered_ * std::exp(-1.0 * (context_.outbox.now() - delivered_at_) / span);
}

void Repair::advance() {
  if (stage_ == Stage::joining) send_tail();
  if (stage_ == Stage::filling && !gives_way()) sweep();
}

void Repair::send_tail() {
  for (; tail_sent_ < tail_->size() && !planted(Bug::join_without_tail); ++tail_sent_) {
    if (!has_room()) return;
    const auto& [write, payload] = (*tail_)[tail_sent_];
    wire::LogTail entry{write};
    // A local rank's sum has no result here.
    if (!write.action.receipt.is_empty() && replica_.receipts().is_inexact()) entry.action.receipt.inexact = true;
    send(entry, Payload(payload.bytes()));
  }
  // Only then are the allocations undone here that the receiver has refused.
  if (tail_sent_ > 0 && log_.durable() < log_.end()) return;
  send(wire::LogJoin{});
  stage_ = Stage::sent;
}

// A copy can wait for those that come before it, unless one of its holders is about to vanish. It does so only once,
// and not for long, since a repair whose sender is silent never ends.
bool Repair::gives_way() {
  const View& view = *context_.view;
  const Placement shard = view.placement(shard_);
  if (view.is_leaving(shard.primary) || view.is_leaving(shard.mirror)) return false;
  const Instant now = context_.outbox.now();
  RepairOrder& order = context_.repair_order;
  const auto is_busy = [&](NodeId node) { return order.has_urgent_beside(view, node); };
  const bool comes_later =
      shard.serves() ? order.has_any(view) : is_paced() && (is_busy(shard.primary) || is_busy(shard.mirror));
  if (now >= gives_way_until_ || !comes_later) return false;
  gives_way_until_ =
      context_.set_alarm(std::min(gives_way_until_, now + RepairOrder::kMostLeases * view.rules().lease));
  return true;
}

// A shard that waits for its repair has nothing to gain from a rest.
void Repair::sweep() {
  RepairPace& pace = context_.repair_pace;
  const Instant now = context_.outbox.now();
  const std::size_t before = in_flight_;
  const std::size_t allowance = context_.view->placement(shard_).serves() ? pace.allowance(now) : SIZE_MAX;
  if (allowance == 0) context_.set_alarm(pace.next_step());
  while (has_room() && in_flight_ - before < allowance) {
    if (const auto blocks = take_unsent(differing_)) {
      send_chunk(*blocks);
      continue;
    }
    const std::size_t most = compares_ || log_.durable() == 0 ? kSmallChunk : kMaxPayload;
    const auto blocks = unsent_.next_after(swept_, std::min(most, limits_.image_bytes));
    if (!blocks) break;
    swept_ = *blocks;
    compares_ ? send_digest(swept_) : send_chunk(swept_);
  }
  if (in_flight_ > before) {
    pace.on_step(now);
    step_ends_at_ = log_.end();
  }
  progress_.sent_kib = progress_.total_kib - unsent_.bytes() / KiB;
  if (!unsent_.empty()) return;
  send(wire::LogEnd{});
  stage_ = Stage::sent;
}

void Repair::on_logged(const wire::LogEntry& entry, bool listed) {
  const std::size_t cost = std::visit([](const auto& body) { return cost_of(body); }, entry);
  FERRY_CHECK(cost <= in_flight_);
  in_flight_ -= cost;
  delivered_ = lately_delivered() + double(cost);
  delivered_at_ = context_.outbox.now();
  FERRY_CHECK(!std::holds_alternative<wire::LogEnd>(entry) || (unsent_.empty() && in_flight_ == 0));
  if (position_of(entry).index == step_ends_at_) context_.repair_pace.on_step_acknowledged(context_.outbox.now());
  if (std::holds_alternative<wire::LogBegin>(entry)) compares_ = listed;
  if (std::holds_alternative<wire::LogEnd>(entry)) stage_ = Stage::whole;
  if (const auto* digest = std::get_if<wire::LogDigest>(&entry))
    listed ? unsent_.remove(digest->range) : differing_.push_back(digest->range);
}

// ---- Chunks ----

// At most one chunk's worth, from the front of the list. Blocks that have been sent meanwhile are skipped.
std::optional<ByteRange> Repair::take_unsent(Ranges& ranges) {
  for (; !ranges.empty(); ranges.pop_front())
    if (auto blocks = unsent_.first_in(ranges.front())) {
      blocks->end = std::min(blocks->end, blocks->begin + limits_.image_bytes);
      ranges.front().begin = blocks->end;
      if (blocks->end >= ranges.front().end) ranges.pop_front();
      return blocks;
    }
  return std::nullopt;
}

template <class Entry>
void Repair::send(const Entry& entry, Payload payload) {
  log_.append(entry, std::move(payload));
  in_flight_ += cost_of(entry);
}

// The bytes are copied, since they may have changed by the time that the entry is sent again, and an open access
// may change them even while they are packed.
void Repair::send_chunk(const ByteRange& blocks) {
  if (!still_exists(blocks)) return;
  wire::LogChunk chunk{.range = blocks};
  Payload bytes = read(blocks);
  bytes = is_all_zero(bytes.bytes()) ? Payload() : std::move(bytes).keep();
  if (bytes.bytes().size() >= limits_.pack_images_from)
    bytes = wire::pack_image(std::move(bytes), replica_.quantum_of(blocks.segment), chunk.format);
  send(chunk, std::move(bytes));
  unsent_.remove(blocks);
}

void Repair::send_digest(const ByteRange& blocks) {
  if (still_exists(blocks)) send(wire::LogDigest{.range = blocks, .digest = digest_of(read(blocks).bytes())});
}

// A segment may be dropped meanwhile. The receiver has then dropped it too, with its absent blocks.
bool Repair::still_exists(const ByteRange& blocks) {
  if (replica_.find(blocks.segment, blocks.end) != nullptr) return true;
  unsent_.remove(blocks.segment);
  return false;
}

Payload Repair::read(const ByteRange& range) const {
  const std::uint32_t bytes = range.end - range.begin;
  return replica_.read({.segment = range.segment, .offset = range.begin, .bytes = bytes}, {});
}

}  // namespace ferry
