#pragma once

#include <sys/epoll.h>

#include <array>
#include <functional>
#include <map>
#include <utility>

#include "base/sys/fd.h"
#include "base/sys/newer_linux.h"
#include "base/time/clock.h"

namespace ferry {

// One thread's set of descriptors. Level-triggered. One that the kernel has no room to watch, by
// fs.epoll.max_user_watches or for want of memory, is offered again until it has, and is silent meanwhile.
class Poller {
 public:
  using Handler = std::function<void(std::uint32_t events)>;

  Poller() : epoll_(or_throw(epoll_create1(EPOLL_CLOEXEC), "epoll_create")) {}

  // The handler must outlive the call of `wait` during which its descriptor is closed or removed, which only `close`
  // and `remove` may do.
  void add(int fd, Handler& handler, std::uint32_t events = EPOLLIN) { control(EPOLL_CTL_ADD, fd, &handler, events); }
  void change(int fd, Handler& handler, std::uint32_t events) { control(EPOLL_CTL_MOD, fd, &handler, events); }
  void remove(int fd) { control(EPOLL_CTL_DEL, fd, nullptr, 0); }
  // Closing alone is not enough: events keep coming while anybody, such as a monitor reading /proc, has the file open.
  void close(Fd& fd) {
    if (fd) remove(fd.get());
    fd = Fd();
  }

  // For a thread that sleeps elsewhere: `wait` is due when the first is readable, and at the second.
  int descriptor() const { return epoll_.get(); }
  Instant next_offer() const { return unwatched_.empty() ? kNever : Clock::now() + kBetweenOffers; }

  // Sleeps until something is ready, and leaves its handlers to `wait`, which must be the next call.
  void sleep(Duration limit) {
    if (collected_ <= 0) collected_ = collect(limit);
  }
  bool has_collected() const { return collected_ > 0; }

  // Runs the handlers of what is ready, and returns whether anything was. `awake` is called before them.
  template <class Awake>
  bool wait(Duration limit, Awake awake) {
    if (!unwatched_.empty()) {
      std::erase_if(unwatched_, [this](auto& one) { return try_control(EPOLL_CTL_ADD, one.first, one.second); });
      limit = std::min(limit, kBetweenOffers);
    }
    sleep(std::max(limit, Duration{}));
    const int count = std::exchange(collected_, 0);
    awake();
    for (int i = 0; i < count; ++i) (*static_cast<Handler*>(ready_[i].data.ptr))(ready_[i].events);
    return count > 0;
  }

 private:
  static constexpr Duration kBetweenOffers = 10ms;

  void control(int operation, int fd, Handler* handler, std::uint32_t events) {
    const epoll_event event{events, {.ptr = handler}};
    if (unwatched_.erase(fd) > 0) {
      if (operation == EPOLL_CTL_DEL) return;
      operation = EPOLL_CTL_ADD;
    }
    if (!try_control(operation, fd, event)) unwatched_[fd] = event;
  }
  bool try_control(int operation, int fd, epoll_event event) {
    const int result = epoll_ctl(epoll_.get(), operation, fd, &event);
    if (result < 0 && operation == EPOLL_CTL_ADD && (errno == ENOSPC || errno == ENOMEM)) return false;
    or_throw(result, "epoll_ctl");
    return true;
  }
  int collect(Duration limit) {
    epoll_event* const ready = ready_.data();
    const int room = std::ssize(ready_);
    if (limit > Duration{} && precise_) {
      const timespec timeout{limit / 1s, (limit % 1s).count()};
      const int count = newer_linux::epoll_pwait2(epoll_.get(), ready, room, timeout);
      precise_ = count >= 0 || errno == EINTR;  // Otherwise, waits are whole milliseconds.
      return count;
    }
    return epoll_wait(epoll_.get(), ready, room,
                      std::chrono::ceil<std::chrono::milliseconds>(std::min<Duration>(limit, 1h)).count());
  }

  Fd epoll_;
  std::map<int, epoll_event> unwatched_;
  std::array<epoll_event, 64> ready_;
  int collected_ = 0;
  bool precise_ = true;
};

}  // namespace ferry
