// Faults that strike all nodes of a machine at once, and leave them in touch with each other.
#pragma once

#include "sim/cluster.h"

namespace ferry::sim {

// Machine m has the nodes from m * nodes_per_machine on. In a job with zones, all of this goes for zone m instead.
class MachineFaults {
 public:
  explicit MachineFaults(Cluster& cluster) : cluster_(cluster) {}

  std::uint32_t count() const;
  std::uint32_t machine_of(NodeId node) const;
  std::vector<NodeId> nodes_of(std::uint32_t machine) const;

  void crash(std::uint32_t machine);  // A loss of power: nobody is told.
  void pause(std::uint32_t machine, Duration duration);
  void cut(std::uint32_t one, std::uint32_t other, Duration duration);  // Both ways.
  void isolate(std::uint32_t machine, Duration duration);               // From the other machines, but not the store.
  void lose_store(std::uint32_t machine, Duration duration);
  void unplug(std::uint32_t machine, Duration duration) { isolate(machine, duration), lose_store(machine, duration); }
  void half_fail(std::uint32_t machine, Cluster::Half how, Duration duration, Cluster::Reach reach);  // Its link.
  // Every link is down, and comes back up to `spread` late. The store is on `store_at`, or else cut off from all.
  void black_out(Duration duration, Duration spread, std::optional<std::uint32_t> store_at = {});

  std::set<std::uint32_t> with_failed_ranks(std::uint32_t after_failures = 0) const;
  bool has_lost_data() const;  // Any mirrored memory.

 private:
  Cluster& cluster_;
};

// For a random job: one fault of one machine, or one blackout, of any length. Runs it to the end of the job, and
// demands that it costs no mirrored memory, and no other machine its ranks.
void run_with_machine_fault(Cluster& cluster, Duration length);

// Drains the first machine, or replaces it by one in any zone, or neither. Returns once every shard has copies in two
// zones, and demands from then on that no move or repair brings them into one while no node has failed.
void unsettle_zones(Cluster& cluster);

}  // namespace ferry::sim
