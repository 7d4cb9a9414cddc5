#include "agent/crew.h"

#include <fmt/format.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <bitset>
#include <utility>

#include "base/sys/fd.h"
#include "base/sys/time_slice.h"
#include "base/time/spinner.h"

namespace ferry {
namespace {

constexpr Duration kNeglected = 40us;   // A job that has had no turn for so long gets a stand-in.
constexpr Duration kComputing = 100us;  // A rank that only moves data waits more often than that.
constexpr Duration kRest = 10ms;        // A thread whose job is with another looks so often whether that is held up.
constexpr Duration kBetweenReviews = 2ms, kMemory = 8ms;
constexpr double kIdle = 0.05;  // Of a core. Below that, to wake from each rest would cost more than it saves.

}  // namespace

// A job, and its own thread.
struct Crew::Seat {
  enum class Hold : std::uint8_t { free, held, awaited };  // Awaited: held, and the runner sleeps until it is not.

  Seat(Job& job, std::size_t index) : job(job), index(index) {}

  void wake() {
    is_woken = true;
    eventfd_write(bell.get(), 1);
    if (sleeps_in_job) job.wake();
  }
  void give_to(Seat& thread) {
    if (runner == &thread) return;
    runner.exchange(&thread)->wake();
    thread.wake();
  }

  bool try_hold() {
    Hold was = hold.load(std::memory_order_relaxed);
    return was == Hold::free && hold.compare_exchange_strong(was, Hold::held);
  }
  bool hold_or_await() {
    for (Hold was = hold;;)
      if (hold.compare_exchange_weak(was, was == Hold::free ? Hold::held : Hold::awaited)) return was == Hold::free;
  }
  void let_go(bool wakes_runner = false) {
    if (hold.exchange(Hold::free) == Hold::awaited || wakes_runner) runner.load()->wake();
  }

