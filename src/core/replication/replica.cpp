#include "core/replication/replica.h"

#include "base/debug/check.h"
#include "memory/ops/arithmetic.h"
#include "memory/ops/load_whole.h"

namespace ferry {

Replica::Replica(const NodeMemory& memory, Heap& heap, Gate& gate, ShardId shard)
    : memory_(memory), heap_(heap), gate_(gate) {
  gate_.shard = shard;
  gate_.mirror = kNoNode;
  gate_.log.close();
}

Replica::~Replica() {
  close_mirror();
  heap_.give_back(earmarked_);
  if (abandoned_) return;
  while (!segments_.empty()) drop(segments_.begin()->first);
  for (const MutableBytes pages : remnants_) heap_.release(memory_.place_of(pages.data()), pages.size());
  heap_.release(gate_);
}

std::byte* Replica::find(SegmentId segment, std::uint64_t reach) const {
  const Extent& extent = gate_.extents[slot_of(segment)];
  const bool found = segment != SegmentId{} && extent.segment == segment && reach <= extent.bytes;
  return found ? memory_.at(extent.place.load()) : nullptr;
}

Payload Replica::read(const Action& get, Bytes runs) const {
  if (get.has(Action::receipts)) return receipts_.list(get);
  const std::byte* base = find(get.segment, reach_of(get, runs));
  const bool shadowed = !stalled_.empty() && is_shadowed(range_of(get, runs));
  if (get.runs == 0 && !shadowed && is_in_words(base + get.offset, get.bytes))
    return Payload({base + get.offset, get.bytes});
  Payload data = Payload::allocate(get.bytes);
  if (shadowed)
    for_each_row(get, runs, [&](std::uint64_t offset, std::size_t packed, std::size_t size) {
      read_row(get.segment, base, offset, {data.storage() + packed, size});
    });
  else
    gather(get, runs, base, data.storage());
  return data;
}

Result Replica::execute(const Action& action, Bytes payload, Result elsewhere) {
  FERRY_CHECK(action.verb != Verb::get);
  if (action.verb == Verb::define) {
    // Repairs may have taken the last page, and without its next pool the job would end.
    const bool may_overdraw = action.has(Action::receipts) && memory_.header().failures > 0;
    const ferry_status status = define(action.segment, action.offset, may_overdraw);
    if (status == FERRY_OK) quanta_[action.segment] = {action.quantum_exponent, action.has(Action::exact)};
    if (status == FERRY_OK && action.has(Action::receipts)) receipts_.reset(action);
    return {0, status};
  }
  if (action.verb == Verb::drop) drop(action.segment);
  if (action.verb == Verb::tallies) receipts_.on_image(action, payload);
  if (action.verb == Verb::drop || action.verb == Verb::tallies) return {};
  std::byte* base = find(action.segment, reach_of(action, payload));
  if (base != nullptr && action.awaits_more()) return gathered_.keep(action, payload), Result{};
  const auto earlier = action.in_stretch ? gathered_.take(action) : GatheredRows::KeptPieces();
  if (base == nullptr) return {0, FERRY_ERR_BOUNDS};
  for (const auto& [put, bytes] : earlier)
    if (action.stretch().contains({put.segment, put.offset, put.offset + put.bytes}))
      execute_on_bytes(put, bytes.bytes(), base, {});
  const Result result = execute_on_bytes(action, payload, base, elsewhere);
  receipts_.on_sum(action);
  receipts_.on_result(action, result);
  return result;
}

Result Replica::execute_on_bytes(const Action& action, Bytes payload, std::byte* base, Result elsewhere) {
  if (!absent().empty() && partial_.lacks_bytes_of(action, payload))
    return partial_.apply(action, payload, base, elsewhere);
  if (!stalled_.empty() && is_shadowed(range_of(action, payload))) return execute_with_shadows(action, payload, base);
  if (action.verb != Verb::reserve) return apply(action, payload, base);
  return {0, reserve(action.segment, action.offset, action.bytes)};
}

ferry_status Replica::reserve(SegmentId segment, std::uint64_t start, std::uint64_t bytes) {
  const ByteRange range{segment, start, start + bytes};
  if (!populate(range)) return FERRY_ERR_NO_MEMORY;
  note_backed(range);
  return FERRY_OK;
}

bool Replica::populate(const ByteRange& range) {
  const std::uint64_t start = range.begin - range.begin % kPageBytes;
  return heap_.reserve(memory_.place_of(find(range.segment, range.end) + start), range.end - start, earmarked_);
}

// Ranges that touch the new one become part of it.
void Replica::note_backed(const ByteRange& range) {
  auto [segment, start, end] = range;
  Ranges& ranges = backed_.at(segment);
  for (auto after = ranges.upper_bound(end); after != ranges.begin() && std::prev(after)->second >= start;) {
    const auto touching = std::prev(after);
    start = std::min(start, touching->first);
    end = std::max(end, touching->second);
    ranges.erase(touching);
  }
  if (start < end) ranges[start] = end;
}

wire::Quantum Replica::quantum_of(SegmentId segment) const {
  const auto found = quanta_.find(segment);
  return found == quanta_.end() ? wire::Quantum{} : found->second;
}

ferry_status Replica::define(SegmentId segment, std::uint64_t bytes, bool may_overdraw) {
  if (segment == SegmentId{} || bytes == 0) return FERRY_ERR_ARGUMENT;
  Place place = heap_.allocate(bytes, earmarked_);
  if (place == Place{} && may_overdraw) place = heap_.overdraw(bytes);
  if (place == Place{}) return FERRY_ERR_NO_MEMORY;
  install(segment, bytes, place);
  return FERRY_OK;
}

void Replica::install(SegmentId segment, std::uint64_t bytes, Place place) {
  Extent& extent = gate_.extents[slot_of(segment)];
  drop(extent.segment);  // Left behind if whoever was to drop it failed first.
  segments_[segment] = bytes;
  backed_[segment] = {};
  bytes_ += round_up(bytes, kPageBytes);
  extent.place = place;
  extent.bytes = bytes;
  extent.segment = segment;
}

void Replica::drop(SegmentId segment) {
  const auto entry = segments_.extract(segment);
  if (!entry) return;
  if (segment == receipts_.pool()) receipts_.reset();
  std::erase_if(stalled_, [&](const StalledWrite& write) { return write.shadow.range().segment == segment; });
  const bool is_backed =
      backed_.at(segment) == Ranges{{0, entry.mapped()}} && !unpopulated_.first_in({segment, 0, entry.mapped()});
  backed_.erase(segment);
  quanta_.erase(segment);
  partial_.drop(segment);
  gathered_.drop(segment);
  unpopulated_.remove(segment);
  bytes_ -= round_up(entry.mapped(), kPageBytes);
  Extent& extent = gate_.extents[slot_of(segment)];
  extent.segment = SegmentId{};
  heap_.release(extent.place, entry.mapped(), is_backed);
}

void Replica::record(NodeId origin, std::uint64_t sequence, std::uint64_t acked, Result result) {
  Progress& progress = filter_[origin];
  progress.applied = sequence;
  auto& results = progress.results;
  results.erase(results.begin(), std::ranges::upper_bound(results, acked, {}, &SavedResult::sequence));
  if (result != Result{}) results.push_back({sequence, result});
}

// Pages that were reserved stay until their segment goes. Nobody writes to them.
void Replica::record_refusal(const wire::LogWrite& entry) {
  auto& results = filter_[entry.origin].results;
  const auto at = std::ranges::lower_bound(results, entry.sequence, {}, &SavedResult::sequence);
  if (at == results.end() || at->sequence != entry.sequence)
    results.insert(at, {entry.sequence, {0, FERRY_ERR_NO_MEMORY}});
}

}  // namespace ferry
