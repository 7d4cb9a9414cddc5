#include "memory/node/cache.h"

#include <algorithm>
#include <bit>

#include "memory/node/surplus.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

constexpr unsigned kMostCounted = 31;  // A counter that has reached this is no longer written, however hot its block.
constexpr std::uint64_t kMissesPerAgeing = 256;
// New lines must be cleared and filled long before they pay. At this pace, a program that ends too soon loses little.
constexpr std::uint64_t kStepIfCrowded = 8 * MiB;
constexpr Duration kBetweenSteps = 250ms, kBetweenPages = 10ms;
constexpr std::uint64_t kHitsPerPage = 64;  // So many right guesses save what a fresh huge page costs.
// Under Zipf, one kept block in eight is soon asked for again. New sets fill unevenly, so each such hit earns 16 lines.
constexpr std::uint64_t kBytesPerCredit = 1 * MiB, kMissesPerEarnedStep = 16;
// Small pages go back more slowly than a program can fill memory. So an excess may have only one such step in nine.
constexpr int kLuckOfSmallPages = -8, kLeastLuck = -16;
constexpr int kPagesPaidAtOnce = 8;

std::uint64_t parent_of(std::uint64_t set) { return set - std::bit_floor(set); }

std::uint64_t nodes_on_machine(const NodeMemory& memory) {
  const std::span nodes(&memory.entry(NodeId{0}), memory.shape().nodes);
  const auto is_here = [](const NodeEntry& node) { return node.same_machine.load(); };
  return std::max<std::uint64_t>(std::ranges::count_if(nodes, is_here), 1);
}

template <class Set>
auto counters_of(Set& set, std::uint64_t hash) {
  constexpr std::size_t kHalf = sizeof set.counters / 2;
  return std::pair{&set.counters[hash % kHalf], &set.counters[kHalf + (hash >> 16) % kHalf]};
}

}  // namespace

Cache::Cache(const NodeMemory& memory, IsCurrent is_current)
    : memory_(memory),
      header_(memory.header()),
      is_current_(std::move(is_current)),
      most_sets_(memory.shape().cache_bytes / (kWays * kLineBytes + sizeof(Set))),
      lines_(memory.at(memory.cache())),
      sets_(reinterpret_cast<Set*>(lines_ + most_sets_ * kWays * kLineBytes)) {}

// A recall comes only once the slack is touched, and a program may fill its memory faster than that. So what all the
// caches of a machine add to their eighths in this way would fit into half of the slack.
std::uint64_t Cache::modest_bytes() const {
  const std::uint64_t exposed = header_.exposed;
  static const std::uint64_t slack = slack_of_memory();
  return std::min(exposed, exposed / 8 + slack / 2 / nodes_on_machine(memory_));
}

std::uint64_t Cache::excess() const {
  const std::uint64_t all = bytes();
  return all == 0 ? 0 : all - std::min(all, modest_bytes());
}

// An allocation counts only its own node's cache as room, so nodes that share a machine have no excess.
void Cache::grow() {
  may_exceed_ = nodes_on_machine(memory_) == 1;
  huge_page_luck_ = std::max(huge_page_luck_.load(), kLeastLuck);
  sets_if_crowded_ = std::min(most_sets_, modest_bytes() / kSetBytes);
  header_.cache_sets_wanted = std::min(most_sets_, header_.exposed / 8 / kSetBytes);
  while (grow_towards(header_.cache_sets_wanted, kHugePageBytes)) continue;
}

bool Cache::grow_towards(std::uint64_t wanted, std::uint64_t step) {
  const std::uint64_t sets = header_.cache_sets;
  return sets < wanted && may_borrow(memory_, (wanted - sets) * kSetBytes) && add_sets(sets, wanted, step);
}

bool Cache::add_sets(std::uint64_t sets, std::uint64_t wanted, std::uint64_t step) {
  const std::uint64_t more = std::min(step / kSetBytes - sets % kSetsPerPage, wanted - sets);
  if (!header_.cache_sets.compare_exchange_strong(sets, sets + more)) return true;
  std::byte* const first = lines_ + sets * kSetBytes;
  bool are_huge;
  if (!memory_.keep(memory_.place_of(first), more * kSetBytes) || !reserve_pages(first, more * kSetBytes, are_huge))
    return false;
  if (more * kSetBytes == kStepIfCrowded) huge_page_luck_ += are_huge ? 1 : kLuckOfSmallPages;
  return true;
}

// Paying all of the difference leaves more spare than excess, since whoever took that memory may not have finished.
void Cache::fit_into(std::uint64_t spare) {
  const std::uint64_t held = excess();
  header_.cache_pages_owed = round_up(held - std::min(held, spare), kHugePageBytes) / kHugePageBytes;
}

