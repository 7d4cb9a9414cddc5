// Halcyon: ranks claim tasks from a shared counter; each task multiplies two blocks of one distributed array and adds
// the product into a block of another. Every element of the result is checked, and the job survives lost nodes.
//
// Read this file for the shape of a job that survives, worker.cpp for the traffic, and common/patient.h for what to do
// with each status.
#include <ferry.h>

#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <string>

#include "common/patient.h"
#include "halcyon/arrays.h"
#include "halcyon/checkpoint.h"
#include "halcyon/meter.h"
#include "halcyon/options.h"
#include "halcyon/problem.h"
#include "halcyon/survivors.h"
#include "halcyon/worker.h"

namespace halcyon {
extern std::vector<std::int64_t> x_sums;
namespace {

namespace patient = apps::patient;

template <class... Args>
void say(std::string_view format, const Args&... args) {
  if (is_leader()) fmt::print(stderr, "halcyon: {}\n", fmt::vformat(format, fmt::make_format_args(args...)));
}

void trace(const Options& options, std::string_view phase) {
  if (!options.trace || !patient::leads_node()) return;
  const ferry_counters node = patient::node_counters();
  fmt::print(stderr, "halcyon: node={} phase={} bytes_sent={} requests_served={} retries={} agent_cpu_ms={}\n",
             ferry_node_of(ferry_rank()), phase, node.bytes_sent, node.requests_served, node.retries,
             node.agent_cpu_ns / 1'000'000);
}

// If the leader fails before it has printed the line, the next one does. Printing and noting that it has been done
// cannot be one step: a crash in the round trip between them repeats the line, which is better than losing it.
void print_once(const Arrays& arrays, const std::string& line) {
  do {
    if (is_leader() && patient::fetch_add(arrays.reported(), 0) == 0) {
      fmt::print("{}\n", line);
      std::fflush(stdout);
      patient::fetch_add(arrays.reported(), 1);
    }
  } while (!patient::barrier());
}

// Returns whether every element was right.
bool run(Options options) {
  if (options.tasks == 0)
    options.tasks = 2048 * std::max(ferry_size(), 256) * std::ceil(std::max(options.seconds, 1.0));
  patient::accepts_inexact_sums = options.full_precision;
  trace(options, "allocate");
  Meter meter;
  Checkpoint checkpoint(options);
  Arrays arrays(options, checkpoint.blocks());
  Worker worker(options, arrays, meter);

  say("{} ranks {} {} blocks of 64 KiB, {}", Survivors().count(), options.resume ? "restore" : "fill", arrays.blocks(),
      options.no_mirror ? "unmirrored" : "mirrored");
  trace(options, "fill");
  if (options.resume) checkpoint.restore_input(arrays);
  const int first_iteration = checkpoint.iterations_done();
  if (first_iteration >= options.iterations) {
    say("the saved job has done {} iterations already", first_iteration);
    return true;
  }
  const Problem::Shape shape{options.seed,          arrays.blocks(), options.tasks,
                             options.gets_per_task, options.zipf,    options.full_precision};
  if (!options.resume) arrays.fill_input(std::bind_front(&Problem::fill_input, Problem(shape, 0)));
  if (!options.resume && !options.save.empty()) checkpoint.save_input(arrays);
  if (!options.no_cache) arrays.seal_input();

  int iteration = first_iteration;
  apps::Duration folding{}, clearing{}, iterating{};
  std::int64_t wrong = 0, tasks_done = 0, redone = 0;
  for (; iteration < options.iterations && wrong == 0; ++iteration) {
    Problem problem(shape, iteration);
    // The first iteration has fresh zeros, but clears them all the same, so that it is timed like any other.
    const auto iteration_start = apps::Clock::now();
    arrays.clear_output();
    clearing += apps::Clock::now() - iteration_start;
    say("iteration {} of {}: {}{} tasks", iteration + 1, options.iterations, options.seconds > 0 ? "up to " : "",
        options.tasks);

    // The pool sees to it that each claim counts exactly once, so a failure needs no code here.
    meter.start();
    const ferry_tasks pool = arrays.begin_pool((options.tasks + kTasksPerClaim - 1) / kTasksPerClaim);
    trace(options, "work");
    const bool is_time_up = worker.run(problem, pool);
    const ferry_tasks_report report = patient::progress(pool);
    trace(options, "fold");
    const auto fold_start = apps::Clock::now();
    const bool whole = patient::collective([&] { return ferry_tasks_end(pool); });
    folding += apps::Clock::now() - fold_start;
    meter.stop();
    iterating += apps::Clock::now() - iteration_start;
    if (!whole) {
      say("ranks have failed; the {} survivors ran {} claims again", Survivors().count(), report.repeated);
      meter.record_expulsion_wait(std::chrono::nanoseconds(report.waited_ns));
    }
    redone += report.repeated * kTasksPerClaim;

    // Every task must be in the sums, unless our own clock stopped the pool. Then the library says how many are, and
    // the elements show whether that is true.
    trace(options, "check");
    const std::int64_t done =
        is_time_up ? std::min<std::int64_t>(report.claimed * kTasksPerClaim, options.tasks) : options.tasks;
    problem.stop_after(done);
    tasks_done += done;
    wrong = arrays.count_wrong(problem);
    if (wrong == 0 && !options.save.empty()) checkpoint.save_progress(iteration + 1);
  }

  // Tasks that had to be redone take time, and are counted once.
  patient::allreduce(x_sums, FERRY_SUM);
  if (is_leader()) fmt::print("laps={}/{}/{}/{}/{} q1={}\n", x_sums[0]/x_sums[5], x_sums[1]/x_sums[5], x_sums[2]/x_sums[5], x_sums[3]/x_sums[5], x_sums[4]/x_sums[5], x_sums[6] / ferry_size() / 1000000);
  trace(options, "end");
  const int iterations = iteration - first_iteration;
  const double operations = static_cast<double>(tasks_done) * (options.gets_per_task + 1);
  print_once(arrays, fmt::format("{} iteration_seconds={:.3f} clear_ms={:.0f} fold_ms={:.0f} redone={} verified={}",
                                 meter.summarise(operations), apps::in_seconds(iterating) / iterations,
                                 1e3 * apps::in_seconds(clearing) / iterations, 1e3 * apps::in_seconds(folding), redone,
                                 wrong == 0 ? "yes" : "no"));
  return wrong == 0;
}

}  // namespace
}  // namespace halcyon

int main(int argc, char** argv) try {
  const halcyon::Options options = halcyon::parse_options(argc, argv);
  if (options.hot == halcyon::Hot::none) setenv("FERRY_PHASE_NODES", "1000000", true);  // More than any job has.
  setenv("FERRY_PHASE_EXACT", "on", false);  // It checks every element, so no rounded sum can pass for an exact one.
  apps::patient::require(ferry_init());
  const bool verified = halcyon::run(options);
  apps::patient::collective(ferry_finalize);
  return verified ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "halcyon: rank {}: {}\n", ferry_rank(), error.what());
  return 1;
}
