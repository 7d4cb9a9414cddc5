#include "agent/crew.h"

#include <fmt/format.h>
#include <sys/eventfd.h>
#include <sys/select.h>

#include <algorithm>
#include <utility>

#include "base/sys/time_slice.h"
#include "base/x.h"

namespace ferry {
namespace {

constexpr Duration kRest = 10ms, kStopped = 100ms;

class ReadSet {
 public:
  void clear() { std::ranges::fill(words_, 0); }
  void add(int fd) {
    if (fd / 64u >= words_.size()) words_.resize(fd / 64 + 1);
    words_[fd / 64] |= 1ul << fd % 64;
  }
  bool has(int fd) const { return words_[fd / 64] >> fd % 64 & 1; }
  bool wait(Duration limit) {
    const timespec timeout{limit / 1s, (limit % 1s).count()};
    return pselect(words_.size() * 64, reinterpret_cast<fd_set*>(words_.data()), nullptr, nullptr, &timeout, nullptr) > 0;
  }
 private:
  std::vector<unsigned long> words_;
};

}  // namespace

// A job and its own thread.
struct Crew::Seat {
  enum class Hold : std::uint8_t { free, held, awaited };

  Seat(Job& job, std::size_t index) : job(job), index(index) {}

  void wake() const { eventfd_write(bell.get(), 1); }
  bool try_hold() {
    Hold was = hold.load(std::memory_order_relaxed);
    return was == Hold::free && hold.compare_exchange_strong(was, Hold::held);
  }
  bool hold_or_await() {
    Hold was = hold;
    while (!hold.compare_exchange_weak(was, was == Hold::free ? Hold::held : Hold::awaited)) {}
    return was == Hold::free;
  }
  void let_go(bool wakes_keeper = false) {
    if (hold.exchange(Hold::free) == Hold::awaited || wakes_keeper) keeper.load()->wake();
  }
  bool is_open_to(const Seat& thread, Instant now) const { return &thread == this || now - present_at.load() < kStopped; }

