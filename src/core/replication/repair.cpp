#include "core/replication/repair.h"

#include "base/plant.h"

namespace ferry {
namespace {

constexpr std::uint64_t kSmallChunk = 64 * KiB;

// What an entry counts against the window. Zeros take no room on the wire, but the receiver must find memory for them.
std::size_t cost_of(const wire::LogChunk& chunk) { return weight_of(chunk.range.end - chunk.range.begin); }
std::size_t cost_of(const wire::LogDigest& digest) { return weight_of((digest.range.end - digest.range.begin) / 4); }

// The start of the range, up to a multiple of `block`.
ByteRange head_of(const ByteRange& range, std::uint64_t block) {
  return {range.segment, range.begin, std::min(range.end, round_up(range.begin + 1, block))};
}

}  // namespace

Repair::Repair(LaneContext& context, ShardId shard, Replica& replica, ReplicationLog& log, To to, const Tail& tail)
    : limits_(context.limits),
      replica_(replica),
      log_(log),
      to_(to),
      progress_(context.memory.entry(owner_of(shard)).repair),
      small_chunk_(std::min(kSmallChunk, limits_.image_bytes)) {
  for (const wire::TableRow& row : replica.table()) unsent_.add({row.segment, row.begin, row.end});
  unexamined_ = unsent_;
  progress_.total_kib = unsent_.bytes() / KiB;
  if (to != To::partial_copy) {
    begin(tail);
    return;
  }
  has_joined_ = true;
  if (planted(Bug::merge_without_tail)) return;
  for (const TailWrite& write : tail) log_.append(write.entry, Payload(write.payload.bytes()));
}

void Repair::begin(const Tail& tail) {
  const std::vector<wire::TableRow> table = replica_.table();
  log_.append(wire::LogBegin{.copy_bytes = replica_.bytes()}, Payload(std::as_bytes(std::span(table))));
  replica_.receipts().for_each_image(
      [this](const Action& action, Bytes some) { log_.append(wire::LogImage{.action = action}, Payload(some)); });
  if (!planted(Bug::repair_without_filter))
    for (const auto& [origin, progress] : replica_.filter())
      log_.append(wire::LogFilter{.origin = origin, .applied = progress.applied},
                  Payload(std::as_bytes(std::span(progress.results))));
  if (to_ != To::partner_of_previous || planted(Bug::join_without_tail)) return;
  for (const TailWrite& write : tail)
    unsent_.for_each_row_inside(write.entry.action, write.payload.bytes(), [this](const ByteRange& row) {
      before_join_.add(widened(row, small_chunk_));
      return true;
    });
}

// Until LogBegin is acknowledged, the receiver may decline, or not know of this epoch and drop all that comes. So
// only a little follows it, which is enough for a small shard to be copied in one go.
std::size_t Repair::window() const {
  return log_.durable() == 0 ? std::min(kSmallChunk, limits_.repair_window) : limits_.repair_window;
}

void Repair::advance() {
  if (ended_ || !send_from(before_join_)) return;
  if (!std::exchange(has_joined_, true)) log_.append(wire::LogJoin{});
  if (send_from(differing_)) {
    if (!compares_) send_from(unexamined_);
    while (!unexamined_.empty() && in_flight_ < window()) send_digest();
  }
  progress_.sent_kib = progress_.total_kib - unsent_.bytes() / KiB;
  if (!unsent_.empty()) return;
  log_.append(wire::LogEnd{});
  ended_ = true;
}

// What a write waits for goes before the background, since it may fill the window twice.
bool Repair::clear_way_for(const Action& write, Bytes payload) {
  if (to_ != To::partner_of_previous || planted(Bug::write_before_copy)) return true;
  return unsent_.for_each_row_inside(write, payload, [this](const ByteRange& row) {
    return send_unsent(widened(row, small_chunk_), 2 * limits_.repair_window);
  });
}

void Repair::on_logged(const wire::LogEntry& entry, bool listed) {
  if (std::holds_alternative<wire::LogBegin>(entry)) compares_ = listed;
  if (std::holds_alternative<wire::LogEnd>(entry)) complete_ = true;
  if (const auto* chunk = std::get_if<wire::LogChunk>(&entry)) in_flight_ -= cost_of(*chunk);
  if (const auto* digest = std::get_if<wire::LogDigest>(&entry)) {
    in_flight_ -= cost_of(*digest);
    if (listed)
      unsent_.remove(digest->range);
    else
      differing_.add(digest->range);
  }
}

// These two return whether all of it has been sent.
bool Repair::send_from(ByteSet& wanted) {
  while (const auto range = wanted.first()) {
    const ByteRange head = head_of(*range, log_.durable() == 0 ? small_chunk_ : limits_.image_bytes);
    if (!send_unsent(head, window())) return false;
    wanted.remove(head);
  }
  return true;
}

bool Repair::send_unsent(ByteRange range, std::size_t window) {
  while (const auto part = unsent_.first_in(range)) {
    if (in_flight_ >= window) return false;
    if (still_exists(*part)) send_chunk(head_of(*part, limits_.image_bytes));
  }
  return true;
}

// The bytes are copied, since they may have changed by the time that the entry is sent again.
void Repair::send_chunk(const ByteRange& range) {
  wire::LogChunk chunk{.range = range};
  Payload bytes = read(range);
  if (is_all_zero(bytes.bytes())) bytes = {};
  if (bytes.bytes().size() >= limits_.pack_images_from)
    bytes = wire::pack_image(std::move(bytes), replica_.quantum_of(range.segment), chunk.format);
  log_.append(chunk, std::move(bytes));
  in_flight_ += cost_of(chunk);
  unsent_.remove(range);
}

void Repair::send_digest() {
  const ByteRange head = head_of(*unexamined_.first(), small_chunk_);
  const std::optional<ByteRange> range = unsent_.first_in(head);
  unexamined_.remove({head.segment, head.begin, range ? range->end : head.end});
  if (!range || !still_exists(*range)) return;
  const wire::LogDigest digest{.range = *range, .digest = digest_of(read(*range).bytes())};
  log_.append(digest);
  in_flight_ += cost_of(digest);
}

// A segment may be dropped meanwhile. The receiver has then dropped it too, with its gaps.
bool Repair::still_exists(const ByteRange& range) {
  if (replica_.find(range.segment, range.end) != nullptr) return true;
  unsent_.remove(range.segment);
  return false;
}

Payload Repair::read(const ByteRange& range) const {
  const std::uint32_t bytes = range.end - range.begin;
  return replica_.read({.segment = range.segment, .offset = range.begin, .bytes = bytes}, {});
}

}  // namespace ferry