bool Cache::pay_back_some() {
  int paid = 0;
  while (paid < kPagesPaidAtOnce && header_.cache_pages_owed > 0 && header_.cache_pages_owed-- > 0) shrink(), ++paid;
  return paid > 0;
}

// Each line is emptied as if it were being filled, so no reader takes the zeros for data. One that a rank is filling
// keeps its memory.
bool Cache::shrink() {
  std::uint64_t end = header_.cache_sets;
  if (end == 0) return false;
  const std::uint64_t first = (end - 1) / kSetsPerPage * kSetsPerPage;
  if (!header_.cache_sets.compare_exchange_strong(end, first) || !map(first) || !map(end - 1)) return true;
  const auto tag = [this](std::uint64_t line) -> Tag& { return sets_[line / kWays].tags[line % kWays]; };
  for (std::uint64_t from = first * kWays, to = from; from < end * kWays; from = ++to) {
    while (to < end * kWays && tag(to).lock()) ++to;
    discard_pages(lines_ + from * kLineBytes, (to - from) * kLineBytes);
    for (; from < to; ++from) {
      tag(from).segment = SegmentId{};
      tag(from).unlock();
    }
  }
  return true;
}

// A request counts in the set that holds the block, since that is where it must defend its line.
Cache::Found Cache::look_up(const CacheKey& key) {
  const std::uint64_t hash = hash_of(key);
  Found found = find(key, hash);
  if (found.set != nullptr) found.requests = count(*found.set, hash);
  if (found.tag == nullptr) on_miss(found.set);
  return found;
}

Cache::Found Cache::find(const CacheKey& key, std::uint64_t hash) const {
  Set* const own = set_of(hash);
  for (Set* set = own; set != nullptr;) {
    for (int way = 0; way < kWays; ++way) {
      if (set->hashes[way].load(std::memory_order_relaxed) != hash) continue;
      Tag& tag = set->tags[way];
      const std::uint64_t version = tag.version.load(std::memory_order_acquire);
      if (version % 2 != 0 || tag.key() != key) continue;
      return {&tag, version, line(*set, way), set};
    }
    const std::uint64_t parent = parent_of(set - sets_);
    set = set != sets_ && map(parent) ? sets_ + parent : nullptr;
  }
  return {.set = own};
}

Cache::Set* Cache::set_of(std::uint64_t hash) const {
  const std::uint64_t sets = header_.cache_sets.load(std::memory_order_relaxed);
  std::uint64_t set = hash >> 32 & (std::bit_ceil(sets) - 1);
  if (set >= sets) set = parent_of(set);
  return sets != 0 && map(set) ? sets_ + set : nullptr;
}

// Its lines, with the rest of their huge page, and its tags.
bool Cache::map(std::uint64_t set) const {
  return memory_.keep(memory_.place_of(line(sets_[set], 0)), kWays * kLineBytes) &&
         memory_.keep(memory_.place_of(sets_ + set), sizeof(Set));
}

unsigned Cache::count(Set& set, std::uint64_t hash) {
  const unsigned least = frequency(set, hash);
  if (least >= kMostCounted) return least;
  const auto [first, second] = counters_of(set, hash);
  for (auto* counter : {first, second})
    if (counter->load(std::memory_order_relaxed) == least) counter->store(least + 1, std::memory_order_relaxed);
  return least + 1;
}

unsigned Cache::frequency(const Set& set, std::uint64_t hash) const {
  const auto [first, second] = counters_of(set, hash);
  return std::min(first->load(std::memory_order_relaxed), second->load(std::memory_order_relaxed));
}

// Every so many misses one set forgets half of what it has counted, so the cache follows a workload that moves on.
// And a cache that was recalled takes a huge page back, since a program may never seal again.
void Cache::on_miss(const Set* set) {
  const std::uint64_t wanted = header_.cache_sets_wanted.load(std::memory_order_relaxed);
  if (set == nullptr && wanted == 0) return;
  const std::uint64_t misses = header_.cache_clock.fetch_add(1, std::memory_order_relaxed);
  if (misses % kMissesPerEarnedStep == 0 && set != nullptr) spend_credit(*set);
  if (misses % kMissesPerAgeing != 0) return;
  if (!grow_towards(wanted, kHugePageBytes) && set != nullptr) grow_if_full(*set);
  const std::uint64_t oldest = misses / kMissesPerAgeing % std::max<std::uint64_t>(header_.cache_sets, 1);
  if (!map(oldest)) return;
  for (auto& counter : sets_[oldest].counters)
    counter.store(counter.load(std::memory_order_relaxed) / 2, std::memory_order_relaxed);
}

