// The list of a job's buffers whose pages are shared, and the private copies of them that a forked child gets.
//
// A fork can come at any moment, also in a signal handler or while its own handlers wait for a thread that is in ferry.
// So what it runs here takes no lock and no heap, and waits for nobody.
#pragma once

#include <unistd.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <memory>

namespace ferry {

class NodeMemory;

// A process has one at a time. Its owner makes one call at a time.
class SharedBuffers {
 public:
  SharedBuffers(const NodeMemory& memory, std::byte* window, std::size_t bytes);
  ~SharedBuffers();

  void list(std::byte* start, std::size_t bytes);
  void unlist(std::byte* start);  // On return no fork is reading it, so it may be unmapped.
  // Puts private pages with the same bytes in place of the shared ones, unless that is refused. Then unlists it.
  void make_private(std::byte* start, std::size_t bytes);

  static void before_fork() noexcept;
  static void after_fork_in_parent() noexcept;
  static void after_fork_in_child() noexcept;

 private:
  std::atomic_ref<std::uint32_t> length_at(const std::byte* start) const;  // Zero where no buffer begins.
  template <class Visit>
  void for_each(Visit visit) const;
  void copy_all() const;

  const NodeMemory& memory_;
  // Only that process has the shared pages. A child, which may have the same number in another namespace, reads 0.
  const std::unique_ptr<pid_t, void (*)(pid_t*)> owner_;
  std::byte* const window_;
  const std::unique_ptr<std::uint32_t[], void (*)(void*)> lengths_;  // One for each page of the window.
  std::atomic<std::size_t> bytes_ever_used_ = 0;
};

}  // namespace ferry
