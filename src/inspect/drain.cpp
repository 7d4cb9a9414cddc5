#include "inspect/drain.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "inspect/diagnosis.h"
#include "inspect/headroom.h"
#include "inspect/processes.h"
#include "inspect/words.h"
#include "memory/node/node_memory.h"

namespace ferry::inspect {

std::string obstacle_to_draining(const Snapshot& job, std::uint32_t node) {
  const auto is_leaving = [&](std::uint32_t id) {
    const auto found = job.view.vacating.find(id);
    return found != job.view.vacating.end() && (found->second.reasons & raw(Vacancy::leaving)) != 0;
  };
  Ranks staying, unseen;
  std::set<NodeReport::Place> hosts, staying_hosts;
  std::set<std::string> zones, staying_zones;
  for (std::uint32_t id = 0; id < job.view.nodes; ++id) {
    const Health health = health_of(job, id);
    if (health == Health::joining) return "the job has not started yet";
    if (health == Health::unseen) unseen.insert(id);
    if (health != Health::up) continue;
    hosts.insert(job.nodes.at(id).place());
    zones.insert(job.nodes.at(id).machine.zone);
    if (id == node || (is_leaving(node) ? is_leaving(id) : job.view.vacating.contains(id))) continue;
    staying.insert(id);
    staying_zones.insert(job.nodes.at(id).machine.zone);
    staying_hosts.insert(job.nodes.at(id).place());
  }
  if (!unseen.empty()) return fmt::format("no word of their room has come from {}", named("node", unseen));
  if (staying.size() < 2) return "two other nodes are needed to hold the two copies of each shard";
  if (hosts.size() > 1 && staying_hosts.size() < 2) return "both copies of each shard would be on one machine";
  const bool keeps_zones_apart = zones.size() > 1 && !is_leaving(node);
  if (keeps_zones_apart && staying_zones.size() < 2) return "both copies of each shard would be in one zone";
  const std::uint64_t lacking = bytes_without_room(job, staying, keeps_zones_apart);
  if (lacking == 0 && !job.view.vacating.contains(node) && may_run_out_of_places(job, staying, keeps_zones_apart))
    return "the other nodes have so little room that its last copies may find no place";
  if (lacking == 0) return "";
  return fmt::format("the other nodes have no room for {} of it{}", volume_of(lacking),
                     keeps_zones_apart ? ", with each shard in two zones" : "");
}

void deliver(const DrainOrder& order, const Snapshot& seen_here) {
  const auto report = seen_here.nodes.find(order.via);
  if (report == seen_here.nodes.end() || order.node >= seen_here.view.nodes) return;
  const Fd for_reading = open_memory_file(report->second.pid, "ferry");
  const Fd file(open(fmt::format("/proc/self/fd/{}", for_reading.get()).c_str(), O_RDWR | O_CLOEXEC));
  struct stat about;
  if (!file || fstat(file.get(), &about) != 0) throw std::runtime_error("cannot reach the agent's memory");
  Window window(file.get(), about.st_size, AddressRange::Access::write);
  if (!window.keep(0, sizeof(NodeHeader))) throw std::runtime_error("cannot map the agent's memory");
  NodeMemory::open(window).entry(NodeId{order.node}).order = order.what == DrainOrder::give_up ? OperatorOrder::give_up
                                                             : order.what == DrainOrder::undo
                                                                 ? OperatorOrder::undo_drain
                                                                 : OperatorOrder::drain;
}

}  // namespace ferry::inspect
