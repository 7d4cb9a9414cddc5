// Starts this machine's part of a job, watches it, and leaves nothing behind.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/config/settings.h"
#include "base/job/ids.h"
#include "launcher/rank_output.h"
#include "store/etcd_client.h"

namespace ferry {

struct Plan {
  std::vector<std::string> program;
  std::uint32_t nodes = 1;  // On each machine.
  std::uint32_t ranks_per_node = 1;
  bool survive = false, restart_agents = false;
  std::string pid_file;
  OutputChoice output;
  Duration start_timeout = 2min;
  Settings settings{};

  // For a job on several machines. They meet in the user's etcd, with the user's secret, or else in a shared folder.
  std::optional<EtcdAccess> etcd;
  std::string secret;
  std::optional<std::string> meet_in;
  std::string job;  // Made up by the launcher for a job on one machine.
  std::uint32_t machine = 0, machines = 1;
  std::string zone;  // As Zone::name gives it. Either all machines have one, or none.
  bool rejoin = false;
  // A job that may grow starts with so many machines. Each finds out by itself whether it rejoins, and which number is
  // free, unless it `has_number`.
  std::uint32_t least_machines = 0;
  bool has_number = true;

  bool meets_others() const { return etcd || meet_in; }
  bool encrypts() const { return settings.encrypts(); }
  bool may_grow() const { return least_machines > 0; }
  std::uint32_t ports() const { return nodes + (meet_in ? 4 : etcd ? 1 : 0) + may_grow(); }
  std::string shape() const;  // What else the machines must agree on, in words for the user.

  // Nodes are numbered machine by machine, and ranks node by node.
  std::uint32_t all_nodes() const { return machines * nodes; }
  std::uint32_t all_ranks() const { return all_nodes() * ranks_per_node; }
  NodeId first_node() const { return NodeId{machine * nodes}; }
  bool is_here(NodeId node) const { return raw(node) / nodes == machine; }
  Rank first_rank(NodeId node) const { return Rank{raw(node) * ranks_per_node}; }
  NodeId node_of(Rank rank) const { return NodeId{raw(rank) / ranks_per_node}; }
  std::vector<std::uint32_t> nodes_of_ranks() const;
  std::uint32_t machine_of(Rank rank) const { return raw(node_of(rank)) / nodes; }
};

// Returns the exit status. Throws std::exception if the job cannot start. It takes over the process's signals and
// children, so the process must not have other threads yet, and should exit afterwards.
int launch(Plan plan);

}  // namespace ferry
