// Finds out, from the job's own traffic, whether the others wait for the shards that this node serves.
//
// Its partners time their writes (core/lane/write_timer.h), and tell it in the pongs that they send anyway. It does not
// matter whether it lacks a link or cores. While ranks allocate, fill their own memory or take part in collectives,
// nobody asks it for anything, and nobody would gain if it stopped serving.
//
// In a job that goes as fast as it can, all queues gather at the slowest node, however little slower that is. But that
// node does all that it can, and any other can do what it has lately done. All that a node serves leaves it again, as a
// reply or in a log, so what it sends is its speed. What it receives includes the writes that it refuses.
// journal/laggards.md has the figures.
#pragma once

#include <map>

#include "core/conductor/dealing.h"
#include "memory/node/heap.h"

namespace ferry {

class Laggard : ConductorPart {
 public:
  Laggard(const ConductorPart& part, const Heap& heap, const Dealing& dealing)
      : ConductorPart(part), heap_(heap), dealing_(dealing) {}

  wire::WriteWaits waits_for(NodeId partner, Instant now) const;
  void on_pong(NodeId from, const wire::Pong& pong, Instant now) { partners_[from] = {pong.link, pong.load, now}; }
  void poll(Instant now);  // Many times in a lease.

  bool lags() const { return lags_; }  // Just now, writes wait longest for it, and half as long again as is usual.
  bool holds_others_up() const { return holds_up_.has_lasted(); }  // Three times as long, and for four leases.
  bool is_proved_slow() const { return holds_others_up() && is_slow_.has_lasted(); }
  bool is_loss_common() const;  // Among its partners.

 private:
  struct Partner {
    wire::LinkSigns signs;
    wire::LinkLoad load;
    Instant heard_at;
  };
  struct Wait {
    std::uint32_t us = 0;
    Instant timed_at;
  };
  // A time in which most readings agree.
  struct Spell {
    double needed = 0, score = 0;  // In leases.

    void add(bool agrees, double leases) { score = std::clamp(score + (agrees ? leases : -2 * leases), 0.0, needed); }
    bool has_lasted() const { return score >= needed; }
  };

  void collect_waits(Instant now);
  bool has_served_gets();  // Since the last call.
  void judge(double leases);
  bool carries_far_less() const;
  bool may_wait_for_its_mirrors() const;
  template <class Figure>
  std::uint64_t usual(Figure figure) const;

  const Heap& heap_;
  const Dealing& dealing_;
  std::map<NodeId, Partner> partners_;  // On other machines, and not vacating.
  std::map<NodeId, Wait> waits_;        // The last of this node's writes to each other, however old.
  std::uint32_t usual_wait_us_ = 0;     // Their median.
  std::uint32_t own_wait_us_ = 0;       // Of the partners' writes to this node.
  Traffic traffic_;
  std::uint64_t sent_kib_s_ = 0, received_kib_s_ = 0, heap_taken_ = 0, gets_served_ = 0;
  bool lags_ = false;
  Spell holds_up_{.needed = 4}, is_slow_{.needed = 3};  // Rates are smoothed, and so take a lease longer to show it.
};

}  // namespace ferry
