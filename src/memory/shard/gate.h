// The shared-memory face of one copy of a shard: its locks, its segments, and whether ranks may use it without the
// agent.
//
// A rank may stall while it holds stripes. The lane then bars the gate, so that it alone uses the copy and needs no
// locks, until every stripe is free again. A copy that is replaced gets a new gate and new memory. Its old gate, and
// the pages that a rank may still touch, are reused only once that rank has left.
#pragma once

#include <atomic>
#include <bit>

#include "base/debug/plant.h"
#include "base/sys/futex.h"
#include "memory/ops/horizon.h"
#include "memory/ops/op.h"
#include "memory/ops/rounding_marks.h"

namespace ferry {

// Who holds a stripe: nobody, the lane, or a rank of this node.
enum class Holder : std::uint32_t { nobody = 0, lane = UINT32_MAX };
constexpr Holder holder_in(std::uint32_t local_rank) { return Holder{local_rank + 1}; }

// A ByteRange that a rank publishes. The end is stored last and loaded first.
struct SharedRange {
  std::atomic<SegmentId> segment;
  std::atomic<std::uint64_t> begin, end;

  void store(const ByteRange& range) {
    segment.store(range.segment, std::memory_order_release);
    begin.store(range.begin, std::memory_order_release);
    end.store(range.end, std::memory_order_release);
  }
  ByteRange load() const {
    const std::uint64_t last = end;
    return {segment, begin, last};
  }
};

struct alignas(64) Stripe {
  std::atomic<Holder> holder;
  std::atomic<std::uint32_t> watched;  // 0, or the mark of a version. Threads sleep here until there is another.
  std::atomic<std::uint64_t> version;  // Twice the writes made, plus one during a write.
  std::atomic<std::uint64_t> settled;  // Twice the writes that are durable, while the copy has a mirror.
  SharedRange announced;               // The bytes that its holder is changing without a log, if any.

  // A sleeper sets its mark and then looks for a holder, while a writer takes the stripe and then looks for a mark.
  // So a write needs no fence of its own. A holder may have missed the mark, and is only given a moment.
  void sleep_while_at(std::uint64_t seen, Duration limit) {
    watched = mark_of(seen);
    if (holder != Holder::nobody) limit = std::min<Duration>(limit, 100us);
    if (version == seen) sleep_while(watched, mark_of(seen), limit);
  }
  void wake_if_changed() {
    if (const std::uint32_t mark = watched; mark != 0 && mark != mark_of(version)) [[unlikely]] {
      watched = 0;
      wake_all(watched);
    }
  }
  static std::uint32_t mark_of(std::uint64_t version) { return std::uint32_t(version) | 1; }
};

// Written by the lane. The segment is set last and cleared first.
struct Extent {
  std::atomic<SegmentId> segment;
  std::atomic<Place> place;
  std::atomic<std::uint64_t> bytes;
};

struct Gate : RoundingMarks {
  static constexpr std::uint64_t kBarred = 1ull << 63;  // In `opening`: segments can be found, but not used.

  // 0 while closed. Every opening has a new value, and the next three do not change during one.
  std::atomic<std::uint64_t> opening;
  std::atomic<ShardId> shard;
  std::atomic<NodeId> mirror;     // Grants the lease.
  std::atomic<bool> in_doubt;     // This node may freeze with its clock while the mirror goes on, so no lease counts.
  std::atomic<bool> unprotected;  // There should be a mirror. Writes are logged if there is one, or should be.
  std::atomic<bool> cut_off;      // All that failed nodes wrote here is durable, so sealed segments are stable.
  // The newest View::version in which this copy is known to have been the primary.
  std::atomic<std::uint32_t> served_view;
  // As `opening`, but for a copy that is not served, from which ranks may only read (memory/shard/mirror_path.h).
  std::atomic<std::uint64_t> mirror_opening;
  std::atomic<Seal> mirror_covers;

  // The local log. Writes are pushed while their stripes are locked, so that conflicting ones are in the order applied.
  // Closed while this node has relayed writes to the shard that are not applied yet.
  alignas(64) OpStack log;
  alignas(64) std::atomic<StripeSet> wanted;  // The lane is waiting for these; ranks let it go first.
  alignas(64) Horizon horizon;                // Of gets while it is `in_doubt`. The mirror's answers move it on.
  Stripe stripes[64];
  Extent extents[kSegmentSlots];

  // If this holds after a copy, the pages were still the segment's. It can be freed without a reader that has failed.
  bool has(SegmentId segment) const {
    return extents[slot_of(segment)].segment == segment || planted(Bug::freed_pages_are_read);
  }

  template <class Visit>
  void each(StripeSet set, Visit visit) {
    for (; set != 0; set &= set - 1) visit(stripes[std::countr_zero(set)]);
  }

  // All or none, so nobody ever waits while holding a stripe.
  [[nodiscard]] bool try_lock(StripeSet set, Holder who) {
    for (StripeSet rest = set; rest != 0; rest &= rest - 1) {
      auto& holder = stripes[std::countr_zero(rest)].holder;
      Holder expected = Holder::nobody;
      if (holder.load(std::memory_order_relaxed) != expected || !holder.compare_exchange_strong(expected, who)) {
        unlock(set & ~rest);
        return false;
      }
    }
    return true;
  }
  void unlock(StripeSet set) {
    each(set, [](Stripe& stripe) {
      stripe.announced.end.store(0, std::memory_order_release);
      stripe.holder.store(Holder::nobody, std::memory_order_release);
      stripe.wake_if_changed();
    });
  }
  StripeSet held_by(Holder who) const {
    StripeSet set = 0;
    for (int i = 0; i < 64; ++i) set |= StripeSet{stripes[i].holder.load() == who} << i;
    return set;
  }
  bool is_unlocked() const { return held_by(Holder::nobody) == ~StripeSet{0}; }

  // A rank announces its range and then checks the opening; the lane bars the gate and then reads the ranges. So either
  // the lane sees the range, or the rank writes nothing.
  void announce(StripeSet set, const ByteRange& range) {
    each(set, [&](Stripe& stripe) { stripe.announced.store(range); });
    std::atomic_thread_fence(std::memory_order_seq_cst);
  }
  // Whether is_wanted(const ByteRange&) holds for what the holder of any of those stripes has announced.
  template <class IsWanted>
  bool is_announced(StripeSet set, IsWanted is_wanted) {
    bool some = false;
    each(set, [&](Stripe& stripe) {
      const ByteRange range = stripe.announced.load();
      some = some || (range.end != 0 && is_wanted(range));
    });
    return some;
  }

  // These two bracket a change to locked stripes, for the sake of readers that take no lock.
  void begin_write(StripeSet set) {
    each(set, [](Stripe& stripe) {
      stripe.version.store(stripe.version.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    });
    std::atomic_thread_fence(std::memory_order_release);
  }
  void end_write(StripeSet set) {
    each(set, [](Stripe& stripe) {
      stripe.version.store((stripe.version.load(std::memory_order_relaxed) + 1) & ~1ull, std::memory_order_release);
    });
  }
  void settle(StripeSet set) {
    each(set, [](Stripe& stripe) {
      stripe.settled.store(stripe.settled.load(std::memory_order_relaxed) + 2, std::memory_order_release);
    });
  }
  // Forgets which writes are not durable. No rank may be writing.
  void settle_all() {
    for (Stripe& stripe : stripes) stripe.settled = stripe.version.load();
  }
  bool is_settled(StripeSet set) {
    bool settled = true;
    each(set, [&](Stripe& stripe) { settled &= stripe.version.load() == stripe.settled.load(); });
    return settled;
  }
};

}  // namespace ferry
