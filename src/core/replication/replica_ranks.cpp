// The part of Replica that deals with local ranks which stall or die inside it.
#include <utility>

#include "core/replication/replica.h"
#include "memory/ops/load_whole.h"
#include "memory/ops/store_once.h"

namespace ferry {

void Replica::on_logged(std::uint32_t local_rank, std::uint64_t ticket, const Action& action, Bytes payload) {
  if (last_logged_.size() <= local_rank) last_logged_.resize(local_rank + 1);
  last_logged_[local_rank] = {ticket, action, payload};
  receipts_.on_sum(action);
}

// The rank may be running. If its ticket is unchanged after the copies were taken, they are those of this write; and
// if it has changed, the write is complete in the segment.
void Replica::shadow_unfinished_writes() {
  for (std::uint32_t local_rank = 0; local_rank < last_logged_.size(); ++local_rank) {
    const auto& [ticket, action, staged] = last_logged_[local_rank];
    const LoggedWrite& record = memory_.local_rank(local_rank).logged_write;
    if (ticket % 2 == 0 || record.ticket != ticket) continue;
    const std::vector<std::byte> payload(staged.begin(), staged.end());
    const std::vector<std::byte> before(record.before, record.before + (action.verb == Verb::put ? 0 : action.bytes));
    std::atomic_thread_fence(std::memory_order_acquire);
    if (record.ticket != ticket || !touches_bytes(action.verb) || !is_well_formed(action, payload)) continue;
    std::byte* const segment = find(action.segment, reach_of(action, payload));
    if (segment == nullptr) continue;
    stalled_.push_back({local_rank, ticket, segment, Shadow(action, payload, before)});
    receipts_.on_result(action, stalled_.back().shadow.result());
  }
  last_logged_.clear();
}

template <class Over>
void Replica::drop_shadows(Over is_over) {
  std::erase_if(stalled_, [&](const StalledWrite& write) {
    if (!is_over(write)) return false;
    write.shadow.copy_back(write.segment);
    return true;
  });
}

void Replica::drop_finished_shadows() {
  drop_shadows([this](const StalledWrite& write) {
    return memory_.local_rank(write.local_rank).logged_write.ticket != write.ticket;
  });
}

bool Replica::is_shadowed(const ByteRange& range) const {
  return std::ranges::any_of(stalled_, [&](const StalledWrite& write) { return write.shadow.range().overlaps(range); });
}

void Replica::read_row(SegmentId segment, const std::byte* base, std::uint64_t offset, MutableBytes row) const {
  load_whole(row.data(), base + offset, row.size());
  for (const StalledWrite& write : stalled_)
    if (write.shadow.range().segment == segment) write.shadow.read(offset, row);
}

// Shadowed bytes of the segment are left to the stalled rank. It must find them as they were, since it judges by them
// whether its exact sum stays in range.
void Replica::write_row(SegmentId segment, std::byte* base, std::uint64_t offset, Bytes row) {
  const std::uint64_t end = offset + row.size();
  std::vector<ByteRange> shadowed;
  for (StalledWrite& write : stalled_) {
    if (write.shadow.range().segment != segment) continue;
    write.shadow.write(offset, row);
    write.shadow.list_overlaps({segment, offset, end}, shadowed);
  }
  std::ranges::sort(shadowed, {}, &ByteRange::begin);
  std::uint64_t next = offset;
  const auto copy_until = [&](std::uint64_t until) {
    if (next < until) store_once(base + next, &row[next - offset], until - next);
  };
  for (const ByteRange& range : shadowed) {
    copy_until(range.begin);
    next = range.end;
  }
  copy_until(end);
}

// A row may lie partly in the segment and partly in shadows, so it is put together, changed and taken apart again.
Result Replica::execute_with_shadows(const Action& action, Bytes payload, std::byte* base) {
  Result result;
  std::vector<std::byte> row;
  const Unpacked plain(action, payload);
  for_each_row(action, payload, [&](std::uint64_t offset, std::size_t packed, std::size_t size) {
    row.resize(size);
    read_row(action.segment, base, offset, row);
    if (const Result of_row = apply_to_row(plain, packed, row); of_row != Result{}) result = of_row;
    write_row(action.segment, base, offset, row);
  });
  return result;
}

std::vector<ByteRange> Replica::accessed_ranges() const {
  const std::uint64_t mark = raw(memory_.place_of(&gate_));
  std::vector<ByteRange> ranges;
  for (std::uint32_t index = 0; index < memory_.shape().local_ranks; ++index) {
    const LocalRank& local_rank = memory_.local_rank(index);
    for (std::uint32_t hold = 0; hold < LocalRank::kHolds; ++hold)
      if (local_rank.holds[hold] == mark) ranges.push_back(local_rank.held_ranges[hold].load());
  }
  return ranges;
}

bool Replica::is_occupied() const { return !accessed_ranges().empty() || !gate_.is_unlocked(); }

// With the gate closed, ranks can touch only their open accesses and their shadowed writes. Huge pages are kept or
// freed whole.
void Replica::shrink(Scraps* scraps) {
  close_mirror();
  receipts_.reset();
  std::vector<ByteRange> in_use = accessed_ranges();
  for (const StalledWrite& write : stalled_) in_use.push_back(write.shadow.range());
  for (const auto& [segment, size] : std::exchange(segments_, {})) {
    std::uint64_t begin = size, end = 0;
    for (const ByteRange& range : in_use) {
      if (range.begin >= range.end || !range.overlaps({segment, 0, size})) continue;
      begin = std::min(begin, range.begin - range.begin % kHugePageBytes);
      end = std::max(end, std::min(size, round_up(range.end, kHugePageBytes)));
    }
    std::byte* const base = find(segment, size);
    gate_.extents[slot_of(segment)].segment = SegmentId{};
    const auto give_up = [&](const ByteRange& range) {
      const Place place = memory_.place_of(base + range.begin);
      if (scraps != nullptr && !unpopulated_.first_in(range))
        scraps->add(range, place, backed(range.segment));
      else
        heap_.release(place, range.end - range.begin);
    };
    if (begin > 0) give_up({segment, 0, begin});
    if (end == 0) continue;
    remnants_.emplace_back(base + begin, end - begin);
    if (end < size) give_up({segment, end, size});
  }
}

// The dead rank still holds the stripes of its unfinished write, and has announced its bytes, so nobody has seen them.
// Rows may overlap, so the last is restored first.
void Replica::undo_write(UnloggedTasks& tasks) {
  if (tasks.shard != gate_.shard || !tasks.must_be_undone()) return;
  tasks.writing = false;
  const Bytes runs(tasks.runs, std::min(tasks.rows.payload_bytes(), kMaxPayload));
  if (tasks.rows.verb != Verb::get || !is_well_formed(tasks.rows, runs)) return;
  std::byte* const base = find(tasks.rows.segment, reach_of(tasks.rows, runs));
  if (base == nullptr) return;
  std::vector<std::pair<std::uint64_t, Bytes>> saved;
  for_each_row(tasks.rows, runs, [&](std::uint64_t offset, std::size_t packed, std::size_t size) {
    if (packed < tasks.before.size)
      saved.emplace_back(offset, Bytes(tasks.before.bytes + packed, std::min(size, tasks.before.size - packed)));
  });
  for (; !saved.empty(); saved.pop_back())
    store_once(base + saved.back().first, saved.back().second.data(), saved.back().second.size());
}

void Replica::evict(std::uint32_t local_rank) {
  if (memory_.shape().nodes == 1) undo_write(memory_.local_rank(local_rank).unlogged_tasks);
  drop_shadows([local_rank](const StalledWrite& write) { return write.local_rank == local_rank; });
  const std::uint64_t place = raw(memory_.place_of(&gate_));
  for (auto& hold : memory_.local_rank(local_rank).holds)
    if (hold == place) hold = 0;
  const StripeSet stripes = gate_.held_by(holder_in(local_rank));
  gate_.end_write(stripes);
  gate_.unlock(stripes);
}

}  // namespace ferry
