#include "core/replica.h"

#include "memory/arithmetic.h"

namespace ferry {

Replica::Replica(const NodeMemory& memory, Heap& heap, ShardId shard)
    : memory_(memory), heap_(heap), gate_(heap.allocate_gate()) {
  gate_.shard = shard;
  gate_.mirror = kNoNode;
  gate_.log.close();
}

Replica::~Replica() {
  if (abandoned_) return;
  while (!segments_.empty()) drop(segments_.begin()->first);
  heap_.release(gate_);
}

std::byte* Replica::find(SegmentId segment, std::uint64_t reach) const {
  const Extent& extent = gate_.extents[slot_of(segment)];
  const bool found = segment != SegmentId{} && extent.segment == segment && reach <= extent.bytes;
  return found ? memory_.at(extent.place.load()) : nullptr;
}

Result Replica::execute(const Action& action, Bytes payload) {
  if (action.verb == Verb::define) return {0, define(action.segment, action.offset)};
  if (action.verb == Verb::drop) return drop(action.segment), Result{};
  std::byte* base = find(action.segment, reach_of(action, payload));
  if (base == nullptr) return {0, FERRY_ERR_BOUNDS};
  if (action.verb != Verb::reserve) return apply(action, payload, base);
  return {0, heap_.reserve(memory_.place_of(base + action.offset), action.bytes) ? FERRY_OK : FERRY_ERR_NO_MEMORY};
}

ferry_status Replica::define(SegmentId segment, std::uint64_t bytes) {
  if (segment == SegmentId{} || bytes == 0) return FERRY_ERR_ARGUMENT;
  Extent& extent = gate_.extents[slot_of(segment)];
  const Place place = heap_.allocate(bytes);
  if (place == Place{}) return FERRY_ERR_NO_MEMORY;
  drop(extent.segment);  // Left behind if whoever was to drop it failed first.
  segments_[segment] = bytes;
  extent.place = place;
  extent.bytes = bytes;
  extent.segment = segment;
  return FERRY_OK;
}

void Replica::drop(SegmentId segment) {
  const auto entry = segments_.extract(segment);
  if (!entry) return;
  Extent& extent = gate_.extents[slot_of(segment)];
  extent.segment = SegmentId{};
  heap_.release(extent.place, entry.mapped());
}

void Replica::record(NodeId origin, std::uint64_t sequence, std::uint64_t acked, Result result) {
  Progress& progress = filter_[origin];
  progress.applied = sequence;
  auto& results = progress.results;
  results.erase(results.begin(), std::ranges::upper_bound(results, acked, {}, &SavedResult::sequence));
  if (result != Result{}) results.push_back({sequence, result});
}

bool Replica::is_occupied() const {
  const std::uint64_t place = raw(memory_.place_of(&gate_));
  for (std::uint32_t seat = 0; seat < memory_.shape().seats; ++seat)
    for (const auto& hold : memory_.seat(seat).holds)
      if ((hold & ~Seat::kHoldForWriting) == place) return true;
  return !gate_.is_unlocked();
}

bool Replica::has_writer() const {
  const std::uint64_t mark = raw(memory_.place_of(&gate_)) | Seat::kHoldForWriting;
  for (std::uint32_t seat = 0; seat < memory_.shape().seats; ++seat)
    for (const auto& hold : memory_.seat(seat).holds)
      if (hold == mark) return true;
  return !gate_.is_unlocked();
}

void Replica::evict(std::uint32_t seat) {
  const StripeSet stripes = gate_.held_by(holder_in(seat));
  damaged_ |= stripes != 0;
  const std::uint64_t place = raw(memory_.place_of(&gate_));
  for (auto& hold : memory_.seat(seat).holds) {
    if ((hold & ~Seat::kHoldForWriting) != place) continue;
    damaged_ |= (hold & Seat::kHoldForWriting) != 0;
    hold = 0;
  }
  // Readers must not see the half-done write of a copy that has a mirror. Its primary hands over before it next serves.
  if (damaged_ && gate_.mirror != kNoNode) gate_.opening = 0;
  gate_.end_write(stripes);
  gate_.unlock(stripes);
}

}  // namespace ferry
