#include "lib/partial_sums/fold.h"

#include "memory/ops/arithmetic.h"

namespace ferry {
namespace {

constexpr std::uint64_t kSomeUsed = 1, kSomeRounded = 2, kSomeSlow = 4;  // Flags of the rounds.
constexpr std::size_t kReadsAhead = 32;

// Calls visit(offset, bytes) for each run of elements that differ from `blank`.
template <class Bits, class Visit>
void for_each_touched(const std::byte* data, std::size_t bytes, Bits blank, Visit visit) {
  for (std::size_t start = 0, end; start < bytes; start = end + sizeof blank) {
    for (end = start; end + sizeof blank <= bytes && load<Bits>(data + end) != blank;) end += sizeof blank;
    if (end > start) visit(start, end - start);
  }
}

bool begins_block(std::span<const UsedSlot> slots, std::size_t index) {
  return index == 0 || slots[index].key.address() != slots[index - 1].key.address();
}

// How many of the ranks that the last round has counted are such.
template <class IsSuch>
std::uint64_t count_survivors(const Attachment& attachment, const Team& team, std::uint32_t failures, IsSuch is_such) {
  std::uint64_t count = 0;
  for (const RankRun& run : team.runs)
    for (Rank rank{run.first}; raw(rank) < run.first + run.count; rank = Rank{raw(rank) + 1})
      count += !attachment.has_failed(rank, failures) && is_such(std::pair(attachment.memory().entry(rank).home, rank));
  return count;
}

}  // namespace

Fold::Fold(const Attachment& attachment, Rma& rma, Rounds& rounds, Segment& segment)
    : attachment_(attachment),
      rma_(rma),
      rounds_(rounds),
      segment_(segment),
      sums_(*segment.partial_sums),
      room_(sums_.fold_room()) {}

// After the first round no slot changes any more: every rank has either fenced or been cut off.
Status Fold::run() {
  const Shift& shift = attachment_.memory().header().shift;
  const bool is_node_slow = (segment_.in_pool && shift.most_at_work != 0) || shift.is_late;
  rounds_.flags = (sums_.is_used() ? kSomeUsed : 0) | (is_node_slow ? kSomeSlow : 0);
  if (const Status status = rounds_.run()) return status;
  if ((rounds_.flags & kSomeUsed) == 0 && rounds_.failures() == sums_.plan().failures) return FERRY_OK;
  if ((rounds_.flags & kSomeSlow) != 0) {
    if (is_node_slow) add(slow_nodes_, raw(attachment_.memory().shape().node) % kMostSets);
    if (const Status status = rounds_.run(Combine::bitwise_or, std::as_writable_bytes(std::span(slow_nodes_))))
      return status;
  }
  if (const Status status = repeat(&Fold::stage)) return status;
  if (const Status status = rounds_.confirm()) return status;  // Nobody may stage again once a home has changed.
  if (const Status status = repeat(&Fold::commit)) return status;
  if (broken_ == decltype(broken_){}) return FERRY_OK;
  for (const RankRun& run : segment_.team.runs)
    for (std::uint32_t rank = run.first; rank < run.first + run.count; ++rank) note_lost_blocks(Rank{rank});
  return FERRY_OK;
}

bool Fold::has_rounded() const { return (rounds_.flags & kSomeRounded) != 0; }

// In a broken set, the mark of each block that has all its sums has been cleared. Every rank reads the marks for
// itself. A home whose marks are lost may have had any of them.
void Fold::note_lost_blocks(Rank home) {
  static_assert(kMarkBytes <= kBlockBytes);
  const Target marks = marks_of(sums_.scratch(), home);
  if (marks.size == 0) return;
  const bool has_marks = rma_.reader.get_between_rounds(marks, 0, {room_.part.get(), kMarkBytes}) == FERRY_OK;
  // A part that is lost says so by itself. One of its blocks is enough to make the segment count as spoilt.
  const bool is_lost = attachment_.is_lost(segment_, home);
  for (std::uint64_t block = 0; block * kBlockBytes < segment_.sizes.of(home); ++block) {
    const bool is_marked = !has_marks || load<Mark>(&room_.part[offset_of_mark(block)]) != 0;
    if (!is_marked || !is_broken(SlotKey{.block = block, .rank = raw(home)}.set(sums_.plan().sets))) continue;
    segment_.lost.add(home, block);
    if (is_lost) return;
  }
}

// The survivors stand in a row, node by node, and each has the next equal share. Only the shares of slow nodes are dealt
// out again, so that the other sets stay with the node of their twins.
Fold::SetBits Fold::own_sets(std::uint32_t failures) const {
  const auto count = [&](auto is_such) { return count_survivors(attachment_, segment_.team, failures, is_such); };
  const std::pair self(attachment_.memory().shape().node, attachment_.rank());
  const std::uint64_t sets = sums_.plan().sets, survivors = count([](auto) { return true; });
  SetBits own{};
  const auto for_each_set = [&](std::uint64_t from_place, std::uint64_t to_place, auto visit) {
    for (std::uint64_t set = 0; set < sets; ++set)
      if (const std::uint64_t place = set * survivors / sets; place >= from_place && place < to_place) visit(set);
  };
  const std::uint64_t quick = count([&](auto other) { return !is_slow(other.first); });
  if (quick > 0 && is_slow(self.first)) return own;
  const std::uint64_t place = count([&](auto other) { return other < self; });
  for_each_set(place, place + 1, [&](std::uint64_t set) { add(own, set); });
  if (quick == 0 || quick == survivors) return own;

  const std::uint64_t quick_place = count([&](auto other) { return other < self && !is_slow(other.first); });
  for (NodeId node{0}; raw(node) < attachment_.memory().shape().nodes; node = NodeId{raw(node) + 1}) {
    if (!is_slow(node)) continue;
    for_each_set(count([&](auto other) { return other.first < node; }),
                 count([&](auto other) { return other.first <= node; }), [&](std::uint64_t set) {
                   if (scramble(set) % quick == quick_place) add(own, set);
                 });
  }
  return own;
}

Status Fold::repeat(void (Fold::*step)(Slots)) {
  std::uint32_t failures;
  do {
    failures = rounds_.failures();
    const SetBits own = own_sets(failures);
    for (std::uint32_t set = 0; set < sums_.plan().sets; ++set)
      if (has(own, set)) take_step(step, set);
    if (expelled_) return FERRY_ERR_EXPELLED;
    if (const Status status = rounds_.fence()) return status;
    if (const Status status = rounds_.run(Combine::bitwise_or, std::as_writable_bytes(std::span(broken_))))
      return status;
  } while (failures != rounds_.failures());
  return FERRY_OK;
}

void Fold::take_step(void (Fold::*step)(Slots), std::uint32_t set) {
  if (!listed_) ahead_.reset(new (std::nothrow) std::byte[kReadsAhead * kBlockBytes]);
  if (listed_ != set || is_broken(set)) list_slots(set);
  const bool was_broken = is_broken(set);
  if (!was_broken) (this->*step)(room_.slots);
  for (Slots rest = room_.slots; was_broken && !rest.empty();) {
    const Block block = first_block_of(rest);
    if (has_all_slots(block)) (this->*step)(block.slots);
    rest = rest.subspan(block.slots.size());
  }
  if (is_broken(set) && !was_broken) take_step(step, set);  // To clear the marks of the blocks that came before.
}

Fold::Block Fold::first_block_of(Slots slots) const {
  const SlotKey key = slots.front().key;
  const auto end = std::ranges::find_if(slots, [&](UsedSlot slot) { return slot.key.address() != key.address(); });
  const Rank rank = Rank(key.rank);
  const Target home{&segment_, segment_.shard(rank), segment_.sizes.of(rank)};
  const std::uint64_t offset = std::uint64_t{key.block} * kBlockBytes;
  return {home, offset, std::min(kBlockBytes, home.size - offset), {slots.begin(), end}};
}

// Not once it has been committed and its mark cleared, since what is left of its slots may then begin with another
// twin.
bool Fold::has_all_slots(const Block& block) {
  const Target marks = marks_of(sums_.scratch(), owner_of(block.home.shard));
  Mark mark;
  const MutableBytes bytes = std::as_writable_bytes(std::span(&mark, 1));
  return succeeded(marks, rma_.reader.get_between_rounds(marks, offset_of_mark(block.offset / kBlockBytes), bytes)) &&
         mark == block.slots.size();
}

// By block, and within each in an order that depends on the set alone, so whoever commits finds the twin that was
// staged.
void Fold::list_slots(std::uint32_t set) {
  listed_ = set;
  room_.slots.clear();
  const auto source = [&](std::size_t turn) {
    const SetPlace place = place_at(turn);
    return Read{place.host, place.keys(), place.exists() ? sizeof(SetKeys) : 0};
  };
  read(sums_.plan().nodes.size(), source, [&](std::uint32_t turn, const std::byte* data) {
    const auto keys = load<SetKeys>(data);
    for (std::uint32_t way = 0; way < kWays; ++way)
      if (keys[way].state >= SlotKey::ready) room_.slots.push_back({keys[way], turn, way});
  });
  std::ranges::sort(room_.slots, {}, [](UsedSlot slot) { return std::tuple(slot.key.address(), slot.turn, slot.way); });
}

// The turns start at the node of the rank that folds the set if none has failed, which spreads the reads and keeps most
// twins local.
SetPlace Fold::place_at(std::uint32_t turn) const {
  const PartialPlan& plan = sums_.plan();
  const std::size_t first = *listed_ * plan.nodes.size() / plan.sets;
  return place_of(sums_.scratch(), plan.nodes[(first + turn) % plan.nodes.size()], *listed_);
}

// Each slot has two reads: its block's home, unless an earlier slot has had that, and its sum.
void Fold::stage(Slots slots) {
  const auto source = [&](std::size_t i) {
    const Block block = first_block_of(slots.subspan(i / 2, 1));
    if (i % 2 == 0) return Read{block.home, block.offset, begins_block(slots, i / 2) ? block.bytes : 0};
    const SetPlace place = place_at(slots[i / 2].turn);
    return Read{place.host, place.sum(slots[i / 2].way), block.bytes};
  };
  Block block{};
  bool is_rounded = false;
  Slots lacking;  // From its total. After a read that has failed, no sum is the next of these.
  read(2 * slots.size(), source, [&](std::size_t i, const std::byte* data) {
    if (i % 2 == 0) {
      block = first_block_of(slots.subspan(i / 2));
      lacking = block.slots;
      is_rounded = false;
      std::memcpy(room_.total.get(), data, block.bytes);
      return;
    }
    if (lacking.empty() || lacking.data() != &slots[i / 2]) return;
    const MutableBytes total(room_.total.get(), block.bytes);
    if (!add_partial_sum(segment_, ferry_type(lacking.front().key.type), total, data)) {
      is_rounded = true;
      rounds_.flags |= kSomeRounded;
    }
    lacking = lacking.subspan(1);
    if (!lacking.empty()) return;
    auto [key, turn, way] = block.slots.front();
    const SetPlace first = place_at(turn);
    put(first.host, first.twin(way), total);
    key.state = SlotKey::staged;  // For heirs. It has the same target, so it applies after the total.
    key.is_rounded = is_rounded;
    put(first.host, first.keys() + way * sizeof key, bytes_of(key));
  });
}

// If the home could not be read, the twin is not a total. But then the home is lost, and takes no put.
void Fold::commit(Slots slots) {
  const bool was_broken = is_broken(*listed_);
  const auto source = [&](std::size_t i) {
    const SetPlace place = place_at(slots[i].turn);
    const std::uint64_t bytes = begins_block(slots, i) ? first_block_of(slots.subspan(i)).bytes : 0;
    return Read{place.host, place.twin(slots[i].way), bytes};
  };
  read(slots.size(), source, [&](std::size_t i, const std::byte* total) {
    const Block block = first_block_of(slots.subspan(i));
    if (is_broken(*listed_) && !was_broken && !has_all_slots(block)) return;
    put(block.home, block.offset, {total, block.bytes});
    if (!is_broken(*listed_)) return;
    // It has the same target, so it applies after the total.
    const Target marks = marks_of(sums_.scratch(), owner_of(block.home.shard));
    put(marks, offset_of_mark(block.offset / kBlockBytes), bytes_of(Mark{}));
  });
}

// Untouched elements keep their bits: they may be of another type, or not yet rounded.
bool add_partial_sum(const Segment& segment, ferry_type type, MutableBytes total, const std::byte* part) {
  const Action action{.type = std::uint8_t(type),
                      .flags = std::uint8_t(segment.sums == FERRY_SUMS_EXACT ? Action::exact : 0),
                      .quantum_exponent = segment.quantum_exponent};
  bool is_exact = true;
  const auto add_run = [&](std::size_t at, std::size_t bytes) {
    is_exact &= add_elements(action, total.data() + at, part + at, bytes);
  };
  if (size_of(type) == 8)
    for_each_touched(part, total.size(), untouched<std::uint64_t>(segment, type), add_run);
  else
    for_each_touched(part, total.size(), untouched<std::uint32_t>(segment, type), add_run);
  return is_exact;
}

// Reading ahead is only for speed. What it has not brought, for whatever reason, is read when its turn comes.
template <class Source, class Take>
void Fold::read(std::size_t count, Source source, Take take) {
  struct Started {
    std::size_t index;
    Read what;
    RequestId request;
    Status status;
  };
  std::array<Started, kReadsAhead> ring{};
  const std::size_t window = ahead_ ? kReadsAhead : 1;
  const auto buffer = [&](std::size_t i) { return ahead_ ? &ahead_[i % window * kBlockBytes] : room_.part.get(); };
  for (std::size_t next = 0, started = 0, taken = 0;; ++taken) {
    for (; next < count && started < taken + window; ++next) {
      const Read what = source(next);
      if (what.bytes == 0) continue;
      Started& get = ring[started % window] = {next, what};
      get.status = rma_.reader.get(what.from, Patch(buffer(started++), what.offset, what.bytes), &get.request);
    }
    if (taken == started) return;
    auto [index, what, request, status] = ring[taken % window];
    if (request != RequestId::none) status = rma_.requests.wait(request, Timeout::never());
    if (status != FERRY_OK)
      status = rma_.reader.get_between_rounds(what.from, what.offset, {buffer(taken), what.bytes});
    if (succeeded(what.from, status)) take(index, buffer(taken));
  }
}

// A put that is lost later leaves a shard that says so to whoever reads it.
void Fold::put(const Target& to, std::uint64_t offset, Bytes bytes) {
  const AmongRanks among_ranks(AmongRanks::Stage::midway);
  Status status;
  do {
    try {
      status = rma_.writer.put(to, Patch(bytes.data(), offset, bytes.size()));
    } catch (const std::bad_alloc&) {
      status = FERRY_ERR_NO_MEMORY;
    }
  } while (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_NO_MEMORY);
  if (status != FERRY_ERR_TIMEOUT) succeeded(to, status);  // Otherwise the fence before the next round waits for it.
}

// A lost home spoils only itself. A set that any node has lost is broken: each block must show that it is whole.
bool Fold::succeeded(const Target& target, Status status) {
  if (status == FERRY_OK) return true;
  if (status == FERRY_ERR_EXPELLED) {
    expelled_ = true;  // This rank must not go on to a round as if it had done its share.
    return false;
  }
  rounds_.warn(FERRY_ERR_LOST);
  if (target.segment != &segment_ || status != FERRY_ERR_LOST) add(broken_, *listed_);
  return false;
}

}  // namespace ferry
