// Makes the node's shared memory. It has no name, so it is gone with the last process that maps it.
#pragma once

#include "base/config/settings.h"
#include "base/sys/fd.h"
#include "memory/node/heap.h"
#include "memory/pages/pages.h"

namespace ferry {

class NodeFile {
 public:
  // Fits the file into ulimit -f and ulimit -v, or throws and names the limit.
  NodeFile(NodeId node, const Layout& layout, const Settings& settings);
  // Throws unless this machine has what so many nodes need to make progress.
  static void require_least_memory(std::uint32_t nodes, std::uint32_t ranks_each, bool has_peers);
  // Takes this node's part of that, or throws. If it starts with ranks, that is before it joins; or else when one
  // calls.
  void take_least_memory();

  int fd() const { return file_.get(); }
  const NodeMemory& memory() const { return memory_; }
  Heap& heap() { return heap_; }
  // What the agent's queues must fit into, beside the file: by its ulimits, in proportion to FERRY_MEMORY, and by this
  // node's share of what its machine has free. For any thread.
  std::uint64_t room_for_queues() const { return std::min(plan_.room_for_queues, share_of_machine_.load()); }
  // All threads of the agent call this whenever they are awake. Now and then it asks the kernel, and gives memory back
  // to a machine that is short. Returns whether it has left the lanes something to sweep.
  bool share_machine(Instant now);
  // When that must be called, even by an agent that has nothing else to do.
  Instant next_share() const { return is_watchful_ ? share_again_at_.load() : kNever; }
  void count_lane() { ++lanes_; }
  std::optional<off_t> offset_of(const std::byte* pointer) const {
    const std::uint64_t offset =
        reinterpret_cast<std::uintptr_t>(pointer) - reinterpret_cast<std::uintptr_t>(window_.base());
    return offset < raw(memory_.heap()) + plan_.shape.heap_bytes ? std::optional<off_t>(offset) : std::nullopt;
  }

 private:
  struct Plan {
    NodeShape shape;
    std::uint64_t limit;  // On segments and mirrors.
    std::uint64_t room_for_queues;
  };
  static Plan plan(NodeId node, const Layout& layout, const Settings& settings);

  Plan plan_;
  Fd file_;
  Window window_;
  NodeMemory memory_;
  Heap heap_;
  const std::uint64_t slack_ = slack_of_memory();
  bool has_least_memory_ = false;
  std::atomic<bool> is_alone_ = false, is_watchful_ = false;
  std::atomic<std::uint64_t> lanes_ = 0;
  std::atomic<Instant> share_again_at_{};
  std::atomic<std::uint64_t> share_of_machine_ = UINT64_MAX;
};

}  // namespace ferry
