#include "halcyon/worker.h"

#include <unistd.h>

#include <algorithm>

#include "common/patient.h"

#include "../../src/base/x.h"
namespace halcyon {
std::vector<std::int64_t> x_sums; double x_t[7]; long x_last, x_first; inline void x_lap(int i) { long n = apps::Clock::now().time_since_epoch().count(); if (x_last) x_t[i] += (n - x_last) / 1e3; else x_first = n; x_last = n; }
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

}  // namespace

Worker::Worker(const Options& options, const Arrays& arrays, Meter& meter)
    : options_(options), arrays_(arrays), meter_(meter), trays_(std::min(options.prefetch + 1, kTasksPerClaim)) {
  const std::size_t length = options.gets_per_task * kBlockLength;
  const std::span<double> memory = patient::buffer(trays_.size() * length);
  for (std::size_t i = 0; i < trays_.size(); ++i)
    trays_[i] = {memory.subspan(i * length, length), std::vector<ferry_request>(options.gets_per_task)};
}

bool Worker::run(const Problem& problem, ferry_tasks pool) {
  Progress progress(options_.tasks);
  const auto deadline =
      options_.seconds > 0 ? Clock::now() + apps::from_seconds(options_.seconds) : Clock::time_point::max();
  bool is_time_up = false;
  for (std::int64_t claim; next_claim(pool, claim);) {
    const std::uint64_t first = claim * kTasksPerClaim;
    progress.show(first); x_lap(0); x_t[5] += 16; if (!x_t[6] && first > options_.tasks / 4) x_t[6] = x_last - x_first;
    run_claimed(problem, first, std::min(first + kTasksPerClaim, options_.tasks));
    meter_.time(Wait::fence, patient::fence);  // The next claim would begin with it, but here it can be timed apart.
    x_lap(4);
    is_time_up = Clock::now() >= deadline;
    if (is_time_up) patient::require(ferry_tasks_stop(pool));
  }
  std::int64_t t[7]; for (int i = 0; i < 7; ++i) t[i] = x_t[i];
  x_sums = {t, t + 7};
  return is_time_up;
}

// With nothing left to claim, the call goes on to wait for the other ranks. That part is no stall.
bool Worker::next_claim(ferry_tasks pool, std::int64_t& claim) {
  const std::uint64_t waited_ns = patient::progress(pool).waited_ns;
  const auto begin = Clock::now();
  const bool claimed = patient::next_task(pool, claim);
  const std::chrono::nanoseconds idle(patient::progress(pool).waited_ns - waited_ns);
  meter_.record(Wait::other, Clock::now() - begin - idle);
  return claimed;
}

void Worker::run_claimed(const Problem& problem, std::uint64_t first, std::uint64_t end) {
  for (std::uint64_t task = first, started = first; task < end; ++task) {
    Tray& tray = tray_of(task);
    meter_.time(Wait::get, [&] {
      while (started < std::min(task + trays_.size(), end)) start_gets(problem, started++);
      for (ferry_request& get : tray.gets) patient::wait(get);
    });
    x_lap(1);
    const std::span<const double> product = problem.compute(Task{task}, tray.operands);
    stay_busy(options_.compute_us); x_lap(2); if (!X("NOACC", 0))
    meter_.time(Wait::other, [&] { patient::accumulate(arrays_.output(problem.output_of(Task{task})), product); }); x_lap(3);
  }
}

void Worker::start_gets(const Problem& problem, std::uint64_t task) {
  Tray& tray = tray_of(task);
  for (int operand = 0; operand < options_.gets_per_task; ++operand)
    tray.gets[operand] = patient::start_get(tray.operands.subspan(operand * kBlockLength, kBlockLength),
                                            arrays_.input(problem.input_of(Task{task}, operand)));
}

}  // namespace halcyon
