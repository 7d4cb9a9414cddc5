// Makes the node's shared memory. It has no name, so it is gone with the last process that maps it.
#pragma once

#include <sys/mman.h>

#include "base/fd.h"
#include "base/settings.h"
#include "memory/heap.h"
#include "memory/pages.h"

namespace ferry {

class NodeFile {
 public:
  NodeFile(NodeId node, const Layout& layout, const Settings& settings)
      : limit_(settings.memory == Size{} ? installed_memory() : raw(settings.memory)),
        shape_{.node = node,
               .ranks = layout.ranks(),
               .nodes = layout.nodes(),
               .seats = std::uint32_t(layout.ranks_on(node).size()),
               .ops_per_seat = 1024,
               .staging_bytes = round_up(raw(settings.staging), kMaxPayload),
               .buffer_bytes = 512 * MiB,
               .cache_bytes = std::min(raw(settings.cache), limit_ / 8),
               .heap_bytes = 2 * limit_ + 4 * GiB},  // Address space only: room for gaps, and for gates.
        file_(create(NodeMemory::bytes_needed(shape_))),
        mapping_(file_.get(), NodeMemory::bytes_needed(shape_)),
        memory_(NodeMemory::format(mapping_.base(), shape_, layout)),
        heap_(memory_, limit_) {
    memory_.header().agent_pid = getpid();
  }

  int fd() const { return file_.get(); }
  const NodeMemory& memory() const { return memory_; }
  Heap& heap() { return heap_; }
  std::optional<off_t> offset_of(const std::byte* pointer) const {
    const std::uint64_t offset =
        reinterpret_cast<std::uintptr_t>(pointer) - reinterpret_cast<std::uintptr_t>(mapping_.base());
    return offset < raw(memory_.heap()) + shape_.heap_bytes ? std::optional<off_t>(offset) : std::nullopt;
  }

 private:
  static Fd create(std::uint64_t bytes) {
    Fd file(or_throw(memfd_create("ferry", MFD_CLOEXEC), "memfd_create"));
    or_throw(ftruncate(file.get(), bytes), "cannot size the node's memory file (is ulimit -f set?)");
    return file;
  }

  std::uint64_t limit_;
  NodeShape shape_;
  Fd file_;
  Mapping mapping_;
  NodeMemory memory_;
  Heap heap_;
};

}  // namespace ferry
