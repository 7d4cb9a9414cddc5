#include "lib/rma/deferred_writes.h"

#include "base/debug/check.h"

namespace ferry {
namespace {

// A deferred piece is stored as this, its Rows, and its bytes, packed and padded to a multiple of 8. A fill has none.
struct Header {
  Write write;
  std::uint32_t rows, bytes;

  std::size_t body_bytes() const { return rows * sizeof(Rows) + (write.is_fill() ? 0 : round_up(bytes, 8)); }
};

constexpr std::size_t kLongestBody = kMaxPayload / sizeof(Run) * sizeof(Rows);
constexpr std::uint64_t kSpareBytes = 2 * MiB;

}  // namespace

// Cutting adds at most one Rows to each piece. Long rows and partial sums make the smallest pieces, and even those
// average far more than 8 KiB.
std::uint64_t DeferredWrites::room_for(const Patch& patch) {
  const std::uint64_t body = patch.bytes() + std::min(patch.runs(), kMaxSegmentBytes) * sizeof(Rows);
  const std::uint64_t pieces = 8 + body / (8 * KiB);
  return body + pieces * (sizeof(Header) + sizeof(Rows) + 8);
}

std::uint64_t DeferredWrites::room_for_fill(std::uint64_t bytes) {
  return (bytes / kMaxFill + 2) * (sizeof(Header) + sizeof(Rows));
}

DeferredWrites::Reservation::Reservation(DeferredWrites& deferred, std::uint64_t room, std::size_t destinations)
    : deferred_(deferred) {
  room = std::max(room, kSpareBytes);
  if (room == kSpareBytes) {
    const std::lock_guard lock(deferred_.mutex_);
    if (!deferred_.spares_.empty()) entry_.splice(entry_.end(), deferred_.spares_, deferred_.spares_.begin());
  }
  if (entry_.empty()) entry_.emplace_back(std::make_shared<Spill>(room, kLongestBody));
  if (destinations > 1 && !entry_.front().copy->may_be_shared()) throw std::bad_alloc();
  while (entry_.size() < destinations) entry_.emplace_back(entry_.front().copy);
}

DeferredWrites::Reservation::~Reservation() {
  const Spill& copy = *entry_.front().copy;
  const std::lock_guard lock(deferred_.mutex_);
  if (copy.size() > 0) {
    entry_.remove_if([](const Entry& entry) { return entry.end == 0; });
    for (Entry& entry : entry_) entry.piece = ++deferred_.last_piece_;
    deferred_.size_ += entry_.size();
    deferred_.entries_.splice(deferred_.entries_.end(), entry_);
  } else if (copy.capacity() == kSpareBytes) {
    deferred_.spares_.splice(deferred_.spares_.begin(), entry_, entry_.begin());
  }
}

void DeferredWrites::Reservation::defer(const Write& write, const Piece& piece) {
  if (const Entry& last = entry_.front(); last.end != 0 && owner_of(last.destination) != owner_of(write.destination)) {
    entry_.splice(entry_.end(), entry_, entry_.begin());
    FERRY_CHECK(entry_.front().end == 0);
    entry_.front().issued = last.end;
  }
  Entry& entry = entry_.front();
  entry.destination = write.destination;
  const Header header{write, std::uint32_t(piece.rows.size()), piece.bytes};
  entry.end = entry.copy->size() + sizeof header + header.body_bytes();
  entry.copy->append(bytes_of(header));
  entry.copy->append(std::as_bytes(piece.rows));
  if (write.is_fill()) return;
  piece.for_each_row([&](const std::byte* from, std::uint64_t, std::size_t bytes) {
    entry.copy->append({from, bytes});
  });
  constexpr std::byte kPadding[8] = {};
  entry.copy->append({kPadding, round_up(piece.bytes, 8) - piece.bytes});
}

Status DeferredWrites::issue_next(Entry& entry) try {
  const auto header = load<Header>(entry.copy->read(entry.issued, sizeof(Header)).data());
  std::byte* body = entry.copy->read(entry.issued + sizeof header, header.body_bytes()).data();
  const std::span rows(reinterpret_cast<Rows*>(body), header.rows);
  std::byte* data = body + rows.size_bytes();
  for (Rows& some : header.write.is_fill() ? std::span<Rows>() : rows) {
    some.local = data;
    some.local_stride = some.remote.bytes;
    data += some.remote.bytes * some.remote.count;
  }
  const Status status = pieces_.write(header.write, {rows, header.bytes});
  if (status != FERRY_OK && status != FERRY_ERR_TIMEOUT) return status;
  entry.issued += sizeof header + header.body_bytes();
  return FERRY_OK;  // A piece that is late is in flight, and whatever must follow it waits for it there.
} catch (const std::bad_alloc&) {
  return FERRY_ERR_UNREACHABLE;  // It stays deferred.
}

// Only the oldest piece for a target is ever taken, which keeps their order.
Status DeferredWrites::issue(std::optional<Rank> target) {
  const auto is_covered = [&](const Entry& entry) { return !target || owner_of(entry.destination) == *target; };
  std::unique_lock lock(mutex_);
  Timeout timeout = Timeout::usual(attachment_);
  for (std::optional<std::uint64_t> awaited;;) {
    const auto entry = std::ranges::find_if(entries_, is_covered);
    if (entry == entries_.end()) return FERRY_OK;
    const std::optional<std::uint64_t> before = std::exchange(awaited, entry->piece);
    if (before && before != awaited) timeout.restart(), Deadline::note_piece(entry->destination);
    if (entry->taken) {
      if (const Status status = timeout.check(attachment_, entry->destination))
        return refuse_if_timed_out(status, attachment_, entry->destination);
      changed_.wait_for(lock, timeout.slice());
      continue;
    }
    entry->taken = true;
    lock.unlock();
    const Status status = issue_next(*entry);
    lock.lock();
    entry->taken = false;
    changed_.notify_all();
    if (status != FERRY_OK) return status;
    entry->piece = ++last_piece_;
    if (entry->issued == entry->end) {
      entries_.erase(entry);
      --size_;
    }
  }
}

}  // namespace ferry