bool Cache::is_full(const Set& set) const {
  return std::ranges::all_of(set.tags, [this](const Tag& tag) { return is_current_(tag.segment, tag.sealing); });
}

void Cache::grow_if_full(const Set& set) {
  if (header_.cache_sets >= sets_if_crowded_ || !is_full(set)) return;
  const Instant now = Clock::now();
  if (now < header_.cache_grows_at.load()) return;
  header_.cache_grows_at = now + kBetweenSteps;
  grow_towards(sets_if_crowded_, kStepIfCrowded);
}

// What is saved up can no more than double the cache.
void Cache::earn_credit() {
  if (header_.cache_credit.load(std::memory_order_relaxed) < std::max(bytes(), kStepIfCrowded) / kBytesPerCredit)
    header_.cache_credit.fetch_add(1, std::memory_order_relaxed);
}

// It stops an eighth short of where it would have to pay back. A step that is refused is paid for too, which spares the
// kernel a question at every few misses.
void Cache::spend_credit(const Set& set) {
  constexpr std::uint64_t kPrice = kStepIfCrowded / kBytesPerCredit;
  std::uint64_t credit = header_.cache_credit.load(std::memory_order_relaxed);
  if (credit < kPrice || !may_exceed_ || huge_page_luck_ < kLeastLuck || !is_full(set)) return;
  if (!header_.cache_credit.compare_exchange_strong(credit, credit - kPrice)) return;
  const std::uint64_t sets = header_.cache_sets, excess_then = excess() + kStepIfCrowded;
  if (sets < most_sets_ && may_borrow(memory_, kStepIfCrowded + excess_then + excess_then / 8))
    add_sets(sets, most_sets_, kStepIfCrowded);
}

// -1 if the block is here already, or is not clearly more popular than every line of the set.
int Cache::victim(const Set& set, const CacheKey& key) const {
  int choice = -1, least = int(frequency(set, hash_of(key))) - 1;
  for (int way = 0; way < kWays; ++way) {
    const Tag& tag = set.tags[way];
    const CacheKey held = tag.key();
    if (held == key) return -1;
    if (tag.version % 2 != 0) continue;
    const int worth = is_current_(held.segment, held.sealing) ? int(frequency(set, hash_of(held))) : -2;
    if (worth < least) {
      choice = way;
      least = worth;
    }
  }
  return choice;
}

bool Cache::wants(const CacheKey& key, bool is_part) const {
  const Set* set = set_of(hash_of(key));
  return set != nullptr && (!is_part || frequency(*set, hash_of(key)) >= 4) && victim(*set, key) >= 0;
}

void Cache::insert(const CacheKey& key, Bytes data) {
  Set* const found = set_of(hash_of(key));
  if (found == nullptr) return;
  Set& set = *found;
  const int way = victim(set, key);
  if (way < 0) return;
  Tag& tag = set.tags[way];
  if (!tag.lock()) return;
  tag.segment = key.segment;
  tag.sealing = key.sealing;
  tag.start = key.start;
  tag.rank = key.rank;
  set.hashes[way] = hash_of(key);
  std::memcpy(line(set, way), data.data(), data.size());
  tag.unlock();
}

// ---- Guesses ----

bool Cache::is_popular(const CacheKey& key) {
  const Found found = look_up(key);
  const bool has_earned_a_page =
      found.tag != nullptr && scramble(Clock::now().time_since_epoch().count()) % kHitsPerPage == 0;
  if (found.set == nullptr || (has_earned_a_page && is_full(*found.set))) grow_for_guesses();
  return found.tag != nullptr || wants(key, true);
}

void Cache::grow_for_guesses() {
  const Instant now = Clock::now();
  if (now < header_.cache_grows_at.load()) return;
  header_.cache_grows_at = now + kBetweenPages;
  grow_towards(std::min<std::uint64_t>(most_sets_, header_.exposed / 8 / kSetBytes), kHugePageBytes);
}

bool Cache::peek(const CacheKey& key, MutableBytes into) const {
  const Found found = find(key, hash_of(key));
  if (found.tag != nullptr) std::memcpy(into.data(), found.line, into.size());
  return found.tag != nullptr;
}

void Cache::forget(const CacheKey& key) {
  const Found found = find(key, hash_of(key));
  if (found.tag == nullptr || !found.tag->lock()) return;
  found.tag->segment = SegmentId{};
  found.tag->unlock();
  const auto [first, second] = counters_of(*found.set, hash_of(key));
  for (auto* counter : {first, second}) counter->store(0, std::memory_order_relaxed);
}

}  // namespace ferry
