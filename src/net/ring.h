// One thread's io_uring, in front of its Poller. Busy descriptors are watched by requests that stay armed, so that a
// polling thread learns of traffic by reading memory. The rest stay in the poller, which is one of those watched.
#pragma once

#include <liburing.h>

#include <memory>
#include <span>
#include <unordered_map>

#include "base/bytes.h"
#include "net/poller.h"

namespace ferry {

class Ring {
 public:
  enum class Watch : std::uint64_t { none };
  // Called for each change, not while it lasts. Returns whether it left something unread.
  using OnReady = std::function<bool(std::uint32_t events)>;
  using OnBytes = std::function<void(Bytes)>;  // Empty at the end of the connection.
  struct Send {
    int fd;
    msghdr message;
    ssize_t result;  // Bytes taken, or minus the error.
  };

  // On the thread that will use it. Throws if the kernel is older than 6.1, or forbids io_uring.
  explicit Ring(Poller& poller);
  Ring(const Ring&) = delete;
  ~Ring();

  Watch poll(int fd, OnReady on_ready) { return add({fd, std::move(on_ready), {}}); }
  Watch receive(int fd, OnBytes on_bytes) { return add({fd, {}, std::move(on_bytes)}); }
  void cancel(Watch watch);  // Before its descriptor is closed.

  // Makes them all with one system call, without waiting for room.
  void send(std::span<Send> sends);

  // As Poller::wait.
  template <class Awake>
  bool wait(Duration limit, Awake awake) {
    collect(limit);
    awake();
    return dispatch();
  }

 private:
  struct Watcher {
    int fd;
    OnReady on_ready;
    OnBytes on_bytes;
    bool cancelled = false;
  };
  static constexpr unsigned kDepth = 256, kBuffers = 32;
  static constexpr std::size_t kBufferBytes = 72 * KiB;

  Watch add(Watcher watcher);
  void arm(Watch watch, const Watcher& watcher);
  io_uring_sqe* next_request();
  void collect(Duration limit);
  bool dispatch();
  void complete(Watch watch, int result, unsigned flags);
  void notify(Watch watch, std::uint32_t events);
  void offer_buffer(unsigned index);

  io_uring events_, sends_;
  struct alignas(kPageBytes) Buffers {
    std::byte data[kBuffers][kBufferBytes];
    io_uring_buf ring[kBuffers];
  };
  std::unique_ptr<Buffers> buffers_ = std::make_unique<Buffers>();
  std::unordered_map<Watch, Watcher> watchers_;  // Each until its last completion.
  std::vector<Watch> unfinished_;
  std::uint64_t last_watch_ = 0;
};

}  // namespace ferry
