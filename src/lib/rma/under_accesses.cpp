// The part of Accesses that deals with the rank's own transfers to bytes on which it has an access open.
#include "lib/rma/accesses.h"

namespace ferry {
namespace {

// Calls visit(local, range, bytes skipped before it) for what each row has within the access, in order.
template <class Visit>
void for_each_row_in(const Access& access, const Patch& patch, Visit visit) {
  patch.cut([&](const Piece& piece) {
    piece.for_each_row([&](std::byte* local, std::uint64_t offset, std::size_t bytes) {
      const PartRange common = access.range.within(offset, offset + bytes);
      if (common.size() > 0) visit(local + (common.begin - offset), common, common.begin - offset);
    });
    return true;
  });
}

// What one access must show after a write. It is worked out beforehand, since nothing may fail once the write is
// accepted, and the write may change its own source.
struct Outcome {
  Access* access;
  PartRange span;
  std::vector<std::byte> bytes{};  // Of all of the span.
  std::vector<PartRange> rows{};

  // Returns false if the access begins or ends inside an element.
  bool work_out(const Patch& patch, const Accesses::Effect& effect) {
    bool whole = true;
    bytes.resize(span.size());
    for_each_row_in(*access, patch, [&](const std::byte*, const PartRange& row, std::size_t skipped) {
      whole &= skipped % effect.element == 0 && row.size() % effect.element == 0;
      std::memcpy(at(row), access->settled_at(row.begin), row.size());
      rows.push_back(row);
    });
    if (!whole) return false;
    for_each_row_in(*access, patch, [&](const std::byte* from, const PartRange& row, std::size_t) {
      effect.apply(at(row), from, row.begin, row.size());
    });
    return true;
  }

  // An access in place whose copy has been deposed is a private copy from then on.
  void show() {
    const bool is_shown = access->is_served();
    for (const PartRange& row : rows) {
      std::byte* const to = access->at(row.begin);
      if (!is_shown && std::memcmp(to, at(row), row.size()) != 0) std::memcpy(to, at(row), row.size());
      if (!access->agreed.empty()) std::memcpy(access->agreed_at(row.begin), at(row), row.size());
    }
  }

  std::byte* at(const PartRange& row) { return &bytes[row.begin - span.begin]; }
};

}  // namespace

Accesses::Effect Accesses::Effect::of_put() {
  return {1,
          [](std::byte* to, const std::byte* from, std::uint64_t, std::size_t size) { std::memcpy(to, from, size); }};
}

Status Accesses::write(const Target& target, const Patch& patch, const Effect& effect, const Issue& issue) {
  const PartRange range = PartRange::of(target, patch);
  Turn turn(*this, range);
  if (const Status status = turn.await()) return status;
  return write_in_turn(range, patch, effect, issue, nullptr);
}

Status Accesses::put_stores(const PartRange& range, const std::byte* stores, const Issue& issue) {
  return write_in_turn(range, Patch(stores, range.begin, range.size()), Effect::of_put(), issue, stores);
}

Status Accesses::write_in_turn(const PartRange& range, const Patch& patch, const Effect& effect, const Issue& issue,
                               const std::byte* stores) {
  std::vector<Outcome> outcomes;
  bool lands_in_an_access = false;
  std::unique_lock lock(mutex_);
  if (stores == nullptr) share_stores(open_, range);
  for (Access& access : open_) {
    if (!access.range.overlaps(range)) continue;
    if (stores != nullptr && access.writes()) {
      lands_in_an_access |= !access.copy && access.start != stores;  // Or else it is being ended.
      continue;
    }
    Outcome& outcome = outcomes.emplace_back(Outcome{&access, access.range.within(range.begin, range.end)});
    if (!outcome.work_out(patch, effect))
      return explain(FERRY_ERR_STATE, "an open access of this rank begins or ends inside one of the elements");
    lands_in_an_access |= !access.copy && !outcome.rows.empty();
  }
  lock.unlock();

  const Status status = issue();
  if (status != FERRY_OK && status != FERRY_ERR_TIMEOUT) return status;
  if (lands_in_an_access) {
    if (const Status ended = await_applied(range.shard)) return ended;
  }
  lock.lock();
  for (Outcome& outcome : outcomes) outcome.show();
  return status;
}

// This has no time limit. Once the call has returned the program may store, and the write would land on top of that.
Status Accesses::await_applied(ShardId shard) {
  const auto patiently = [](auto wait) {
    for (;;) try {
        const Status status = wait();
        if (status != FERRY_ERR_UNREACHABLE && status != FERRY_ERR_TIMEOUT) return status;
      } catch (const std::bad_alloc&) {
      }
  };
  if (const Status status = patiently([&] { return rma_.deferred.issue(owner_of(shard)); })) return status;
  return patiently([&] {
    Lock lock = rma_.in_flight.lock();
    return rma_.in_flight.wait(lock, Timeout::usual(attachment_), [&](const PendingOp& pending) {
      return pending.kind == PendingOp::Kind::relayed_write && pending.slot.shard == shard;
    });
  });
}

Status Accesses::get(const Target& target, const Patch& patch) {
  const PartRange range = PartRange::of(target, patch);
  Turn turn(*this, range);
  if (const Status status = turn.await()) return status;
  if (const Status status = rma_.reader.get(target, patch, nullptr)) return status;
  const std::lock_guard lock(mutex_);
  share_stores(open_, range);
  show_stores(range, patch);
  return FERRY_OK;
}

void Accesses::show_stores(const PartRange& range, const Patch& patch) {
  for (Access& access : open_) {
    if (!access.writes() || !access.range.overlaps(range)) continue;
    for_each_row_in(access, patch, [&](std::byte* to, const PartRange& row, std::size_t) {
      std::memcpy(to, access.settled_at(row.begin), row.size());
    });
  }
}

Status Accesses::publish(const Target& target, std::uint64_t offset, std::size_t bytes) {
  const PartRange range{target.shard, target.segment->id, offset, offset + bytes};
  Turn turn(*this, range);
  if (const Status status = turn.await()) return status;
  std::byte element[Access::kWord];
  const Patch patch(element, offset, bytes);
  std::unique_lock lock(mutex_);
  bool is_covered = false;
  for (const Access& access : open_) {
    if (!access.range.overlaps(range)) continue;
    if (access.range.within(range.begin, range.end) != range) return FERRY_OK;  // The atomic will be refused.
    is_covered |= access.writes();
  }
  if (!is_covered) return FERRY_OK;
  share_stores(open_, range);
  show_stores(range, patch);
  lock.unlock();
  return put_stores(range, element, [&] { return rma_.writer.put(target, patch); });
}

}  // namespace ferry
