// The agent's pool of threads, with jobs that only count.
#include "agent/thread_pool.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <deque>
#include <random>
#include <thread>

#include "faults/cluster.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

// Like a lane, it is rung only while it is parked. Its plain members show ThreadSanitizer any turns that overlap.
class CountingJob final : public ThreadPool::Job {
 public:
  void ask() {
    ++asked_;
    if (is_parked_) eventfd_write(bell_.get(), 1);
  }
  bool is_done() const { return done_ == asked_; }
  bool is_parked() const { return is_parked_; }

  std::atomic<bool> blocks = false, is_blocked = false, has_overlapped = false;

 private:
  int descriptor() const override { return bell_.get(); }
  bool look(Instant) override {
    if (is_looking_.exchange(true, std::memory_order_relaxed)) has_overlapped = true;
    is_parked_ = false;
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
    const bool has_work = turns_ < asked_;
    is_looking_.store(has_work, std::memory_order_relaxed);
    return has_work;
  }
  void work() override {
    for (; blocks; std::this_thread::sleep_for(1ms)) is_blocked = true;
    done_ = ++turns_;
    is_looking_.store(false, std::memory_order_relaxed);
  }
  bool park() override {
    is_parked_ = true;
    return turns_ == asked_;
  }

  Fd bell_{eventfd(0, EFD_NONBLOCK)};
  std::atomic<std::uint64_t> asked_ = 0, done_ = 0;
  std::atomic<bool> is_parked_ = true, is_looking_ = false;
  std::uint64_t turns_ = 0;
};

struct Pool {
  Pool(std::size_t count, std::size_t threads, Duration spin) : jobs(count), pool(pointers(), threads, spin, near) {}
  std::vector<ThreadPool::Job*> pointers() {
    std::vector<ThreadPool::Job*> all;
    all.reserve(jobs.size());
    for (CountingJob& job : jobs) all.push_back(&job);
    return all;
  }

  std::deque<CountingJob> jobs;
  std::atomic<Duration> near{};
  ThreadPool pool;
};

// Nothing follows a request until it is done, so a wake-up that is lost is not made up for.
void ask_one_at_a_time(CountingJob& job, unsigned seed) {
  std::minstd_rand random(seed);
  for (const Instant end = Clock::now() + 300ms; Clock::now() < end;) {
    job.ask();
    const Instant limit = Clock::now() + 60s;
    while (!job.is_done() && Clock::now() < limit) std::this_thread::sleep_for(1us);
    ASSERT_TRUE(job.is_done());
    if (random() % 4 == 0) std::this_thread::sleep_for(random() % 400 * 1us);
  }
}

TEST(ThreadPool, EveryRequestIsServedByOneThreadAtATimeAndThenAllJobsAreParked) {
  for (const Duration spin : {0us, 300us})
    for (const std::size_t threads : {1, 3, 6}) {
      Pool some(3, threads, spin);
      std::vector<std::jthread> callers;
      for (CountingJob& job : some.jobs) callers.emplace_back(ask_one_at_a_time, std::ref(job), callers.size() + 1);
      callers.clear();
      await("the jobs to be parked", [&] { return std::ranges::all_of(some.jobs, &CountingJob::is_parked); });
      for (const CountingJob& job : some.jobs) EXPECT_FALSE(job.has_overlapped);
      EXPECT_TRUE(some.pool.stop(60s));
    }
}

TEST(ThreadPool, AThreadThatIsHeldUpInOneJobHoldsUpNoOther) {
  Pool some(2, 2, 100ms);
  CountingJob &slow = some.jobs[0], &other = some.jobs[1];
  for (int round = 0; round < 20; ++round) {
    other.ask();
    await("a thread to keep it", [&] { return other.is_done(); });
    slow.is_blocked = false;
    slow.blocks = true;
    slow.ask();
    await("a thread to be held up", [&] { return slow.is_blocked.load(); });
    other.ask();
    await("the other job", [&] { return some.pool.tidy(Clock::now()), other.is_done(); });
    if (round == 19) {
      EXPECT_FALSE(some.pool.stop(10ms));
    }
    slow.blocks = false;
    await("the slow job", [&] { return slow.is_done(); });
  }
  EXPECT_TRUE(some.pool.stop(60s));
}

}  // namespace
}  // namespace ferry::test
