#include "lib/rma/accesses.h"

namespace ferry {

Status Accesses::begin(const Target& target, std::size_t offset, std::size_t bytes, ferry_access mode, void** pointer) {
  Access access{target, target.segment->id, offset, bytes, mode};
  std::byte* start = bytes > 0 ? open_in_place(access) : nullptr;
  if (start == nullptr) {
    access.copy.reset(std::aligned_alloc(64, round_up(bytes + 1, 64)));
    if (!access.copy) return explain(FERRY_ERR_NO_MEMORY, "no room for a private copy of the range");
    start = static_cast<std::byte*>(access.copy.get());
    if (const Status status = rma_.reader.get(target, Patch(start, offset, bytes), nullptr)) return status;
  }
  const std::lock_guard lock(mutex_);
  const Access& opened = open_.emplace(start, std::move(access))->second;
  if (opened.hold) ++holds_;
  if (opened.writes_in_place()) rma_.pieces.count_write_access(+1);
  *pointer = start;
  return FERRY_OK;
}

std::byte* Accesses::open_in_place(Access& access) {
  auto path = rma_.reader.path_for_access(access.target, access.offset + access.bytes);
  if (!path) return nullptr;
  if (is_unmirrored(access.target.shard)) return path->base() + access.offset;  // Never replaced, and never mirrored.

  const std::uint64_t mark = raw(attachment_.memory().place_of(&path->gate()));
  LocalRank& local_rank = attachment_.memory().local_rank(attachment_.local_rank());
  for (Hold& hold : local_rank.holds) {
    if (std::uint64_t unused = 0; !hold.compare_exchange_strong(unused, mark)) continue;
    // The hold comes first: either the lane sees it, or we see the gate closed.
    local_rank.describe(hold, {access.segment, access.offset, access.offset + access.bytes});
    // Only now, since the bytes of a dead writer are restored, and those of an earlier access may be another's by now.
    // So may the gate, unless it is still open.
    if (access.mode == FERRY_WRITE && path->is_open()) hold = mark | LocalRank::kHoldForWriting;
    const StripeSet stripes = path->is_logged() ? stripes_of(access.segment, access.offset, access.bytes) : 0;
    if (path->begin_read(stripes, access.target.segment->sealing != 0) && path->may_trust(Clock::now)) {
      access.hold = &hold;
      return path->base() + access.offset;
    }
    hold = 0;
    break;
  }
  return nullptr;
}

// A refusal must leave the access open, or its stores would be lost, or be on one copy only.
Status Accesses::put_back(const Access& access, void* pointer) {
  try {
    const Status status = rma_.writer.put(access.target, Patch(pointer, access.offset, access.bytes));
    if (status != FERRY_ERR_NO_MEMORY) return status;
  } catch (const std::bad_alloc&) {
  }
  return explain(FERRY_ERR_UNREACHABLE, "there is no memory left to end the access with");
}

Status Accesses::end(void* pointer) {
  std::unique_lock lock(mutex_);
  const auto [first, last] = open_.equal_range(pointer);
  if (first == last) return explain(FERRY_ERR_ARGUMENT, "that is not the pointer of an open access");
  auto entry = open_.extract(std::prev(last));
  lock.unlock();

  Access& access = entry.mapped();
  const Segment& segment = *access.target.segment;
  Status status = FERRY_OK;
  if (access.writes_in_place()) rma_.pieces.count_write_access(-1);
  if (access.mode == FERRY_WRITE && segment.id != access.segment)
    status = explain(FERRY_ERR_ARGUMENT, "the segment was freed during the access");
  else if (access.mode == FERRY_WRITE && (access.copy || access.hold))
    status = put_back(access, pointer);

  lock.lock();
  if (access.hold && status != FERRY_ERR_UNREACHABLE) --holds_;
  if (access.writes_in_place() && status == FERRY_ERR_UNREACHABLE) rma_.pieces.count_write_access(+1);
  if (status == FERRY_ERR_UNREACHABLE)
    open_.insert(std::move(entry));
  else if (access.hold && status == FERRY_ERR_TIMEOUT)
    rma_.deferred.release_once_issued(access.target.shard, *access.hold);
  else if (access.hold)
    *access.hold = 0;
  return status;
}

// Unmirrored memory never moves. Mirrored memory may, but the program can point into it only through an open access.
bool Accesses::may_overlap(const Target& target, const Patch& patch) {
  if (is_unmirrored(target.shard)) {
    const LocalPath path(attachment_.memory(), target.shard, target.segment->id, 0, attachment_.local_rank());
    return path && patch.may_overlap(path.base());
  }
  if (holds_.load(std::memory_order_relaxed) == 0) return false;
  const std::lock_guard lock(mutex_);
  for (const auto& [pointer, access] : open_) {
    const bool same_part = access.target.shard == target.shard && access.segment == target.segment->id;
    if (access.hold && same_part && patch.may_overlap(static_cast<std::byte*>(pointer) - access.offset)) return true;
  }
  return false;
}

bool Accesses::is_writing(SegmentId segment) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(
      open_, [&](const auto& open) { return open.second.segment == segment && open.second.mode == FERRY_WRITE; });
}

}  // namespace ferry
