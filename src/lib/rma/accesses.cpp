#include "lib/rma/accesses.h"

#include "memory/node/surplus.h"

namespace ferry {
namespace {

Among rivals_of(const Access& access) { return access.writes() ? Among::all : Among::writers; }

}  // namespace

// ---- Turns ----

Accesses::Turn::Turn(Accesses& accesses, const PartRange& range, bool opens)
    : accesses_(accesses), range_(range), opens_(opens) {
  const std::lock_guard lock(accesses_.mutex_);
  earlier_ = std::exchange(accesses_.last_turn_, this);
  if (opens_) ++accesses_.count_;
}

Accesses::Turn::~Turn() {
  const std::lock_guard lock(accesses_.mutex_);
  Turn** link = &accesses_.last_turn_;
  while (*link != this) link = &(*link)->earlier_;
  *link = earlier_;
  if (opens_) --accesses_.count_;
  accesses_.turn_ended_.notify_all();
}

Status Accesses::Turn::await() {
  std::unique_lock lock(accesses_.mutex_);
  for (Timeout timeout = Timeout::usual(accesses_.attachment_);;) {
    const Turn* other = earlier_;
    while (other != nullptr && !other->range_.overlaps(range_)) other = other->earlier_;
    if (other == nullptr) return FERRY_OK;
    const Status status = timeout.check(accesses_.attachment_, range_.shard);
    if (status == FERRY_ERR_TIMEOUT)
      return explain_if_possible(FERRY_ERR_UNREACHABLE, [] { return "another thread's call on those bytes is stuck"; });
    if (status != FERRY_OK) return status;
    accesses_.turn_ended_.wait_for(lock, timeout.slice());
  }
}

bool Accesses::Turn::opens_any_of(const PartRange& range) const {
  for (const Turn* turn = this; turn != nullptr; turn = turn->earlier_)
    if (turn->opens_ && turn->range_.overlaps(range)) return true;
  return false;
}

bool Accesses::Turn::is_on(SegmentId segment) const {
  for (const Turn* turn = this; turn != nullptr; turn = turn->earlier_)
    if (turn->range_.segment == segment) return true;
  return false;
}

// ---- Beginning ----

Status Accesses::begin(const Target& target, std::size_t offset, std::size_t bytes, ferry_access mode, void** pointer,
                       int* conflict) {
  // Made first, since nothing may fail once a hold is taken.
  OpenAccesses::Draft draft({target, {target.shard, target.segment->id, offset, offset + bytes}, mode});
  Access& access = draft.access();
  Turn turn(*this, access.range, true);
  if (const Status status = turn.await()) return status;
  if (const Status status = rma_.plain_writes.await(attachment_, access.range)) return status;
  if (const Status status = refuse_overlap(access, conflict ? *pointer : nullptr)) return status;
  if (conflict) access.copy = {*pointer, [](void*) {}};
  auto path = access.copy || bytes == 0 ? std::nullopt : rma_.reader.path_for_access(target, access.range.end);
  if (const Status status = path ? rma_.reader.end_doubt(target, offset, *path) : FERRY_OK) return status;
  if (!path || !open_in_place(access, *path)) {
    if (const Status status = open_in_copy(access, path)) return status;
  }
  if (conflict)
    access.block = std::make_unique<Block>(attachment_, rma_, target, access.range, access.start, access.writes(), *conflict);

  const std::lock_guard lock(mutex_);
  if (access.copy) {
    share_stores(access.range);
    const bool shares = access.writes() && open_.cover(access.range, Among::writers);
    if (shares) std::ranges::for_each(open_.overlapping(access.range, Among::writers), &Access::begin_sharing);
    show_stores(access.range, Patch(access.start, offset, bytes));
    if (shares) access.begin_sharing();
  }
  if (access.copy && access.writes()) copied_bytes_ += bytes;
  open_.add(std::move(draft));
  ++count_;
  *pointer = access.start;
  return FERRY_OK;
}

// A block shows no stores but its own, and no other access shows the block's.
Status Accesses::refuse_overlap(const Access& access, const void* block) {
  const std::lock_guard lock(mutex_);
  if (open_.find(block)) return explain(FERRY_ERR_ARGUMENT, "that is the pointer of an open access");
  const auto involves_block = [block](const Access& other) { return block || other.block; };
  if (!open_.any_overlapping(access.range, rivals_of(access), involves_block)) return FERRY_OK;
  return explain(FERRY_ERR_STATE,
                 "this rank has those bytes open already, and one of the two blocks would write: use the first "
                 "block's array, or read with get() or snapshot=True, and add with accumulate()");
}

// A rank's copies for writing leave as much room as they take, since a repair may need it next. All ranks of the machine
// may be asking at once. So a rank that needs more than its share takes that much, and then asks the kernel again.
Status Accesses::make_room_for_copy(Access& access) const {
  const NodeMemory& memory = attachment_.memory();
  const std::uint64_t bytes = access.range.size();
  const auto refuse = [bytes] {
    return explain_if_possible(FERRY_ERR_NO_MEMORY, [bytes] {
      return "this machine has no room for a private copy of " + std::to_string(bytes) +
             " bytes: open less at a time, end other accesses, or use ferry_get and ferry_put";
    });
  };
  access.copy.reset(std::aligned_alloc(64, round_up(bytes + 1, 64)));
  if (!access.copy) return refuse();
  const bool is_served_here = attachment_.holders_of(access.range.shard)[0] == memory.shape().node;
  if (!access.writes() || !is_served_here || bytes * count_ <= kMaxPayload) return FERRY_OK;
  for (std::uint64_t taken = 0;;) {
    const std::uint64_t spare = spare_for_copies(memory), left = bytes - taken;
    if (spare < left + bytes + copied_bytes_) return refuse();
    const std::uint64_t ranks = std::max<std::uint64_t>(memory.header().ranks_on_machine.get(), 1);
    const std::uint64_t share = std::max<std::uint64_t>(spare / (2 * ranks), kMaxPayload);
    if (left <= share) return FERRY_OK;
    std::memset(static_cast<std::byte*>(access.copy.get()) + taken, 0, share);
    taken += share;
  }
}

Status Accesses::open_in_copy(Access& access, std::optional<LocalPath>& path) {
  if (const Status status = access.copy ? FERRY_OK : make_room_for_copy(access)) return status;
  access.start = static_cast<std::byte*>(access.copy.get());
  const Patch patch(access.start, access.range.begin, access.range.size());
  bool is_read = false;
  if (path)  // Its doubt has been ended already, which spares each piece a question to the mirror.
    patch.cut(
        [&](const Piece& piece) { return is_read = SharedMemoryRoute::try_get(*path, *access.target.segment, piece); });
  return is_read ? FERRY_OK : rma_.reader.get(access.target, patch, nullptr);
}

bool Accesses::open_in_place(Access& access, LocalPath& path) {
  const PartRange& range = access.range;
  if (access.writes() && !is_unmirrored(range.shard)) return false;
  access.start = path.base() + range.begin;
  {
    const std::lock_guard lock(mutex_);
    const Access* twin = open_.find(access.start);
    if (twin != nullptr && twin->range != range) return false;  // An end could not tell them apart.
    if (open_.cover(range, rivals_of(access))) return false;
  }
  if (is_unmirrored(range.shard)) return true;  // Never replaced, and never mirrored.

  const std::uint64_t mark = raw(attachment_.memory().place_of(&path.gate()));
  LocalRank& local_rank = attachment_.memory().local_rank(attachment_.local_rank());
  for (Access::Hold& hold : local_rank.holds) {
    if (std::uint64_t unused = 0; !hold.compare_exchange_strong(unused, mark)) continue;
    // The hold comes first: either the lane sees it, or we see the gate closed.
    local_rank.describe(hold, {range.segment, range.begin, range.end});
    const StripeSet stripes = path.is_logged() ? stripes_of(range.segment, range.begin, range.size()) : 0;
    const Segment& segment = *access.target.segment;
    if (path.begin_read(stripes, segment.sealing != 0) && path.may_trust(Clock::now, segment.seal)) {
      access.hold = &hold;
      access.path.emplace(path);
      return true;
    }
    hold = 0;
    break;
  }
  return false;
}

Status Accesses::find_in_turn(void* pointer, std::optional<Turn>& turn, Access*& access) {
  const auto find = [&] {
    const std::lock_guard lock(mutex_);
    Access* const found = open_.find(pointer);
    return found == nullptr ? std::nullopt : std::optional(std::pair(found, found->range));
  };
  auto found = find();
  if (found) {
    if (const Status status = turn.emplace(*this, found->second).await()) return status;
    found = find();  // Another thread may have ended a read of the same range.
  }
  if (!found) return explain(FERRY_ERR_ARGUMENT, "that is not the pointer of an open access");
  access = found->first;
  return FERRY_OK;
}

// ---- Blocks ----

Status Accesses::check_block(void* copy) {
  std::optional<Turn> turn;
  Access* access = nullptr;
  if (const Status status = find_in_turn(copy, turn, access)) return status;
  return access->block ? access->block->check(access->range) : explain(FERRY_ERR_ARGUMENT, "that access is no block");
}

// A put could otherwise hide another rank's write, with values that came from the block and so lack it.
Status Accesses::check_blocks(const PartRange& range) {
  std::unique_lock lock(mutex_);
  const std::vector<Access*> accesses = open_.overlapping(range, Among::all);
  lock.unlock();
  for (Access* access : accesses)
    if (const Status status = access->block ? access->block->check(range) : FERRY_OK) return status;
  return FERRY_OK;
}

// Each of the calls that this waits for has a timeout.
Accesses::Freeing::Freeing(Accesses& accesses, SegmentId segment) : accesses_(accesses), segment_(segment) {
  tell_blocks(true);
  std::unique_lock lock(accesses.mutex_);
  accesses.turn_ended_.wait(lock, [&] { return !accesses.last_turn_ || !accesses.last_turn_->is_on(segment); });
}

void Accesses::Freeing::tell_blocks(bool is_being_freed) {
  const std::lock_guard lock(accesses_.mutex_);
  accesses_.open_.any_in(segment_, [&](Access& access) {
    if (access.block && !access.writes()) access.block->set_being_freed(is_being_freed);
    return false;
  });
}

// ---- Ending ----

// A refusal must leave the access open, or its stores would be lost.
Status Accesses::end(void* pointer) {
  std::optional<Turn> turn;
  Access* found = nullptr;
  if (const Status status = find_in_turn(pointer, turn, found)) return status;

  Access& access = *found;
  Status status = FERRY_OK;
  if (access.writes() || access.block) status = put_back(access);
  if (status == FERRY_ERR_UNREACHABLE) return status;
  const std::lock_guard lock(mutex_);
  if (access.hold) *access.hold = 0;
  if (access.copy && access.writes()) copied_bytes_ -= access.range.size();
  open_.remove(access);
  --count_;
  return status;
}

Status Accesses::put_back(Access& access) {
  try {
    std::unique_lock lock(mutex_);
    share_stores(access.range);
    lock.unlock();
    const Status status =
        access.block ? end_block(access) : put_stores(access.target, access.range, access.start, &access);
    if (status != FERRY_ERR_NO_MEMORY) return status;
  } catch (const std::bad_alloc&) {
  }
  return explain_if_possible(FERRY_ERR_UNREACHABLE, [] { return "there is no memory left to end the access with"; });
}

Status Accesses::end_block(Access& access) {
  Block& block = *access.block;
  const ShardId shard = access.range.shard;
  const Status status = block.end();
  if (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_NO_MEMORY || !block.has_overruled_in_vain()) return status;
  if (const Status waited = await_applied(shard, true)) return refuse_if_timed_out(waited, attachment_, shard);
  block.restore_warnings();
  return status;
}

// ---- Questions ----

// Unmirrored memory never moves. Mirrored memory may, but the program can point into it only through an open access.
bool Accesses::may_overlap(const Target& target, const Patch& patch) {
  if (is_unmirrored(target.shard)) {
    const LocalPath path(attachment_.memory(), target.shard, target.segment->id, 0, attachment_.local_rank());
    return path && patch.may_overlap(path.base());
  }
  if (count_ == 0) return false;
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(open_.holding(), [&](const Access* access) {
    const bool same_part = access->range.shard == target.shard && access->range.segment == target.segment->id;
    return same_part && patch.may_overlap(access->start - access->range.begin);
  });
}

bool Accesses::is_writing(SegmentId segment) {
  const std::lock_guard lock(mutex_);
  return open_.any_in(segment, std::mem_fn(&Access::writes));
}

bool Accesses::may_read_in_place(SegmentId segment) {
  const std::lock_guard lock(mutex_);
  return open_.any_in(segment, [](const Access& access) { return !access.writes() && !access.block; });
}

bool Accesses::covers(PartRange range, Among among) {
  const std::lock_guard lock(mutex_);
  if (among == Among::all && last_turn_ != nullptr && last_turn_->opens_any_of(range)) return true;
  return open_.cover(range, among);
}

}  // namespace ferry
