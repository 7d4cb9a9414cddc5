// The threads that run an agent's lanes, with jobs that only count.
#include "agent/crew.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <random>
#include <set>
#include <thread>

#include "base/sys/fd.h"
#include "faults/cluster.h"

namespace ferry::test {
namespace {

// Like a lane, it is rung only while somebody sleeps. Its plain members show ThreadSanitizer any turns that overlap.
class CountingJob final : public Crew::Job {
 public:
  void ask() {
    ++asked_;
    if (sleepers_ > 0) eventfd_write(bell_.get(), 1);
  }
  bool is_done() const { return done_ == asked_; }
  bool is_slept_on() const { return sleepers_ == 1; }

  // Nothing follows the request until it is done, so a wake-up that is lost is not made up for.
  void ask_and_wait() {
    ask();
    for (const Instant limit = Clock::now() + kPatience; !is_done(); std::this_thread::sleep_for(1us))
      if (Clock::now() > limit) throw std::runtime_error("a request was never served");
  }

  std::atomic<double> load = 0;     // That it pretends to have.
  std::atomic<Duration> delay{};    // From a request's first turn until a timer makes its last one due.
  std::atomic<pthread_t> thread{};  // That served the last request.
  std::atomic<long> thread_number{};
  std::atomic<int> sleeps_within = 0;
  std::atomic<bool> blocks = false, is_blocked = false, has_overlapped = false;

 private:
  bool take_turn(Instant now) override {
    if (is_in_turn_.exchange(true, std::memory_order_relaxed)) has_overlapped = true;
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
    const bool is_due = now >= next_turn();
    if (is_due) serve(now);
    is_in_turn_.store(false, std::memory_order_relaxed);
    return is_due;
  }
  void serve(Instant now) {
    for (; blocks; std::this_thread::sleep_for(1ms)) is_blocked = true;
    timer_ = timer_ == kNever ? now + delay.load() : kNever;
    if (timer_ != kNever) return;
    thread = pthread_self();
    thread_number = syscall(SYS_gettid);
    ++done_;
  }
  Instant next_turn() const override { return timer_ != kNever || is_done() ? timer_ : Instant{}; }
  void sleep(Duration limit) override {
    pollfd bell{.fd = bell_.get(), .events = POLLIN};
    const timespec timeout{limit / 1s, (limit % 1s).count()};
    if (is_in_turn_.exchange(true, std::memory_order_relaxed)) has_overlapped = true;
    ++sleeps_within;
    ppoll(&bell, 1, &timeout, nullptr);
    is_in_turn_.store(false, std::memory_order_relaxed);
  }
  void wake() override { eventfd_write(bell_.get(), 1); }
  int descriptor() const override { return bell_.get(); }
  void count_sleeper(bool is_asleep) override { sleepers_ += is_asleep ? 1 : -1; }
  Duration busy_time() const override {
    const Instant now = Clock::now();
    return busy_ += std::chrono::duration_cast<Duration>((now - std::exchange(counted_at_, now)) * load.load());
  }

  Fd bell_{eventfd(0, EFD_NONBLOCK)};
  std::atomic<std::uint64_t> asked_ = 0, done_ = 0;
  std::atomic<int> sleepers_ = 0;
  std::atomic<bool> is_in_turn_ = false;
  Instant timer_ = kNever;
  mutable Instant counted_at_ = Clock::now();
  mutable Duration busy_{};
};

struct PaceOf : Pace {
  explicit PaceOf(Duration trip) { round_trip = trip; }
};

constexpr Duration kFar = 1h;  // Nobody polls.

struct Shift {
  Shift(std::size_t count, const Crew::Options& options, Duration round_trip = {})
      : jobs(count), pace(round_trip), crew(pointers(), options, pace) {}

  std::vector<Crew::Job*> pointers() {
    std::vector<Crew::Job*> all;
    all.reserve(jobs.size());
    for (CountingJob& job : jobs) all.push_back(&job);
    return all;
  }
  // Which is asleep, and so holds no job, when this returns. Peers are far before, and near afterwards.
  pthread_t own_thread(CountingJob& job) {
    await_sleep();
    job.ask_and_wait();
    await_sleep();
    // A thread counts itself as asleep while it still holds the job.
    await("the thread to block", [&] {
      long call = -1;
      std::ifstream("/proc/self/task/" + std::to_string(job.thread_number) + "/syscall") >> call;
      return call == SYS_pselect6;
    });
    pace.round_trip = Duration{};
    return job.thread;
  }
  void await_sleep() const {
    await("all to sleep", [&] { return std::ranges::all_of(jobs, &CountingJob::is_slept_on); });
  }
  void await_threads(double load, std::size_t count) {
    for (CountingJob& job : jobs) job.load = load;
    await("the jobs to have " + std::to_string(count) + " threads", [&] {
      std::set<pthread_t> threads;
      for (int round = 0; round < 20; ++round)
        for (CountingJob& job : jobs) job.ask_and_wait();
      for (const CountingJob& job : jobs) threads.insert(job.thread);
      return threads.size() == count;
    });
  }

