#include "lib/partial_sums/slots.h"

#include <map>
#include <thread>

namespace ferry {
namespace {

constexpr std::uint64_t kFewestSets = 64;
constexpr std::uint32_t kHotAt = 3, kMostSightings = 7;
constexpr std::uint32_t kFirstFew = 16;                          // Of a rank's accumulates in a phase.
constexpr Duration kLookAgainAfter = 2ms, kLongestWait = 500ms;

Duration patience(const Attachment& attachment) { return std::min(kLongestWait, attachment.settings().timeout / 8); }

}  // namespace

std::vector<Hosts> hosts_by_node(const Attachment& attachment, const Team& team, std::uint32_t failures) {
  std::map<NodeId, Hosts> by_node;
  for (const RankRun& run : team.runs)
    for (std::uint32_t rank = run.first; rank < run.first + run.count; ++rank)
      if (!attachment.has_failed(Rank{rank}, failures))
        by_node[attachment.memory().entry(Rank{rank}).home].push_back(Rank{rank});
  std::vector<Hosts> nodes;
  for (auto& [node, hosts] : by_node) nodes.push_back(std::move(hosts));
  return nodes;
}

// Counts the nodes from the lowest upwards.
bool has_nodes_for_partial_sums(const Attachment& attachment, const Team& team, std::uint32_t failures) {
  std::uint64_t from = 0;
  for (std::uint32_t found = 0; found < attachment.settings().phase_nodes; ++found) {
    std::uint64_t next = UINT64_MAX;
    for (const RankRun& run : team.runs)
      for (std::uint32_t rank = run.first; rank < run.first + run.count && next != from; ++rank) {
        const std::uint64_t node = raw(attachment.memory().entry(Rank{rank}).home);
        if (node >= from && !attachment.has_failed(Rank{rank}, failures)) next = std::min(next, node);
      }
    if (next == UINT64_MAX) return false;
    from = next + 1;
  }
  return true;
}

// A block overloads its home in proportion to the number of nodes, so that is how the number of sets grows. But a node
// takes no more memory than its share of the segment itself.
PartialPlan::PartialPlan(const Attachment& attachment, const Segment& segment, std::uint32_t failures)
    : failures(failures), nodes(hosts_by_node(attachment, segment.team, failures)) {
  std::uint64_t share = 0;
  for (const Hosts& some : nodes) {
    for (const Rank rank : some) share += segment.sizes.of(rank) / nodes.size();
    if (std::ranges::binary_search(some, attachment.rank())) hosts = some;
  }
  sets = std::clamp(share / SetPlace::kBytes, std::uint64_t{1}, std::clamp(nodes.size(), kFewestSets, kMostSets));
  const std::uint64_t local_rank = std::ranges::find(hosts, attachment.rank()) - hosts.begin();
  if (attachment.is_lost(shard_of(attachment.rank(), segment.mirrored_kind))) return;
  bytes = kMarkBytes;
  if (local_rank < std::min<std::uint64_t>(hosts.size(), sets))
    bytes = SetPlace::kHeadBytes + (sets + hosts.size() - 1 - local_rank) / hosts.size() * SetPlace::kBytes;
}

PartialPlan::PartialPlan(const Attachment& attachment, std::span<const Rank> all_hosts, std::uint32_t sets,
                         std::uint32_t failures)
    : failures(failures), sets(sets) {
  const auto home_of = [&](Rank rank) { return attachment.memory().entry(rank).home; };
  for (const Rank host : all_hosts) {
    if (nodes.empty() || home_of(nodes.back().front()) != home_of(host)) nodes.emplace_back();
    nodes.back().push_back(host);
    if (home_of(host) == home_of(attachment.rank())) hosts.push_back(host);
  }
  lateness = attachment.admission().failures - failures + 1;
}

PartialSums::PartialSums(const Attachment& attachment, Rma& rma, PartialPlan plan)
    : attachment_(attachment),
      rma_(rma),
      plan_(std::move(plan)),
      known_(plan_.sets),
      shares_(plan_.sets * kWays, attachment.ranks(), plan_.lateness) {
  fold_room_.slots.reserve(plan_.nodes.size() * kWays);
}

// A block lacks the terms of its partial sums. So near the end of the range of an exact sum it may leave that where the
// whole never does, unless the program vouches that it will not.
bool PartialSums::may_hold(ferry_type type) const {
  const bool has_range = scratch_->sums == FERRY_SUMS_EXACT && type >= FERRY_FLOAT;
  return has_range ? attachment_.settings().phase_exact : scratch_->sums_in_any_order(type);
}

PartialSums::Found PartialSums::find(const Write& write, std::uint64_t block, bool may_wait) {
  const Rank target = owner_of(write.shard);
  auto type = ferry_type(write.model.type);
  if (plan_.hosts.empty()) return {};
  if (attachment_.memory().entry(target).home == attachment_.memory().shape().node) return {};
  if (scratch_->sizes.of(target) == 0) return {};  // The block could not be marked.
  if (type >= FERRY_COMPLEX_FLOAT) type = type == FERRY_COMPLEX_FLOAT ? FERRY_FLOAT : FERRY_DOUBLE;
  const SlotKey key{SlotKey::ready, type, block, raw(target)};
  const std::uint32_t set = key.set(plan_.sets);
  const Heat heat = sight(scramble(scramble(key.word()) + raw(scratch_->id.load())));
  Status status = FERRY_OK;
  if (bool is_being_taken = false; may_wait && !stalled_) {
    if (has_left_search_.load(std::memory_order_relaxed)) status = search(std::nullopt, Duration{}, is_being_taken);
    if (status == FERRY_OK && heat != Heat::cold && !known_way(set, key) && !is_full(set))
      status = await_slot(key, heat, write.is_unseen());
  }
  const bool timed_out = status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_TIMEOUT;
  if (timed_out) stalled_ = true;
  const auto way = known_way(set, key);
  if (!way) return {std::nullopt, timed_out};
  if (!used_) used_ = true;
  const SetPlace place = place_of(*scratch_, plan_.hosts, set);
  return {Slot{place.host, place.sum(*way), set * kWays + *way}, timed_out};
}

// The node's ranks count together. An entry is a tag and a count, which other blocks wear down before one takes it
// over; so traffic that does not repeat never looks hot. Updates may be lost. A block has two entries to choose from,
// or two that came by turns would wear each other down for ever.
// A block that repeats among the very first accumulates needs one sighting fewer, since each is a sum that every node
// sends to one home at the same time.
PartialSums::Heat PartialSums::sight(std::uint64_t hash) {
  const bool is_early = sightings_made_.load(std::memory_order_relaxed) < kFirstFew;
  if (is_early) ++sightings_made_;
  auto& sightings = attachment_.memory().header().sightings;
  const std::uint32_t tag = hash >> 32 & ~kMostSightings;
  const auto worth = [tag](const std::atomic<std::uint32_t>& one) {
    const std::uint32_t word = one.load(std::memory_order_relaxed);
    return (word & ~kMostSightings) == tag ? 0 : 1 + (word & kMostSightings);
  };
  auto &first = sightings[hash % std::size(sightings)], &second = sightings[(hash >> 16) % std::size(sightings)];
  std::atomic<std::uint32_t>& entry = worth(second) < worth(first) ? second : first;
  const std::uint32_t old = entry.load(std::memory_order_relaxed);
  const std::uint32_t count = old & kMostSightings;
  const bool same = old - count == tag;
  if (!same) {
    entry.store(count > 1 ? old - 1 : tag + 1, std::memory_order_relaxed);
    return Heat::cold;
  }
  if (count < kMostSightings) entry.store(old + 1, std::memory_order_relaxed);
  if (count + 1 + is_early < kHotAt) return Heat::cold;
  return is_early ? Heat::hot_at_once : count == kMostSightings ? Heat::very_hot : Heat::hot;
}

std::optional<std::uint32_t> PartialSums::known_way(std::uint32_t set, SlotKey key) const {
  for (std::uint32_t way = 0; way < kWays; ++way)
    if (known_[set][way] == key.word()) return way;
  return std::nullopt;
}

bool PartialSums::is_full(std::uint32_t set) const {
  return std::ranges::none_of(known_[set], [](const auto& word) { return word == 0; });
}

// A phase begins with all ranks adding into the hottest blocks at once. If all but the taker sent theirs home
// meanwhile, that node would hold up every fence. But a taker may have died, so only one wait is ever in vain.
// Later on, a taker may have left its search, so an unseen write waits for no other rank.
Status PartialSums::await_slot(SlotKey key, Heat heat, bool may_leave) {
  const Patience for_step = !may_leave ? Patience() : heat == Heat::hot ? Duration{} : patience(attachment_);
  for (const Instant end = Clock::now() + patience(attachment_);; std::this_thread::sleep_for(kLookAgainAfter)) {
    bool is_being_taken = false;
    const Status status = search(key, for_step, is_being_taken);
    if (status != FERRY_OK || !is_being_taken || known_way(key.set(plan_.sets), key)) return status;
    if (has_waited_in_vain_ || (may_leave && heat != Heat::hot_at_once)) return FERRY_OK;
    if (Clock::now() >= end) has_waited_in_vain_ = true;
    const Lock lock = rma_.in_flight.lock();
    if (may_leave && rma_.in_flight.lags(scratch_->shard(Rank(key.rank)))) return FERRY_OK;  // The taker waits there.
  }
}

// Goes on with the search that was left, or else begins one for `key`. Whatever goes wrong here, the block simply goes
// on without a slot.
Status PartialSums::search(std::optional<SlotKey> key, Patience patience, bool& is_being_taken) {
  const std::unique_lock only_thread(taking_, std::try_to_lock);
  if (!only_thread) return FERRY_OK;
  const auto is_under_way = [this](RequestId id) { return id != RequestId::none && !rma_.requests.is_complete(id); };
  if (std::ranges::any_of(search_.requests, is_under_way)) return FERRY_OK;
  if (search_.step == Search::over) {
    if (!key) return FERRY_OK;
    SetPlace place = place_of(*scratch_, plan_.hosts, key->set(plan_.sets));
    if (!place.exists()) return FERRY_OK;
    search_ = {.set = key->set(plan_.sets), .key = *key};
    static_assert(kMostSets % kSetsInALook == 0);
    place.index -= place.index % kSetsInALook;
    const Patch keys(&search_.keys, place.keys(), sizeof search_.keys);
    if (const Status status = rma_.reader.get(place.host, keys, search_.requests.data())) return status;
    search_.step = Search::looking;
  }
  const Status status = go_on_searching(patience, is_being_taken);
  if (status != FERRY_OK) drop_search();
  has_left_search_ = search_.step != Search::over;
  return status;
}

Status PartialSums::go_on_searching(Patience patience, bool& is_being_taken) try {
  while (search_.step != Search::over) {
    if (patience) {
      const auto is_of_search = [this](const PendingOp& pending) {
        return pending.request != RequestId::none && std::ranges::count(search_.requests, pending.request) > 0;
      };
      Lock lock = rma_.in_flight.lock();
      if (!rma_.in_flight.wait_briefly(lock, *patience, is_of_search)) return FERRY_OK;
    }
    const Timeout timeout = Timeout::usual(attachment_);
    for (RequestId& request : search_.requests) {
      const Status status = request != RequestId::none ? rma_.requests.wait(request, timeout) : FERRY_OK;
      if (status == FERRY_ERR_TIMEOUT) return status;
      request = RequestId::none;
      if (!is_done(status)) return status;
    }
    if (const Status status = take_next_step(is_being_taken); !is_done(status)) return status;
  }
  return FERRY_OK;
} catch (const std::bad_alloc&) {
  return FERRY_ERR_NO_MEMORY;
}

// Or its block would seem to have lost a slot, if any set of that number is lost.
void PartialSums::prepare_marked_slot() {
  if (bool is_being_taken = false; search_.step == Search::marking) search(std::nullopt, Duration{}, is_being_taken);
}

void PartialSums::drop_search() {
  for (const RequestId request : std::exchange(search_.requests, {})) rma_.requests.abandon(request);
  search_.step = Search::over;
}

Status PartialSums::take_next_step(bool& is_being_taken) {
  auto& [step, set, way, key, seen, old, requests] = search_;
  const SetPlace place = place_of(*scratch_, plan_.hosts, set);
  const Search::Step finished = std::exchange(step, Search::over);
  if (finished == Search::taking) return old == 0 ? mark(key) : FERRY_OK;
  if (finished == Search::marking) return prepare(place, way, key);
  if (finished == Search::preparing) {
    known_[set][way] = key.word();
    return FERRY_OK;
  }
  learn_keys(place);
  const SetKeys& keys = seen[place.index % kSetsInALook];
  for (way = 0; way < kWays; ++way) {
    const bool is_free = keys[way].state == SlotKey::free;
    if (!is_free && (keys[way].address() != key.address() || keys[way].type != key.type)) continue;
    is_being_taken = true;
    return is_free ? take(place, way, key) : FERRY_OK;
  }
  return FERRY_OK;
}

void PartialSums::learn_keys(const SetPlace& place) {
  const std::size_t hosts = plan_.hosts.size();
  std::size_t set = search_.set - place.index % kSetsInALook * hosts;
  for (const SetKeys& keys : search_.keys) {
    for (std::uint32_t way = 0; way < kWays && set < plan_.sets; ++way)
      if (keys[way].state == SlotKey::ready) known_[set][way] = keys[way].word();
    set += hosts;
  }
}

// An attempt that times out, or whose rank dies, wastes its slot and does no other harm.
Status PartialSums::take(const SetPlace& place, std::uint32_t way, SlotKey key) {
  key.state = SlotKey::taken;
  const Action reserve{
      .segment = scratch_->id, .offset = place.sum(way), .bytes = 2 * kBlockBytes, .verb = Verb::reserve};
  const Action swap{.segment = scratch_->id,
                    .offset = place.keys() + way * sizeof key,
                    .bytes = sizeof key,
                    .verb = Verb::compare_swap,
                    .type = FERRY_INT64};
  auto& [swapping, reserving] = search_.requests;
  search_.step = Search::taking;
  search_.old = -1;
  reserving = rma_.requests.open();
  const Timeout timeout = Timeout::usual(attachment_);
  if (const Status status = rma_.routes.via_agent.send_control(place.host.shard, reserve, reserving, timeout))
    return status;
  return rma_.writer.atomic(place.host, swap, {.value = std::int64_t(key.word()), .expected = 0}, &search_.old,
                            swapping, true);
}

// Only a slot that has been won is counted, or the block would seem to have lost one.
Status PartialSums::mark(SlotKey key) {
  const Action count{.segment = scratch_->id,
                     .offset = offset_of_mark(key.block),
                     .bytes = sizeof(Mark),
                     .verb = Verb::fetch_add,
                     .type = FERRY_INT32};
  search_.step = Search::marking;
  // The old value is asked for only so that no flush waits for the block's home on account of this.
  return rma_.writer.atomic(marks_of(*scratch_, Rank(key.rank)), count, {.value = 1}, &search_.old, search_.requests[0],
                            true);
}

// No fence waits for these. So this rank, like the others, uses the slot only once its key is durable.
Status PartialSums::prepare(const SetPlace& place, std::uint32_t way, SlotKey key) {
  const auto type = ferry_type(key.type);
  const std::uint64_t blank = size_of(type) == 8
                                  ? untouched<std::uint64_t>(*scratch_, type)
                                  : untouched<std::uint32_t>(*scratch_, type) * std::uint64_t{0x1'0000'0001};
  if (blank != 0) {
    Write fill = describe_fill(place.host, bytes_of(blank));
    fill.cover = Cover::waived;
    if (const Status status = rma_.writer.write(fill, Patch(&blank, place.sum(way), kBlockBytes))) return status;
  }
  const Action swap{.segment = scratch_->id,
                    .offset = place.keys() + way * sizeof key,
                    .bytes = sizeof key,
                    .verb = Verb::swap,
                    .type = FERRY_INT64};
  search_.step = Search::preparing;
  return rma_.writer.atomic(place.host, swap, {std::int64_t(key.word())}, &search_.old, search_.requests[0], true);
}

}  // namespace ferry
