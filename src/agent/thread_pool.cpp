#include "agent/thread_pool.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <bitset>
#include <optional>
#include <utility>

#include "base/debug/check.h"
#include "base/sys/time_slice.h"
#include "base/time/spinner.h"

namespace ferry {
namespace {

constexpr std::size_t kCallTag = ThreadPool::kMostJobs, kEndTag = kCallTag + 1;

// How long a lane must have gone unseen before...
constexpr Duration kForIdleThread = 60us;   // a thread that keeps none takes it over;
constexpr Duration kForSleeper = 100us;     // a thread that finds work in it, and keeps others, wakes a further one;
constexpr Duration kForBusyThread = 200us;  // any thread takes it over;
constexpr Duration kForConductor = 1ms;     // `tidy` wakes one.
constexpr Duration kRoughly = 4us;

Fd make_bell() { return Fd(or_throw(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")); }

}  // namespace

class ThreadPool::Thread {
 public:
  Thread(ThreadPool& pool, int number) : pool_(pool), number_(number) {}

  void run() noexcept {
    pthread_setname_np(pthread_self(), fmt::format("ferry-lane-{}", number_).c_str());
    while (!pool_.is_ending_.load(std::memory_order_relaxed)) {
      if (!find_work())
        spinner_.wait(
            pool_.spin_, pool_.round_trip_, pool_.spin_, [this] { return poll(); }, [this] { sleep(); });
      if (!held_) continue;
      const std::size_t index = *std::exchange(held_, std::nullopt);
      pool_.slots_[index].job->work();
      keep(index, Clock::now());
    }
  }

 private:
  bool poll() {
    if (!std::exchange(is_polling_, true)) ask_for_short_slices(false);
    if (kept_.count() < pool_.slots_.size()) take_parked(0);
    return find_work();
  }

  // Each lane has its turn before any has another. If this finds one with work, it holds it.
  bool find_work() {
    const Instant now = Clock::now();
    for (std::size_t left = pool_.slots_.size(); left > 0; --left) {
      if (++cursor_ >= pool_.slots_.size()) cursor_ = 0;
      Slot& slot = pool_.slots_[cursor_];
      const Instant seen_at = slot.seen_at.load(std::memory_order_relaxed);
      if (!try_hold(cursor_, now)) continue;
      if (slot.job->look(now)) {
        if (seen_at < now - kForSleeper && kept_.any()) pool_.call_sleeper();
        held_ = cursor_;
        return true;
      }
      keep(cursor_, now);
    }
    return false;
  }

  bool try_hold(std::size_t index, Instant now) {
    Slot& slot = pool_.slots_[index];
    if (kept_[index]) {
      kept_[index] = false;
      int keeper = number_;
      return slot.keeper.compare_exchange_strong(keeper, kHeld, std::memory_order_acquire);
    }
    const Duration patience = kept_.any() ? kForBusyThread : kForIdleThread;
    if (slot.seen_at.load(std::memory_order_relaxed) >= now - patience) return false;
    int keeper = slot.keeper.load(std::memory_order_relaxed);
    return keeper >= 0 && slot.keeper.compare_exchange_strong(keeper, kHeld, std::memory_order_acquire);
  }

  void keep(std::size_t index, Instant now) {
    Slot& slot = pool_.slots_[index];
    const Instant seen_at = slot.seen_at.load(std::memory_order_relaxed);
    if (seen_at == kNever || seen_at < now - kRoughly) slot.seen_at.store(now, std::memory_order_relaxed);
    kept_[index] = true;
    slot.keeper.store(number_, std::memory_order_release);
  }

  // Lanes whose keepers are away are parked too, so that a thread which has stopped keeps none for long.
  void sleep() {
    const Instant now = Clock::now();
    for (std::size_t index = 0; index < pool_.slots_.size(); ++index)
      if (try_hold(index, now) && !park(index)) return keep(index, now);
    if (std::exchange(is_polling_, false)) ask_for_short_slices();
    ++pool_.sleepers_;
    take_parked(-1);
    --pool_.sleepers_;
  }

  bool park(std::size_t index) {
    Slot& slot = pool_.slots_[index];
    if (!slot.job->park()) return false;
    const int descriptor = slot.job->descriptor();
    slot.seen_at.store(kNever, std::memory_order_relaxed);
    slot.keeper.store(kParked, std::memory_order_release);
    pool_.watch(EPOLL_CTL_MOD, descriptor, EPOLLIN | EPOLLONESHOT, index);
    return true;
  }

  // One at a time, since the kernel wakes another thread for the next.
  void take_parked(int milliseconds) {
    epoll_event event;
    if (epoll_wait(pool_.epoll_.get(), &event, 1, milliseconds) != 1) return;
    const std::size_t tag = event.data.u64;
    if (tag == kCallTag) pool_.is_calling_ = false;
    if (tag >= kMostJobs) return;
    const int keeper = pool_.slots_[tag].keeper.exchange(kHeld, std::memory_order_acquire);
    FERRY_CHECK(keeper == kParked);
    keep(tag, Clock::now());
  }

  ThreadPool& pool_;
  const int number_;
  Spinner spinner_;
  std::bitset<kMostJobs> kept_;  // Others may have taken some of them since.
  std::optional<std::size_t> held_;
  std::size_t cursor_ = 0;
  bool is_polling_ = false;  // It has polled since it last slept, and has the slice that ranks have.
};

ThreadPool::ThreadPool(const std::vector<Job*>& jobs, std::size_t threads, Duration spin,
                       const std::atomic<Duration>& round_trip)
    : spin_(spin),
      round_trip_(round_trip),
      slots_(jobs.size()),
      epoll_(or_throw(epoll_create1(EPOLL_CLOEXEC), "epoll_create")),
      call_bell_(make_bell()),
      end_bell_(make_bell()) {
  FERRY_CHECK(jobs.size() <= kMostJobs);
  watch(EPOLL_CTL_ADD, call_bell_.get(), EPOLLIN | EPOLLET, kCallTag);
  watch(EPOLL_CTL_ADD, end_bell_.get(), EPOLLIN, kEndTag);
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    slots_[index].job = jobs[index];
    watch(EPOLL_CTL_ADD, jobs[index]->descriptor(), EPOLLIN | EPOLLONESHOT, index);
  }
  try {
    threads_.reserve(threads);
    for (int number = 0; std::cmp_less(number, threads); ++number)
      threads_.push_back(std::async(std::launch::async, [this, number] { Thread(*this, number).run(); }));
  } catch (...) {
    ask_to_end();
    throw;
  }
}

ThreadPool::~ThreadPool() { ask_to_end(); }

bool ThreadPool::stop(Duration patience) {
  ask_to_end();
  return std::ranges::all_of(threads_,
                             [&](const auto& end) { return end.wait_for(patience) == std::future_status::ready; });
}

void ThreadPool::ask_to_end() {
  is_ending_ = true;
  eventfd_write(end_bell_.get(), 1);
}

void ThreadPool::watch(int operation, int descriptor, std::uint32_t events, std::size_t tag) {
  epoll_event event{events, {.u64 = tag}};
  or_throw(epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
}

void ThreadPool::call_sleeper() {
  if (sleepers_.load(std::memory_order_relaxed) > 0 && !is_calling_.exchange(true)) eventfd_write(call_bell_.get(), 1);
}

void ThreadPool::tidy(Instant now) const {
  const auto is_forsaken = [&](const Slot& slot) {
    return slot.seen_at.load() < now - kForConductor && slot.keeper >= 0;
  };
  if (std::ranges::any_of(slots_, is_forsaken)) eventfd_write(call_bell_.get(), 1);
}

}  // namespace ferry