  Job& job;
  const std::size_t index;
  const Fd bell{or_throw(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
  std::atomic<Seat*> keeper = this;
  std::atomic<Instant> present_at = Clock::now();

  alignas(64) std::atomic<Instant> seen_at = Clock::now();
  std::atomic<Seat*> seen_by = this;

  alignas(64) std::atomic<Hold> hold = Hold::free;
  Instant alarm{};  // When the keeper will wake, or the past if it is awake.

  alignas(64) Duration busy_before{};
  double load = 0;
  ReadSet watched;
};

Crew::Crew(const std::vector<Job*>& jobs, const Options& options, const Pace& pace) : options_(options), pace_(pace) {
  for (Job* job : jobs) seats_.push_back(std::make_unique<Seat>(*job, seats_.size()));
  threads_.reserve(jobs.size());
  try {
    for (const auto& seat : seats_) threads_.push_back(std::async(std::launch::async, [this, &seat]() noexcept { run(*seat); }));
  } catch (...) {
    ask_to_stop();
    throw;
  }
}

Crew::~Crew() { ask_to_stop(); }

void Crew::ask_to_stop() {
  is_stopping_ = true;
  for (const auto& seat : seats_) seat->wake();
}

bool Crew::stop(Duration patience) {
  ask_to_stop();
  return std::ranges::all_of(threads_, [&](const auto& thread) { return thread.wait_for(patience) == std::future_status::ready; });
}

void Crew::run(Seat& self) {
  pthread_setname_np(pthread_self(), fmt::format("ferry-lane-{}", self.index).c_str());
  if (XS("PIN", 0)) x_pin(options_.first_core + self.index);
  bool is_polling = false;  // It has polled since it last slept, and has the slice that ranks have.
  const auto finds_work = [&] {
    if (!std::exchange(is_polling, true)) ask_for_short_slices(false);
    return take_turns(self, XS("STEAL", 40) > 0) || is_stopping_;
  };
  if (XS("LONGSLICE", 0)) ask_for_short_slices(false);
  Spinner spinner;
  bool has_worked = false;
  while (!is_stopping_) {
    if (take_turns(self, false)) { has_worked = true; continue; }
    if (std::exchange(has_worked, false) && XS("DOZE", 0) && (!may_poll_ || XS("ALLDOZE", 0))) { std::this_thread::sleep_for(XS("DOZE", 0) * 1us); continue; }
    const bool polls = may_poll_ && self.keeper == &self && (XS("LPOLL", 1) == 1 || (XS("LPOLL", 1) == 2 && self.index == 0));
    spinner.wait(polls ? options_.spin : Duration{}, pace_.round_trip, XS("LSPIN", 1000000) * 1us, finds_work, [&] {
      if (std::exchange(is_polling, false) && !XS("LONGSLICE", 0)) ask_for_short_slices();
      sleep(self);
    });
  }
}

bool Crew::take_turns(Seat& self, bool stands_in) {
  Instant now = Clock::now();
  if (const Duration absent = now - self.present_at.load(); absent > kRest / 2) {
    self.present_at = now;
    if (absent > kStopped / 2 && self.keeper != &self) self.keeper.load()->wake();
  }
  review(now);
  bool has_worked = false;
  for (const auto& seat : seats_)
    if (seat->keeper == &self && take_turn(self, *seat, now)) has_worked = true, now = Clock::now();
  if (has_worked || !stands_in) return has_worked;
  for (std::size_t step = 1; step < seats_.size(); ++step) {
    Seat& seat = *seats_[(self.index + step) % seats_.size()];
    if (seat.keeper == &self) continue;
    const bool is_neglected = (XS("STICKY", 1) && seat.seen_by == &self) || now - seat.seen_at.load() > XS("STEAL", 40) * 1us;
    if (is_neglected && take_turn(self, seat, now)) return true;
  }
  return false;
}

bool Crew::take_turn(Seat& self, Seat& seat, Instant now) {
  if (!seat.is_open_to(self, now) || !seat.try_hold()) return false;
  const bool keeps = seat.keeper == &self;
  const bool has_worked = seat.job.take_turn(now);
  if (has_worked) now = Clock::now();
  if (keeps) seat.alarm = {};
  if (!keeps && has_worked && seat.job.next_turn() <= now) seat.job.take_turn(now), now = Clock::now();
  if (now - seat.seen_at.load() > 4us) seat.seen_at.store(now, std::memory_order_relaxed);
  if (seat.seen_by != &self) seat.seen_by = &self;
  const bool is_due_sooner = has_worked && seat.alarm > now && seat.job.next_turn() < seat.alarm;
  if (is_due_sooner) seat.alarm = {};
  seat.let_go(is_due_sooner);
  return has_worked;
}

void Crew::sleep(Seat& self) {
  const Instant now = Clock::now();
  const bool rests = self.keeper != &self;
  Instant due = now + (rests ? kRest : Duration(1h));
  std::uint64_t counted = 0;
  self.watched.clear();
  self.watched.add(self.bell.get());
  for (const auto& seat : seats_) {
    if (seat->keeper != &self || !seat->is_open_to(self, now) || !seat->hold_or_await()) continue;
    seat->job.count_sleeper(true);
    counted |= 1u << seat->index;
    seat->alarm = seat->job.next_turn();
    due = std::min(due, seat->alarm);
    self.watched.add(seat->job.descriptor());
    seat->let_go();
  }
  if (eventfd_t rings = 0; due > now && self.watched.wait(due - now) && self.watched.has(self.bell.get()))
    eventfd_read(self.bell.get(), &rings);
  for (const auto& seat : seats_)
    if (counted >> seat->index & 1) seat->job.count_sleeper(false);
  if (rests && Clock::now() - self.seen_at.load() > kRest) assign(self, self);
}

void Crew::assign(Seat& seat, Seat& keeper) {
  const Seat* before = seat.keeper.exchange(&keeper);
  if (before == &keeper) return;
  keeper.wake();
  before->wake();
}

void Crew::review(Instant now) {
  if (now - reviewed_at_.load() < 2ms) return;
  const std::unique_lock lock(reviewing_, std::try_to_lock);
  if (!lock || now - reviewed_at_.load() < 2ms) return;
  const Duration elapsed = now - reviewed_at_.exchange(now);
  const double weight = std::min(1.0, 1.0 * elapsed / (XS("TAU", 8) * 1ms));
  const bool ranks_wait = now - pace_.waited_at.load() < 20ms;
  ranks_wait_ += std::chrono::duration_cast<Duration>(((ranks_wait ? pace_.usual_wait.load() : Duration{}) - ranks_wait_) * weight);
  may_poll_ = ranks_wait_ < XS("LONG", 700) * 1us;

  double carried[64] = {}, total = 0;
  int jobs[64] = {};
  for (const auto& seat : seats_) {
    const Duration busy = seat->job.busy_time();
    seat->load += (1.0 * (busy - std::exchange(seat->busy_before, busy)) / elapsed - seat->load) * weight;
    carried[seat->keeper.load()->index] += seat->load;
    ++jobs[seat->keeper.load()->index];
    total += seat->load;
  }
  const bool spreads = total < 0.05 || !XS("LO", 60) || (XS("SPREAD", 1) && options_.ranks_have_cores && ranks_wait && may_poll_);
  for (std::size_t i = seats_.size(); i-- > 0;) {
    Seat& seat = *seats_[i];
    const std::size_t from = seat.keeper.load()->index;
    if (spreads) { assign(seat, seat); continue; }
    if (from == i ? jobs[i] > 1 : carried[from] < XS("HI", 90) / 100.) continue;
    std::size_t to = 0;
    while (to < seats_.size() && (to == i || seats_[to]->keeper != seats_[to].get() || now - seats_[to]->seen_at.load() > kRest || carried[to] + seat.load > XS("LO", 60) / 100.)) ++to;
    if (to == seats_.size()) to = i;
    carried[from] -= seat.load, --jobs[from];
    carried[to] += seat.load, ++jobs[to];
    assign(seat, *seats_[to]);
  }
}

}  // namespace ferry
