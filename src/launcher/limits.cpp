#include "launcher/limits.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "agent/needs.h"
#include "memory/node/node_file.h"
#include "memory/pages/control_groups.h"
#include "net/strangers.h"

namespace ferry {
namespace {

constexpr std::uint64_t kUnlimited = UINT64_MAX;

std::uint64_t raise_to_hard_limit(int resource) {
  rlimit limit;
  getrlimit(resource, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(resource, &limit);
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

std::uint64_t sysctl(std::string_view name) { return number_in({"/proc/sys/", name}, "", kUnlimited); }

std::uint64_t threads_on_machine() {
  std::ifstream load("/proc/loadavg");
  std::uint64_t threads = 0;
  load.ignore(64, '/') >> threads;
  return threads;
}

void require(std::uint64_t needed, std::string_view what, std::uint64_t limit, std::uint64_t used,
             std::string_view knob) {
  if (needed + used <= limit) return;
  throw std::runtime_error(fmt::format("this job needs about {} {}, but the limit is {}{}; raise {} to {} or more",
                                       needed, what, limit, used ? fmt::format(" and {} are in use", used) : "", knob,
                                       needed + used));
}

}  // namespace

void secure_limits(const Plan& plan) {
  // Both holders of some memory work alike, so they would reach this limit together. Its SIGKILL cannot be ignored.
  if (rlimit time{}; plan.survive && getrlimit(RLIMIT_CPU, &time) == 0 && time.rlim_max != RLIM_INFINITY)
    throw std::runtime_error(
        fmt::format("--survive cannot keep memory safe: the kernel would kill every agent after {} s of processor "
                    "time; lift the hard "
                    "limit (ulimit -Ht), or set only the soft one",
                    time.rlim_max));

  const JobOutline job{.all_nodes = plan.all_nodes(), .nodes_here = plan.nodes, .ranks_per_node = plan.ranks_per_node};
  const std::uint64_t lanes = likely_lanes(job, plan.settings);

  // The launcher has two connections with each agent.
  // Each machine may hold two calls to a launcher, and two that it passes on to its member of etcd.
  // A rank may have two pipes, and a pidfd if it is behind a wrapper.
  const std::uint64_t of_node = 3 + ((plan.output.labels ? 2 : 0) + (plan.survive ? 1 : 0)) * plan.ranks_per_node;
  const std::uint64_t in_launcher = of_node * plan.nodes + (plan.meet_in && plan.survive ? 6 : 2) * plan.machines;
  require(std::max(descriptors_of_agent(job, plan.settings), with_strangers(in_launcher + kSpareDescriptors)),
          "file descriptors in one process", raise_to_hard_limit(RLIMIT_NOFILE), 0,
          "the hard limit on open files (ulimit -Hn)");

  const std::uint64_t threads = plan.nodes * (plan.ranks_per_node + lanes + 3) + 5 + (plan.output.labels ? 1 : 0);
  const auto require_threads = [&](std::uint64_t limit, std::uint64_t used, std::string_view knob) {
    require(threads, "processes and threads on this machine", limit, used, knob);
  };
  if (const std::uint64_t limit = raise_to_hard_limit(RLIMIT_NPROC); getuid() != 0)
    require_threads(limit, 0, "the hard limit on processes (ulimit -Hu)");
  require_threads(sysctl("kernel/pid_max"), threads_on_machine(), "sysctl kernel.pid_max");
  require_threads(sysctl("kernel/threads-max"), threads_on_machine(), "sysctl kernel.threads-max");
  ControlGroups("pids").for_each([&](const ControlGroup& group) {
    require_threads(group.number("pids.max", kUnlimited), group.number("pids.current", 0),
                    fmt::format("{}{}/pids.max", group.mount, group.name));
  });

  // Each agent checks its own need too, but all do so at once.
  if (!plan.rejoin) NodeFile::require_least_memory(plan.nodes, plan.ranks_per_node, plan.all_nodes() > 1);

  // A node's memory takes a few mappings, since neighbours are joined. The rest is for the program's libraries, heap
  // and stacks.
  require(1024, "memory mappings in one process", sysctl("vm/max_map_count"), 0, "sysctl vm.max_map_count");
}

}  // namespace ferry
