// A node's cache of sealed segments on other nodes. Ranks read and fill it themselves, without the agent or any lock.
//
// A line is one aligned block of one sealing, so it can never be out of date while its reader is in the job.
// A block is let in only if it has been asked for more often than the one that it would replace. That keeps the popular
// blocks, and spares uniform traffic the copy into a line that nobody would read.
//
// Sets are added one by one, and each takes over half of the blocks of an older one, its parent (linear hashing). What
// the parent holds stays there and is still found, so growing loses nothing.
//
// The only node of a machine may grow it beyond a modest size, by as much as the machine then still has spare. That
// *excess* must be earned: by blocks that were kept at their first request, and then had a second, and by
// popular ones that find no room. journal/cache.md has the measurements.
#pragma once

#include <functional>

#include "memory/node/node_memory.h"

namespace ferry {

struct CacheKey {
  SegmentId segment;
  std::uint64_t sealing;
  std::uint64_t start;  // A multiple of the line size.
  std::uint64_t rank;
  bool operator==(const CacheKey&) const = default;
};

class Cache {
 public:
  static constexpr std::size_t kLineBytes = 64 * KiB;
  using IsCurrent = std::function<bool(SegmentId, std::uint64_t sealing)>;

  Cache(const NodeMemory& memory, IsCurrent is_current);

  // To 1/8 of what the node exposes. Ranks that call this together share the work. Beyond that, the cache grows only
  // with misses that find no free line.
  void grow();
  // Gives a huge page back, unless the cache is empty. Readers and writers may be at work in it.
  bool shrink();
  std::uint64_t bytes() const { return header_.cache_sets * kSetBytes; }
  std::uint64_t excess() const;
  // For the agent. The first notes what must go because the machine has less `spare` than the excess. The second gives
  // some of that back, and returns whether there was any.
  void fit_into(std::uint64_t spare);
  bool pay_back_some();

  // Counts the request and, on a hit, calls copy(const std::byte* line). Unless this returns true, what was copied is
  // garbage.
  template <class Copy>
  [[nodiscard]] bool read(const CacheKey& key, Copy copy) {
    const Found found = look_up(key);
    if (found.tag != nullptr ? found.requests == 2 : found.requests >= kOftenMissed) earn_credit();
    if (found.tag == nullptr) return false;
    copy(found.line);
    std::atomic_thread_fence(std::memory_order_acquire);
    return found.tag->version.load(std::memory_order_relaxed) == found.version;
  }

  bool has(const CacheKey& key) const { return find(key, hash_of(key)).tag != nullptr; }  // It counts as no request.
  // Whether `insert` would take it. Fetching a whole line for a part of it must be earned by repeated requests.
  bool wants(const CacheKey& key, bool is_part) const;
  void insert(const CacheKey& key, Bytes data);

  // These three are for guesses (lib/routes/guesses.h). Their keys have no sealing, and their lines may be out of date.
  // The first counts the request, and says whether the line is here or would be taken. Hits in full sets make the cache
  // grow, up to 1/8 of what the node exposes.
  bool is_popular(const CacheKey& key);
  [[nodiscard]] bool peek(const CacheKey& key, MutableBytes into) const;  // The copy may be torn.
  void forget(const CacheKey& key);                                       // The line, and its requests.

 private:
  static constexpr int kWays = 8;
  static constexpr unsigned kOftenMissed = 8;  // Blocks that are read only once raise the sketch to about half of this.
  static constexpr std::size_t kSetBytes = kWays * kLineBytes, kSetsPerPage = kHugePageBytes / kSetBytes;
  static constexpr std::size_t kCountersPerSet = 32 * kWays;

  // A rank that dies while it fills a line leaves the version odd, which loses that line and nothing else.
  struct Tag {
    std::atomic<std::uint64_t> version;
    std::atomic<SegmentId> segment;
    std::atomic<std::uint64_t> sealing, start, rank;
    CacheKey key() const { return {segment, sealing, start, rank}; }
    bool lock() { return version.fetch_or(1) % 2 == 0; }
    void unlock() { version.fetch_add(1, std::memory_order_release); }
  };
  struct alignas(64) Set {
    std::atomic<std::uint64_t> hashes[kWays];  // Only hints.
    Tag tags[kWays];
    // Requests for the blocks that map here, as a count-min sketch. Updates may be lost.
    std::atomic<std::uint8_t> counters[kCountersPerSet];
  };
  struct Found {
    Tag* tag = nullptr;
    std::uint64_t version = 0;
    const std::byte* line = nullptr;
    Set* set = nullptr;     // That holds the block, or else would.
    unsigned requests = 0;  // With this one, if it was counted.
  };

  // A block stays as popular from one sealing to the next.
  static std::uint64_t hash_of(const CacheKey& key) {
    return scramble(scramble(raw(key.segment) + (key.rank << 40)) + key.start);
  }
  Found find(const CacheKey& key, std::uint64_t hash) const;
  Found look_up(const CacheKey& key);
  // By one step of whole huge pages, if it may. Returns whether to go on.
  bool grow_towards(std::uint64_t wanted, std::uint64_t step);
  bool add_sets(std::uint64_t sets, std::uint64_t wanted, std::uint64_t step);
  // Null if the cache is empty, or if this process cannot map the set.
  Set* set_of(std::uint64_t hash) const;
  bool map(std::uint64_t set) const;
  std::byte* line(const Set& set, int way) const { return lines_ + ((&set - sets_) * kWays + way) * kLineBytes; }
  unsigned count(Set& set, std::uint64_t hash);  // Returns the new frequency.
  unsigned frequency(const Set& set, std::uint64_t hash) const;
  void on_miss(const Set* set);
  bool is_full(const Set& set) const;
  void grow_if_full(const Set& set);
  std::uint64_t modest_bytes() const;
  void earn_credit();
  void spend_credit(const Set& set);
  void grow_for_guesses();
  int victim(const Set& set, const CacheKey& key) const;

  NodeMemory memory_;
  NodeHeader& header_;
  IsCurrent is_current_;
  std::size_t most_sets_;
  std::atomic<std::uint64_t> sets_if_crowded_ = 0;
  std::atomic<bool> may_exceed_ = false;
  std::atomic<int> huge_page_luck_ = 0;  // Of this process's steps.
  std::byte* lines_;
  Set* sets_;
};

}  // namespace ferry
