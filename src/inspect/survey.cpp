#include "inspect/survey.h"

#include <sys/stat.h>

#include "inspect/node_reader.h"
#include "inspect/plaque.h"
#include "inspect/processes.h"
#include "memory/telemetry/job_label.h"
#include "net/socket.h"

namespace ferry::inspect {
namespace {

class ReadOnlyMapping {
 public:
  explicit ReadOnlyMapping(Fd file) : file_(std::move(file)) {
    struct stat about;
    if (!file_ || fstat(file_.get(), &about) != 0 || std::size_t(about.st_size) < sizeof(NodeHeader)) return;
    bytes_ = about.st_size;
    if (!window_.emplace(file_.get(), bytes_, AddressRange::Access::read).keep(0, sizeof(NodeHeader)))
      throw std::runtime_error("cannot map a node's memory: " + why_mapping_failed());
  }

  // 0 for an agent that has only just started.
  std::uint64_t layout() const { return window_ ? header().agent.layout.load() : 0; }
  bool is_readable() const {
    return layout() == NodeMemory::kLayout && NodeMemory::bytes_needed(header().shape) == bytes_;
  }
  NodeMemory memory() { return NodeMemory::open(*window_); }

 private:
  const NodeHeader& header() const { return *reinterpret_cast<const NodeHeader*>(window_->base()); }

  Fd file_;
  std::size_t bytes_ = 0;
  std::optional<Window> window_;
};

}  // namespace

Survey survey(const Selection& selection) {
  Survey found;
  std::map<std::pair<std::string, std::uint64_t>, Snapshot> jobs;
  for (const Process& process : own_processes()) {
    if (process.name != "ferry-agent" || (selection.launcher != 0 && process.parent != selection.launcher)) continue;
    ReadOnlyMapping mapping(open_memory_file(process.pid, "ferry"));
    if (!mapping.is_readable()) {
      found.unreadable += mapping.layout() != 0;
      continue;
    }
    const NodeMemory memory = mapping.memory();
    const AgentInfo& agent = memory.header().agent;
    Snapshot part{agent.job.get(), agent.fingerprint};
    if (!selection.job.empty() && part.job != label_of_job(selection.job)) continue;
    Snapshot& whole = jobs[{part.job, part.fingerprint}];
    if (whole.nodes.empty() || agent.view_version.get() > whole.view.version) part.view = read_view(memory);
    (part.nodes[raw(memory.shape().node)] = read_node(memory, process.stopped)).host = host_name();
    part.nodes.begin()->second.machine = Plaque::of(process.parent);
    if (const auto launcher = find_process(process.parent))
      part.nodes.begin()->second.launcher_is_stopped = launcher->stopped;
    whole.merge(std::move(part));
  }
  for (auto& [name, job] : jobs) found.jobs.push_back(std::move(job));
  return found;
}

}  // namespace ferry::inspect
