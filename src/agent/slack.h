// Memory that the agent holds back under a ulimit, so that a malloc which fails does not end it.
//
// Such a malloc is given some of the slack, and tries again. While over a third of it is gone, the agent says that it
// is short of memory, and its lanes hold requests back. So this covers whatever no quota counts.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <mutex>

namespace ferry {

// A process has one at a time.
class Slack {
 public:
  Slack(std::size_t bytes, std::atomic<bool>& is_short);
  Slack(const Slack&) = delete;
  ~Slack();

  // Takes back as much as has been freed.
  void refill();

  // For std::set_new_handler, on any thread. It allocates nothing.
  static void on_failed_allocation();

 private:
  bool give_some();
  bool is_low() const { return 3 * held_ < 2 * wanted_; }  // Some may never come back, and that must not slow the job.

  const std::size_t wanted_;  // Blocks.
  std::atomic<bool>& is_short_;
  std::mutex mutex_;  // Guards the rest.
  std::array<void*, 128> blocks_{};
  std::size_t held_ = 0;
};

}  // namespace ferry