  std::deque<CountingJob> jobs;
  PaceOf pace;
  Crew crew;
};

// Holds a thread in a signal's handler for as long as this lives.
class HeldThread {
 public:
  explicit HeldThread(pthread_t thread) {
    is_wanted_ = true;
    std::signal(SIGUSR1, [](int) {
      for (; is_wanted_; poll(nullptr, 0, 1)) is_held_ = true;
      is_held_ = false;
    });
    pthread_kill(thread, SIGUSR1);
    await("the thread to stop", [] { return is_held_.load(); });
  }
  ~HeldThread() {
    for (is_wanted_ = false; is_held_;) std::this_thread::sleep_for(1ms);
  }

 private:
  static inline std::atomic<bool> is_wanted_, is_held_;
};

TEST(Crew, EveryRequestAndTimerIsServedByOneThreadAtATimeWhileJobsChangeHands) {
  for (const Duration spin : {0us, 1000us}) {
    Shift shift(4, {.spin = spin});
    std::vector<std::jthread> callers;
    callers.reserve(shift.jobs.size());
    for (CountingJob& job : shift.jobs)
      callers.emplace_back([&job, random = std::minstd_rand(callers.size() + 1)]() mutable {
        for (const Instant began = Clock::now(); Clock::now() < began + 400ms;) {
          job.load = (Clock::now() - began) / 40ms % 2 == 0 ? 0.1 : 1;
          job.delay = random() % 4 == 0 ? 200us : 0us;
          job.ask_and_wait();
          if (random() % 4 == 0) std::this_thread::sleep_for(random() % 400 * 1us);
        }
      });
    callers.clear();
    shift.await_sleep();
    for (const CountingJob& job : shift.jobs) EXPECT_FALSE(job.has_overlapped);
    EXPECT_TRUE(shift.crew.stop(kPatience));
  }
}

TEST(Crew, NoRequestIsLostWhileRanksComputeAndTransferByTurns) {
  for (const Duration spin : {0us, 100us}) {
    Shift shift(3, {.spin = spin});
    for (int phase = 0; phase < 12; ++phase) {
      const bool ranks_compute = phase % 3 == 1, threads_share = phase % 2 == 0;
      shift.pace.note_wait({}, Clock::now() + 1h, ranks_compute ? 1ms : 0ms);
      for (CountingJob& job : shift.jobs) job.load = threads_share ? 0.1 : 1, job.delay = 200us, job.sleeps_within = 0;
      const Instant end = Clock::now() + 20ms;
      await("a thread to sleep within its job", [&] {
        for (CountingJob& job : shift.jobs) job.ask_and_wait();
        return Clock::now() > end && (ranks_compute || threads_share || shift.jobs[1].sleeps_within > 0);
      });
    }
    shift.await_sleep();
    for (const CountingJob& job : shift.jobs) EXPECT_FALSE(job.has_overlapped);
    EXPECT_TRUE(shift.crew.stop(kPatience));
  }
}

TEST(Crew, ThreadsWakeWithTheLoadAndRestWithoutIt) {
  Shift shift(4, {});
  shift.await_threads(0.1, 1);
  shift.await_threads(1, 4);
  shift.await_threads(0.25, 2);
}

TEST(Crew, AThreadThatIsHeldUpInOneJobHoldsUpNoOther) {
  Shift shift(2, {});
  for (int round = 0; round < 4; ++round) {
    CountingJob &slow = shift.jobs[round % 2], &other = shift.jobs[1 - round % 2];
    shift.await_threads(0.1, 1);
    slow.is_blocked = false;
    slow.blocks = true;
    slow.ask();
    await("a thread to be held up", [&] { return slow.is_blocked.load(); });
    for (int request = 0; request < 3; ++request) other.ask_and_wait();
    EXPECT_TRUE(round < 3 || !shift.crew.stop(10ms));
    slow.blocks = false;
  }
  EXPECT_TRUE(shift.crew.stop(kPatience));
}

TEST(Crew, AThreadThatPollsStandsInForOneThatHasLostItsCore) {
  Shift shift(2, {.spin = 1h, .stopped_after = 1h}, kFar);
  CountingJob &left = shift.jobs[0], &other = shift.jobs[1];
  const HeldThread held(shift.own_thread(left));
  left.ask();
  await("a stand-in", [&] { return other.ask_and_wait(), left.is_done(); });
}

TEST(Crew, NobodyStandsInForAThreadThatHasStopped) {
  Shift shift(2, {.spin = 1h, .stopped_after = 30ms}, kFar);
  CountingJob &left = shift.jobs[0], &other = shift.jobs[1];
  {
    const HeldThread held(shift.own_thread(left));
    std::this_thread::sleep_for(30ms);
    left.ask();
    other.load = 0.1;
    for (const Instant end = Clock::now() + 50ms; Clock::now() < end;) other.ask_and_wait();
    EXPECT_FALSE(left.is_done());
  }
  await("the request", [&] { return left.is_done(); });
}

// A thread that polled would not sleep before the test has given up.
TEST(Crew, NobodyPollsWhileRanksWaitLong) {
  Shift shift(1, {.spin = 1h});
  shift.pace.note_wait(8h, Clock::now() + 1h);
  CountingJob& job = shift.jobs[0];
  for (int round = 0; round < 5; ++round) {
    std::this_thread::sleep_for(10ms);
    job.ask_and_wait();
    await("the thread to sleep", [&] { return job.is_slept_on(); });
  }
}

}  // namespace
}  // namespace ferry::test
