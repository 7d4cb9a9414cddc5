// Finds out whether this node is late: whether messages wait far longer between it and others than among those.
//
// Each pair of partners times its queues (core/lane/queue_timer.h) and its pings, and the pongs carry the results. A
// slow node has long waits with all its partners, and each of those only with that one. So a node's own wait is the
// median over the other machines. It does not matter whether it lacks a link or cores.
//
// Queues also gather at a healthy node that has a hot shard, or whose ranks fill its link. That one carries more than
// the others do, and about as much as they ever have, so it is not late. journal/eviction.md has the figures.
#pragma once

#include <map>

#include "core/conductor/traffic.h"
#include "core/conductor_part.h"

namespace ferry {

class Lateness : ConductorPart {
 public:
  Lateness(const ConductorPart& part, const Heap& heap) : ConductorPart(part), heap_(heap) {}

  wire::Load load_for(NodeId partner, Instant now) const;
  void on_pong(NodeId from, const wire::Pong& pong, Instant now);
  void poll(Instant now);  // Many times in a lease.

  bool is_late() const { return weight_ > 0; }
  // For how many leases it has lately been so. That time counts in full while waits last a quarter of one, and by a
  // seventh while they last up to a tenth: healthy links have such spells.
  double debt() const { return debt_; }
  double weight() const { return weight_; }  // By how much it counts just now.
  Duration wait() const { return wait_; }
  Duration usual_wait() const { return usual_wait_; }  // Of its partners, like the rest.
  bool is_job_quiet() const { return 4 * usual_kib_s_ <= usual_best_kib_s_; }
  bool receives_little() const { return 3 * inward_kib_s_ < usual_best_kib_s_; }
  std::uint64_t bytes_carried_in(Duration time) const { return usual_best_kib_s_ * KiB * (time / 1ms) / 1000; }

  // As that partner has last said.
  Duration wait_of(NodeId node) const { return partners_.contains(node) ? partners_.at(node).load.wait_us * 1us : 0us; }
  bool is_far_quicker(NodeId partner) const;
  std::vector<NodeId> willing_hosts(Instant now) const;

 private:
  struct Partner {
    wire::Load load;
    Instant heard_at, timed_at;
    Duration round_trip{}, ping_wait{}, queue_wait{};  // The first is without queues, and is no part of the others.

    Duration wait(Instant fresh_from) const { return std::max(ping_wait, timed_at > fresh_from ? queue_wait : 0s); }
  };

  void collect_waits(Instant now);
  void measure_traffic(Instant now);
  bool compare(Instant now);
  bool is_hot() const;
  bool is_repairing() const;
  template <class Figure>
  auto median(Figure figure) const;

  const Heap& heap_;
  std::map<NodeId, Partner> partners_;  // On other machines.
  Traffic traffic_;
  std::uint64_t heap_taken_ = 0;
  std::uint64_t kib_s_ = 0, inward_kib_s_ = 0, outward_kib_s_ = 0, record_kib_s_ = 0;
  std::uint64_t usual_kib_s_ = 0, usual_best_kib_s_ = 0;
  Duration wait_{}, usual_wait_{};
  Instant polled_at_, doubts_until_, allocates_until_;
  double debt_ = 0, weight_ = 0;
};

}  // namespace ferry
