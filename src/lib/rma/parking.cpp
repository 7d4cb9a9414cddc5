#include "lib/rma/parking.h"

#include <bitset>

#include "base/data/checksum.h"
#include "memory/node/surplus.h"

namespace ferry {
namespace {

std::vector<std::byte> pack_parcel(std::span<PendingOp* const> sums, std::size_t bytes) {
  std::vector<std::byte> parcel(bytes);
  std::byte* at = parcel.data();
  for (const PendingOp* sum : sums) {
    const ParkedPiece piece{sum->op->action, sum->slot.shard};
    std::memcpy(at, &piece, sizeof piece);
    std::copy_n(sum->copy.empty() ? sum->buffer : sum->copy.data(), piece.action.payload_bytes(), at + sizeof piece);
    at += piece.bytes();
  }
  return parcel;
}

}  // namespace

void Parking::open(const ParkingAreas& areas) {
  const Lock lock = in_flight_.lock();
  std::ranges::transform(areas, areas_.begin(), [](const ParkingArea& area) { return Area{area}; });
}

void Parking::close() {
  Lock lock = in_flight_.lock();
  const std::list<Parcel> parcels = std::exchange(parcels_, {});
  const auto areas = std::exchange(areas_, {});
  lock.unlock();
  for (const Parcel& parcel : parcels) requests_.abandon(parcel.request);
  for (const Area& area : areas) requests_.abandon(area.growth);
}

// Only consecutive parts of one task are merged (core/lane/stream.cpp).
void Parking::spare_from_merging(const Action& sum) {
  if (!sum.has(Action::mergeable) || sum.receipt.first == 0) return;
  const auto ops = in_flight_.ops();
  const auto is_of_task = [&](const PendingOp* other) { return other->is_sum_of(sum.receipt.cell); };
  const auto found = std::find_if(ops.rbegin(), ops.rend(), is_of_task);
  if (found == ops.rend()) return;
  PendingOp& before = **found;
  if (before.cover != Cover::parkable || before.op->action != sum || planted(Bug::merged_sum_is_parked)) return;
  try {
    before.copy.assign(before.buffer, before.buffer + before.op->action.payload_bytes());
  } catch (const std::bad_alloc&) {
    before.cover = Cover::awaited;
  }
}

// ---- The fence ----

Status Parking::await_cover(Lock& lock, std::optional<Rank> target) {
  const std::uint64_t last = in_flight_.last_serial() - (!target && planted(Bug::fence_skips_newest_write));
  const auto is_covered = [target, last](const PendingOp& pending) {
    return pending.is_write() && pending.cover <= Cover::parkable && pending.serial <= last &&
           (!target || owner_of(pending.destination) == *target);
  };
  const Timeout timeout = Timeout::usual(attachment_);
  if (areas_[0].segment == SegmentId{}) return in_flight_.wait(lock, timeout, is_covered);
  return in_flight_.wait(lock, timeout, is_covered, nullptr, [&] { return tend(std::cref(is_covered)); });
}

// A fence waits for its last write in any case. So it parks nothing while any may yet come in time, and parks no more
// than it must. A write that cannot be parked would leave a gap, which an heir could see.
InFlight::Nap Parking::tend(const IsCovered& is_covered) try {
  collect();
  const Duration lateness = in_flight_.lateness();
  const auto ops = in_flight_.ops();
  const auto is_due = [&](const PendingOp* pending) { return is_covered(*pending); };
  const auto must_wait = [&](const PendingOp* pending) {
    return is_due(pending) && (pending->cover != Cover::parkable || !in_flight_.lags(pending->slot.shard));
  };
  if (const auto newest = std::find_if(ops.rbegin(), ops.rend(), must_wait); newest != ops.rend())
    return {*newest, lateness / 4};
  std::vector<PendingOp*> sums;
  std::ranges::copy_if(ops, std::back_inserter(sums), is_due);
  const RequestId request = sums.empty() ? RequestId::none : park(sums);
  if (request == RequestId::none) return {nullptr, lateness / 4};
  const auto all = in_flight_.ops();
  const auto last = std::ranges::find(all.rbegin(), all.rend(), request, &PendingOp::request);
  return {last != all.rend() ? *last : nullptr, lateness / 4};
} catch (const std::bad_alloc&) {
  return {nullptr, Timeout::kSlice};
}

// Gives a status only once.
std::optional<Status> Parking::conclude(RequestId& request) {
  RequestTable& table = in_flight_.requests();
  if (request == RequestId::none || table[request].unfinished_ops > 0) return std::nullopt;
  const Status status = table[request].status;
  table.close(std::exchange(request, {}));
  return status;
}

void Parking::collect() {
  for (Area& area : areas_) {
    const std::optional<Status> status = conclude(area.growth);
    if (status == FERRY_OK)
      area.backed = area.wanted;
    else if (status)
      area.bytes = area.backed;
  }
  for (auto next = parcels_.begin(); next != parcels_.end();) {
    const auto parcel = next++;
    const std::optional<Status> status = conclude(parcel->request);
    if (status) parcel->area->response.add(Clock::now() - parcel->sent_at, Clock::now());
    const bool counts = parcel->is_whole && (status == FERRY_OK || planted(Bug::parcel_counts_at_once));
    if (counts) in_flight_.written().note_copy(parcel->area->shard);
    bool is_needed = false;
    for (const std::uint64_t serial : parcel->serials) {
      PendingOp* const sum = in_flight_.find(serial);
      if (sum != nullptr && counts) sum->cover = Cover::parked;
      is_needed |= sum != nullptr && !planted(Bug::parcel_loses_place);
    }
    if (!is_needed && parcel->request == RequestId::none) parcels_.erase(parcel);
  }
}

// ---- Parcels ----

// Gives the request that the fence now waits for, if there is one. Parcels go one at a time, or several threads would
// park the same sums. One that is late itself makes its shard lag, so that the next goes elsewhere.
RequestId Parking::park(std::span<PendingOp* const> sums) {
  for (const Parcel& parcel : parcels_)
    if (parcel.request != RequestId::none && !in_flight_.lags(parcel.area->shard)) return parcel.request;
  std::vector<std::uint64_t> serials;
  std::uint64_t bytes = 0;
  for (const PendingOp* sum : sums) serials.push_back(sum->serial), bytes += ParkedPiece{sum->op->action}.bytes();
  std::optional<Parcel> placed = find_place(sums, bytes);
  if (!placed) return RequestId::none;
  Area& area = *placed->area;
  if (placed->offset + bytes > area.backed) return grow(area, placed->offset + bytes), area.growth;
  if (!may_borrow(attachment_.memory(), bytes)) return RequestId::none;

  const std::vector<std::byte> contents = pack_parcel(sums, bytes);
  placed->serials = std::move(serials);
  placed->sent_at = Clock::now();
  const auto after = std::ranges::upper_bound(parcels_, placed->offset, {}, &Parcel::offset);
  Parcel& parcel = *parcels_.insert(after, std::move(*placed));
  parcel.request = in_flight_.requests().open();
  const ParcelEntry entry{parcel.offset, parcel.bytes, checksum_of(contents)};
  parcel.is_whole = put(parcel, area.start + parcel.offset, contents) &&
                    put(parcel, area.directory + parcel.entry * sizeof entry, bytes_of(entry));
  if (!parcel.is_whole) parcel.serials.clear();
  attachment_.memory().rank_stats(attachment_.local_rank()).parked_bytes += bytes;
  return parcel.request;
}

// One holder of each late sum is to blame. So the best area is on nodes that hold the fewest of them.
std::optional<Parking::Parcel> Parking::find_place(std::span<PendingOp* const> sums, std::uint64_t bytes) {
  const auto cost_of = [&, now = Clock::now()](const Area& area) {
    std::size_t suspicions = 0;
    for (const NodeId holder : attachment_.holders_of(area.shard))
      for (const PendingOp* sum : holder != attachment_.memory().shape().node ? sums : sums.first(0))
        suspicions += std::ranges::count(attachment_.holders_of(sum->slot.shard), holder);
    return std::pair(suspicions, area.response.at(now));
  };
  std::optional<Parcel> best;
  for (Area& area : areas_) {
    const bool has_two_copies = !attachment_.memory().entry(area.shard).unprotected && !attachment_.is_lost(area.shard);
    if (!has_two_copies || in_flight_.lags(area.shard)) continue;
    std::optional<Parcel> place = find_place(area, bytes);
    if (place && area.growth != RequestId::none) return place;
    if (place && (!best || cost_of(area) < cost_of(*best->area))) best = std::move(place);
  }
  return best;
}

// The lowest, so that few pages are ever used.
std::optional<Parking::Parcel> Parking::find_place(Area& area, std::uint64_t bytes) const {
  std::bitset<std::tuple_size_v<ParcelDirectory>> used;
  std::uint64_t offset = 0;
  for (const Parcel& other : parcels_) {
    if (other.area != &area) continue;
    used.set(other.entry);
    if (other.offset < offset + bytes) offset = other.offset + other.bytes;
  }
  if (used.all() || offset + bytes > area.bytes) return std::nullopt;
  return Parcel{&area, std::uint32_t(offset), std::uint32_t(bytes), std::uint32_t(std::countr_one(used.to_ullong()))};
}

void Parking::grow(Area& area, std::uint32_t least) {
  if (area.growth != RequestId::none) return;
  area.wanted = std::min<std::uint64_t>(round_up(least + least / 2, kMaxPayload), area.bytes);
  const std::uint32_t more = area.wanted - area.backed;
  if (!may_borrow(attachment_.memory(), more)) return;
  area.growth = in_flight_.requests().open();
  const Action reserve{
      .segment = area.segment, .offset = area.start + area.backed, .bytes = more, .verb = Verb::reserve};
  if (!send(area, reserve, {}, area.growth)) in_flight_.requests().close(std::exchange(area.growth, {}));
}

bool Parking::put(const Parcel& parcel, std::uint64_t offset, Bytes bytes) {
  for (std::size_t done = 0; done < bytes.size(); done += kMaxPayload) {
    const Bytes some = bytes.subspan(done, std::min(kMaxPayload, bytes.size() - done));
    const Action put{.segment = parcel.area->segment,
                     .offset = offset + done,
                     .bytes = std::uint32_t(some.size()),
                     .verb = Verb::put};
    if (!send(*parcel.area, put, some, parcel.request)) return false;
  }
  return true;
}

// It never waits, so the sums stay as they are meanwhile. What befalls a copy is no error of the program's writes.
bool Parking::send(const Area& area, const Action& action, Bytes payload, RequestId request) {
  PendingOp* const pending = in_flight_.reserve_at_once(area.shard, payload.size());
  if (pending == nullptr) return false;
  pending->op->action = action;
  std::ranges::copy(payload, pending->buffer);
  pending->cover = Cover::waived;
  pending->issued_at = Clock::now();
  route_.send(*pending, PendingOp::Kind::control, request);
  return true;
}

}  // namespace ferry