  Job& job;
  const std::size_t index;
  const Fd bell{or_throw(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};  // Wakes the thread.
  std::atomic<Instant> present_at = Clock::now();                              // When the thread last ran, roughly.
  std::atomic<bool> is_woken = false, sleeps_in_job = false;                   // There it cannot hear the bell.
  std::atomic<Seat*> runner = this;
  Duration busy_before{};  // At the last review.

  alignas(64) std::atomic<bool> is_in_turn = false;  // The thread is, of whichever job.

  alignas(64) std::atomic<Instant> seen_at = Clock::now();  // The end of the job's last turn, roughly,
  std::atomic<Seat*> seen_by = this;                        // and who took it.

  alignas(64) std::atomic<Hold> hold = Hold::free;  // Guards the job, and the alarm:
  Instant alarm{};                                  // when the runner will wake, or the past if it is awake.
};

Crew::Crew(const std::vector<Job*>& jobs, const Options& options, const Pace& pace)
    : options_(options), pace_(pace), rota_(jobs.size()), work_of_ranks_(2 * kComputing) {
  int highest_fd = 0;
  for (Job* job : jobs) {
    seats_.push_back(std::make_unique<Seat>(*job, seats_.size()));
    highest_fd = std::max({highest_fd, job->descriptor(), seats_.back()->bell.get()});
  }
  threads_.reserve(jobs.size());
  try {
    for (const auto& seat : seats_) {
      auto life = [this, &seat, watched = ReadSet(highest_fd)]() mutable noexcept { run(*seat, watched); };
      threads_.push_back(std::async(std::launch::async, std::move(life)));
    }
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
  const auto ends = [&](const auto& thread) { return thread.wait_for(patience) == std::future_status::ready; };
  return std::ranges::all_of(threads_, ends);
}

void Crew::run(Seat& self, ReadSet& watched) {
  pthread_setname_np(pthread_self(), fmt::format("ferry-lane-{}", self.index).c_str());
  bool is_polling = false;  // It has polled since it last slept, and has the slice that ranks have.
  const auto finds_work = [&] {
    if (!std::exchange(is_polling, true)) ask_for_short_slices(false);
    return run_own_jobs(self) || (ranks_compute_ && stand_in(self)) || is_stopping_ || !may_poll_;
  };
  Spinner spinner;
  while (!is_stopping_) {
    if (run_own_jobs(self)) continue;
    const Duration limit = may_poll_ && self.runner == &self ? options_.spin : Duration{};
    spinner.set_has_core(has_cores_);
    spinner.wait(options_.spin, pace_.round_trip, limit, finds_work, [&] {
      if (std::exchange(is_polling, false)) ask_for_short_slices();
      if (ranks_compute_ || !sleep_in_own_job(self)) sleep(self, watched);
    });
  }
}

void Crew::show_presence(Seat& self, Instant now) const {
  const Duration absence = now - self.present_at.load();
  if (absence < kRest / 2) return;
  self.present_at = now;
  Seat* const runner = self.runner;
  if (absence > options_.stopped_after / 2 && runner != &self) runner->wake();  // It may have given the job up.
}

bool Crew::may_run(const Seat& self, const Seat& seat, Instant now) const {
  return &seat == &self || now - seat.present_at.load() < options_.stopped_after || seat.is_in_turn;
}

bool Crew::run_own_jobs(Seat& self) {
  Instant now = Clock::now();
  show_presence(self, now);
  review(now);
  bool has_worked = false;
  for (const auto& seat : seats_)
    if (seat->runner == &self) has_worked |= take_turn(self, *seat, now);
  return has_worked;
}

bool Crew::stand_in(Seat& self) {
  Instant now = Clock::now();
  for (std::size_t step = 1; step < seats_.size(); ++step) {
    Seat& seat = *seats_[(self.index + step) % seats_.size()];
    if (seat.runner == &self) continue;
    if ((seat.seen_by == &self || now - seat.seen_at.load() > kNeglected) && take_turn(self, seat, now)) return true;
  }
  return false;
}

bool Crew::take_turn(Seat& self, Seat& seat, Instant& now) {
  if (!may_run(self, seat, now) || !seat.try_hold()) return false;
  const bool is_runner = seat.runner == &self;
  self.is_in_turn.store(true, std::memory_order_relaxed);
  const bool has_worked = seat.job.take_turn(now);
  // Most turns ask for one more, which is not worth waking the runner for.
  if (has_worked && !is_runner && seat.job.next_turn() <= now) seat.job.take_turn(Clock::now());
  self.is_in_turn.store(false, std::memory_order_relaxed);
  if (has_worked) now = Clock::now();
  if (now - seat.seen_at.load() > 4us) seat.seen_at.store(now, std::memory_order_relaxed);
  if (seat.seen_by != &self) seat.seen_by = &self;
  const bool would_oversleep = has_worked && !is_runner && seat.alarm > now && seat.job.next_turn() < seat.alarm;
  if (is_runner || would_oversleep) seat.alarm = {};
  seat.let_go(would_oversleep);
  return has_worked;
}

// A rank hands work over and then looks for sleepers; this counts itself and then looks for work. One sees the other.
void Crew::sleep(Seat& self, ReadSet& watched) {
  const Instant now = Clock::now();
  Instant due = now + 1h;
  std::bitset<64> counted;
  watched.clear();
  watched.add(self.bell.get());
  for (const auto& seat : seats_) {
    if (seat->runner != &self || !may_run(self, *seat, now) || !seat->hold_or_await()) continue;
    seat->job.count_sleeper(true);
    counted.set(seat->index);
    watched.add(seat->job.descriptor());
    seat->alarm = seat->job.next_turn();
    due = std::min(due, seat->alarm);
    seat->let_go();
  }
  if (!counted[self.index]) due = std::min(due, now + kRest);
  if (due > now) {
    watched.wait(due - now);
    if (eventfd_t rings = 0; watched.has(self.bell.get())) eventfd_read(self.bell.get(), &rings);
  }
  for (const auto& seat : seats_)
    if (counted[seat->index]) seat->job.count_sleeper(false);
}

// Linux tells a thread that sleeps in an epoll that its waker is about to wait, and so lets the two share a core and
// its cache. It does not tell one that watches the epoll from outside. But nobody can stand in for this one.
bool Crew::sleep_in_own_job(Seat& self) {
  const auto is_as_at_first = [&](const auto& seat) { return (seat->runner == &self) == (seat.get() == &self); };
  self.is_woken = false;
  if (is_stopping_ || !std::ranges::all_of(seats_, is_as_at_first) || !self.try_hold()) return false;
  self.sleeps_in_job = true;
  self.job.count_sleeper(true);
  const Instant now = Clock::now(), due = std::min(self.job.next_turn(), now + 1h);
  if (due > now && !self.is_woken) self.job.sleep(due - now);
  self.job.count_sleeper(false);
  self.sleeps_in_job = false;
  self.let_go();
  return true;
}

void Crew::review(Instant now) {
  if (now - reviewed_at_.load() < kBetweenReviews) return;
  const std::unique_lock lock(reviewing_, std::try_to_lock);
  if (!lock || now - reviewed_at_.load() < kBetweenReviews) return;
  const std::chrono::duration<double> elapsed = now - reviewed_at_.exchange(now);
  const double weight = std::min(1.0, elapsed / kMemory);

  // Polling saves a request a few wake-ups. A rank that waits long, for a link or for a core, gains nothing by that.
  const std::optional<Duration> wait = pace_.usual_wait(now);
  const Duration sample = std::clamp(wait.value_or(Duration{}), Duration{}, Spinner::kLongestWait * options_.spin);
  wait_of_ranks_ += std::chrono::duration_cast<Duration>((sample - wait_of_ranks_) * weight);
  may_poll_ = wait_of_ranks_ < options_.spin * 3 / 2;
  // Otherwise a runner has lost its core only for a moment, and a stand-in would drag the lane's data to another cache.
  const Duration work = wait ? std::clamp(pace_.usual_work(), Duration{}, 2 * kComputing) : 2 * kComputing;
  work_of_ranks_ += std::chrono::duration_cast<Duration>((work - work_of_ranks_) * weight);
  ranks_compute_ = work_of_ranks_ > kComputing;

  double total = 0;
  for (const auto& seat : seats_) {
    RotaEntry& entry = rota_[seat->index];
    const Duration busy = seat->job.busy_time();
    entry.load += ((busy - std::exchange(seat->busy_before, busy)) / elapsed - entry.load) * weight;
    entry.runner = seat->runner.load()->index;
    entry.is_attended = now - seat->seen_at.load() < kRest;
    entry.is_held_up = now - seat->present_at.load() > kRest && seat->is_in_turn;
    total += entry.load;
  }
  // A rank that waits leaves its core, and nobody knows which will. So each core should have a thread that polls.
  const bool all_poll = wait && may_poll_ && seats_.size() <= options_.cores;
  has_cores_ = all_poll && pace_.ranks_have_cores;
  if (all_poll || total < kIdle)
    for (const auto& seat : seats_) rota_[seat->index].runner = seat->index;
  else
    share_threads(rota_);
  relieve_threads(rota_);
  for (const auto& seat : seats_) seat->give_to(*seats_[rota_[seat->index].runner]);
}

}  // namespace ferry
