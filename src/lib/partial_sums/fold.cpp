#include "lib/partial_sums/fold.h"

#include "memory/ops/arithmetic.h"

namespace ferry {
namespace {

constexpr std::uint64_t kSomeUsed = 1;  // A flag of the rounds.
constexpr std::size_t kReadsAhead = 32;

// Calls visit(offset, bytes) for each run of elements that differ from `blank`.
template <class Bits, class Visit>
void for_each_touched(const std::byte* data, std::size_t bytes, Bits blank, Visit visit) {
  for (std::size_t start = 0, end; start < bytes; start = end + sizeof blank) {
    for (end = start; end + sizeof blank <= bytes && load<Bits>(data + end) != blank;) end += sizeof blank;
    if (end > start) visit(start, end - start);
  }
}

// Where this rank stands among those that the last round has counted, node by node, and how many they are.
std::pair<std::uint64_t, std::uint64_t> place_among_survivors(const Attachment& attachment, const Team& team,
                                                              std::uint32_t failures) {
  const auto order_of = [&](Rank rank) { return std::pair(attachment.memory().entry(rank).home, rank); };
  std::uint64_t place = 0, survivors = 0;
  for (const RankRun& run : team.runs)
    for (std::uint32_t rank = run.first; rank < run.first + run.count; ++rank) {
      if (attachment.has_failed(Rank{rank}, failures)) continue;
      place += order_of(Rank{rank}) < order_of(attachment.rank());
      ++survivors;
    }
  return {place, survivors};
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
  rounds_.flags = sums_.is_used() ? kSomeUsed : 0;
  if (const Status status = rounds_.run()) return status;
  if (rounds_.flags == 0 && rounds_.failures() == sums_.plan().failures) return FERRY_OK;
  ahead_.reset(new (std::nothrow) std::byte[std::min(kReadsAhead, sums_.plan().nodes.size() + 1) * kBlockBytes]);
  if (const Status status = repeat(&Fold::stage)) return status;
  if (const Status status = rounds_.confirm()) return status;  // Nobody may stage again once a home has changed.
  if (const Status status = repeat(&Fold::commit)) return status;
  if (broken_ == decltype(broken_){}) return FERRY_OK;
  for (const RankRun& run : segment_.team.runs)
    for (std::uint32_t rank = run.first; rank < run.first + run.count; ++rank) note_lost_blocks(Rank{rank});
  return FERRY_OK;
}

// In a broken set, the mark of each block that has all its sums has been cleared. Every rank reads the marks for
// itself. A home whose marks are lost may have had any of them.
void Fold::note_lost_blocks(Rank home) {
  static_assert(kMarkBytes <= kBlockBytes);
  const Target marks = marks_of(sums_.scratch(), home);
  if (marks.size == 0) return;
  const bool has_marks = rma_.reader.get_between_rounds(marks, 0, {room_.part.get(), kMarkBytes}) == FERRY_OK;
  // A part that is lost says so by itself. One of its blocks is enough to make the segment count as spoilt.
  const bool is_lost = attachment_.is_lost(shard_of(home, segment_.unmirrored));
  for (std::uint64_t block = 0; block * kBlockBytes < segment_.sizes.of(home); ++block) {
    const bool is_marked = !has_marks || load<Mark>(&room_.part[offset_of_mark(block)]) != 0;
    if (!is_marked || !is_broken(SlotKey{.block = block, .rank = raw(home)}.set(sums_.plan().sets))) continue;
    segment_.lost.add(home, block);
    if (is_lost) return;
  }
}

Status Fold::repeat(void (Fold::*step)(const Block&)) {
  const std::uint64_t sets = sums_.plan().sets;
  std::uint32_t failures;
  do {
    failures = rounds_.failures();
    const auto [place, survivors] = place_among_survivors(attachment_, segment_.team, failures);
    for (std::uint32_t set = 0; set < sets; ++set)
      if (set * survivors / sets == place) take_step(step, set);
    if (expelled_) return FERRY_ERR_EXPELLED;
    if (const Status status = rounds_.fence()) return status;
    if (const Status status = rounds_.run(Combine::bitwise_or, std::as_writable_bytes(std::span(broken_))))
      return status;
  } while (failures != rounds_.failures());
  return FERRY_OK;
}

void Fold::take_step(void (Fold::*step)(const Block&), std::uint32_t set) {
  if (listed_ != set || is_broken(set)) list_slots(set);
  const bool was_broken = is_broken(set);
  for (std::span<const UsedSlot> rest = room_.slots; !rest.empty();) {
    const SlotKey key = rest.front().key;
    const auto end = std::ranges::find_if(rest, [&](UsedSlot slot) { return slot.key.address() != key.address(); });
    const Rank rank = Rank(key.rank);
    const Target home{&segment_, shard_of(rank, segment_.unmirrored), segment_.sizes.of(rank)};
    const std::uint64_t offset = std::uint64_t{key.block} * kBlockBytes;
    const Block block{home, offset, std::min(kBlockBytes, home.size - offset), {rest.begin(), end}};
    if (!is_broken(set) || has_all_slots(block)) (this->*step)(block);
    rest = {end, rest.end()};
  }
  if (is_broken(set) && !was_broken) take_step(step, set);  // To clear the marks of the blocks that came before.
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
    return Read{place.host, place.keys()};
  };
  read(sums_.plan().nodes.size(), sizeof(SetKeys), source, [&](std::uint32_t turn, const std::byte* data) {
    const auto keys = load<SetKeys>(data);
    for (std::uint32_t way = 0; way < kWays; ++way)
      if (keys[way].state == SlotKey::ready) room_.slots.push_back({keys[way], turn, way});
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

void Fold::stage(const Block& block) {
  const auto source = [&](std::size_t i) {
    if (i == 0) return Read{block.home, block.offset};
    const SetPlace place = place_at(block.slots[i - 1].turn);
    return Read{place.host, place.sum(block.slots[i - 1].way)};
  };
  bool has_home = false;
  const bool whole = read(block.slots.size() + 1, block.bytes, source, [&](std::size_t i, const std::byte* data) {
    has_home |= i == 0;
    if (i == 0)
      std::memcpy(room_.total.get(), data, block.bytes);
    else if (has_home)
      add(block, ferry_type(block.slots[i - 1].key.type), data);
  });
  const SetPlace first = place_at(block.slots.front().turn);
  if (whole) put(first.host, first.twin(block.slots.front().way), block.bytes);
}

// If the home could not be read, the twin is not a total. But then the home is lost, and takes no put.
void Fold::commit(const Block& block) {
  const SetPlace first = place_at(block.slots.front().turn);
  const std::uint64_t twin = first.twin(block.slots.front().way);
  if (!succeeded(first.host, rma_.reader.get_between_rounds(first.host, twin, {room_.total.get(), block.bytes})))
    return;
  put(block.home, block.offset, block.bytes);
  if (!is_broken(*listed_)) return;
  std::memset(room_.total.get(), 0, sizeof(Mark));  // It has the same target, so it applies after the total.
  put(marks_of(sums_.scratch(), owner_of(block.home.shard)), offset_of_mark(block.offset / kBlockBytes), sizeof(Mark));
}

// Untouched elements keep their bits: they may be of another type, or not yet rounded.
void Fold::add(const Block& block, ferry_type type, const std::byte* part) {
  const Action action{.type = std::uint8_t(type),
                      .flags = std::uint8_t(segment_.sums == FERRY_SUMS_EXACT ? Action::exact : 0),
                      .quantum_exponent = segment_.quantum_exponent};
  const auto add_run = [&](std::size_t at, std::size_t bytes) {
    if (!add_elements(action, room_.total.get() + at, part + at, bytes)) rounds_.warn(FERRY_ERR_INEXACT);
  };
  if (size_of(type) == 8)
    for_each_touched(part, block.bytes, untouched<std::uint64_t>(segment_, type), add_run);
  else
    for_each_touched(part, block.bytes, untouched<std::uint32_t>(segment_, type), add_run);
}

// Reading ahead is only for speed. What it has not brought, for whatever reason, is read when its turn comes.
// A host without a part has no slots, and is passed over.
template <class Source, class Take>
bool Fold::read(std::size_t count, std::size_t bytes, Source source, Take take) {
  const std::size_t window = ahead_ ? std::min(kReadsAhead, sums_.plan().nodes.size() + 1) : 1;
  const auto buffer = [&](std::size_t i) { return ahead_ ? &ahead_[i % window * bytes] : room_.part.get(); };
  std::array<RequestId, kReadsAhead> requests{};
  std::array<Status, kReadsAhead> statuses{};
  bool good = true;
  for (std::size_t taken = 0, started = 0; taken < count; ++taken) {
    for (; started < std::min(taken + window, count); ++started)
      if (const Read next = source(started); next.from.size > 0)
        statuses[started % window] =
            rma_.reader.get(next.from, Patch(buffer(started), next.offset, bytes), &requests[started % window]);
    const Read next = source(taken);
    if (next.from.size == 0) continue;
    Status status = statuses[taken % window];
    if (const RequestId request = std::exchange(requests[taken % window], {}); request != RequestId::none)
      status = rma_.requests.wait(request, Timeout::never());
    if (status != FERRY_OK) status = rma_.reader.get_between_rounds(next.from, next.offset, {buffer(taken), bytes});
    if (succeeded(next.from, status))
      take(taken, buffer(taken));
    else
      good = false;
  }
  return good;
}

// A put that is lost later leaves a shard that says so to whoever reads it.
void Fold::put(const Target& to, std::uint64_t offset, std::uint64_t bytes) {
  Status status;
  do {
    try {
      status = rma_.writer.put(to, Patch(room_.total.get(), offset, bytes));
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
  if (target.segment != &segment_ || status != FERRY_ERR_LOST)
    broken_[*listed_ / 64] |= std::uint64_t{1} << *listed_ % 64;
  return false;
}

}  // namespace ferry
