#include "inspect/survey.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include "inspect/node_reader.h"
#include "inspect/processes.h"

namespace ferry::inspect {
namespace {

class ReadOnlyMapping {
 public:
  explicit ReadOnlyMapping(const Fd& file) {
    struct stat about;
    if (!file || fstat(file.get(), &about) != 0 || std::size_t(about.st_size) < sizeof(NodeHeader)) return;
    bytes_ = about.st_size;
    base_ = mmap(nullptr, bytes_, PROT_READ, MAP_SHARED | MAP_NORESERVE, file.get(), 0);
    if (base_ == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "cannot map a node's memory");
  }
  ReadOnlyMapping(const ReadOnlyMapping&) = delete;
  ~ReadOnlyMapping() {
    if (bytes_ > 0) munmap(base_, bytes_);
  }

  // 0 for an agent that has only just started.
  std::uint64_t layout() const { return bytes_ > 0 ? header().nameplate.layout.load() : 0; }
  bool is_readable() const {
    return layout() == NodeMemory::kLayout && NodeMemory::bytes_needed(header().shape) == bytes_;
  }
  NodeMemory memory() const { return NodeMemory(static_cast<std::byte*>(base_)); }

 private:
  const NodeHeader& header() const { return *static_cast<const NodeHeader*>(base_); }

  void* base_ = nullptr;
  std::size_t bytes_ = 0;
};

std::string host_name() {
  char name[256] = "";
  gethostname(name, sizeof name - 1);
  return name;
}

}  // namespace

Survey survey(const Selection& selection) {
  Survey found;
  std::map<std::pair<std::string, std::uint64_t>, Snapshot> jobs;
  for (const Process& process : own_processes()) {
    if (process.name != "ferry-agent" || (selection.launcher != 0 && process.parent != selection.launcher)) continue;
    const ReadOnlyMapping mapping(open_memory_file(process.pid, "ferry"));
    if (!mapping.is_readable()) {
      found.unreadable += mapping.layout() != 0;
      continue;
    }
    const NodeMemory memory = mapping.memory();
    const Nameplate& plate = memory.header().nameplate;
    Snapshot part{plate.job.get(), plate.fingerprint};
    if (!selection.job.empty() && part.job != selection.job.substr(0, sizeof plate.job)) continue;
    Snapshot& whole = jobs[{part.job, part.fingerprint}];
    if (whole.nodes.empty() || plate.view_version.get() > whole.view.version) part.view = read_view(memory);
    (part.nodes[raw(memory.shape().node)] = read_node(memory, process.stopped)).host = host_name();
    whole.merge(std::move(part));
  }
  for (auto& [name, job] : jobs) found.jobs.push_back(std::move(job));
  return found;
}

}  // namespace ferry::inspect
