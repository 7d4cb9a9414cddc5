#include "halcyon/worker.h"

#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <thread>

#include "common/patient.h"

namespace halcyon {
namespace {

namespace patient = apps::patient;
using apps::Clock;

// Stands for real work: keeps the core busy and calls nothing in ferry.
void stay_busy(double microseconds) {
  if (microseconds == 0) return;
  const auto end = Clock::now() + apps::from_seconds(microseconds / 1e6);
  while (Clock::now() < end) continue;
}

// The leader's progress bar, on a terminal only.
class Progress {
 public:
  explicit Progress(std::uint64_t tasks) : tasks_(tasks), visible_(is_leader() && isatty(STDERR_FILENO)) {}
  ~Progress() {
    if (visible_) std::fputs("\r\033[K", stderr);
  }

  void show(std::uint64_t claimed) {
    if (!visible_ || Clock::now() < next_) return;
    next_ = Clock::now() + std::chrono::milliseconds(100);
    fmt::print(stderr, "\r\033[K[{:<40}] {} of {} tasks", std::string(40 * claimed / tasks_, '#'), claimed, tasks_);
  }

 private:
  std::uint64_t tasks_;
  bool visible_;
  Clock::time_point next_;
};

// Stops the pool at the deadline, also for a rank that is waiting for a task just then, as on a slow machine.
std::jthread stop_at(Clock::time_point deadline, ferry_tasks pool) try {
  if (deadline == Clock::time_point::max()) return {};
  return std::jthread([=](const std::stop_token& is_over) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_until(lock, is_over, deadline, [] { return false; });
    if (!is_over.stop_requested()) ferry_tasks_stop(pool);
  });
} catch (const std::system_error&) {
  return {};  // The rank looks at the clock itself after each claim.
}

}  // namespace

Worker::Worker(const Options& options, const Arrays& arrays, Meter& meter, Timeline& timeline)
    : options_(options), arrays_(arrays), meter_(meter), timeline_(timeline), fetcher_(options, arrays) {}

void Worker::run(const Problem& problem, ferry_tasks pool, Clock::time_point deadline) {
  Progress progress(options_.tasks);
  patient::require(ferry_tasks_run_ahead(pool, options_.run_ahead));
  const std::jthread alarm = stop_at(deadline, pool);
  timeline_.begin(Phase::tasks);
  timeline_.finish();  // It may get no claim.
  for (std::int64_t claim; next_claim(pool, claim);) {
    const std::uint64_t first = claim * kTasksPerClaim;
    progress.show(first);
    run_claimed(problem, first, std::min(first + kTasksPerClaim, options_.tasks));
    // The next claim would begin with it, but here it can be timed apart.
    if (options_.run_ahead == 0) {
      patient::fence();
      meter_.record(Wait::fence, timeline_.lap(Use::fence));
    }
    timeline_.finish();
    if (Clock::now() >= deadline) patient::require(ferry_tasks_stop(pool));
  }
}

// With nothing left to claim, the call goes on to wait for the other ranks. That part is no stall.
bool Worker::next_claim(ferry_tasks pool, std::int64_t& claim) {
  const std::uint64_t waited_ns = patient::progress(pool).waited_ns;
  timeline_.skip_lap();
  const bool claimed = patient::next_task(pool, claim);
  const std::chrono::nanoseconds idle(patient::progress(pool).waited_ns - waited_ns);
  meter_.record(Wait::claim, timeline_.lap(Use::claim, idle));
  return claimed;
}

void Worker::run_claimed(const Problem& problem, std::uint64_t first, std::uint64_t end) {
  for (std::uint64_t task = first; task < end; ++task) {
    fetcher_.start(problem, task, end);
    const apps::Duration starting = timeline_.lap(Use::start_gets);
    const std::span<double* const> operands = fetcher_.await_operands();
    meter_.record(Wait::get, starting + timeline_.lap(Use::gets));
    const std::span<const double> product = problem.compute(Task{task}, operands);
    stay_busy(options_.compute_us);
    timeline_.lap(Use::compute);
    patient::accumulate(arrays_.output(problem.output_of(Task{task})), product);
    meter_.record(Wait::accumulate, timeline_.lap(Use::accumulate));
  }
  timeline_.count_tasks(end - first);
}

}  // namespace halcyon
