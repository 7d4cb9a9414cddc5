// Halcyon: ranks claim tasks from a shared counter; each task multiplies two blocks of one distributed array and adds
// the product into a block of another. Every element of the result is checked. The job survives lost nodes, and takes
// in the ranks of new ones.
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
#include "halcyon/check.h"
#include "halcyon/checkpoint.h"
#include "halcyon/entry_point.h"
#include "halcyon/meter.h"
#include "halcyon/options.h"
#include "halcyon/problem.h"
#include "halcyon/survivors.h"
#include "halcyon/timeline.h"
#include "halcyon/worker.h"

namespace halcyon {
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

std::int64_t ns_since(apps::Clock::time_point start) { return (apps::Clock::now() - start).count(); }

// Collective.
bool holds_anywhere(bool condition) {
  std::int64_t any = condition;
  patient::allreduce({&any, 1}, FERRY_MAX);
  return any != 0;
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

class Job {
 public:
  // A newcomer has an entry point, and skips all that came before it.
  Job(const Options& options, std::optional<EntryPoint> entry, Timeline& timeline)
      : options_(options),
        timeline_(timeline),
        entry_(std::move(entry)),
        meter_(timeline),
        checkpoint_(entry_ ? Checkpoint(options, entry_->layout().blocks, entry_->saved_holders())
                           : Checkpoint(options)),
        arrays_(entry_ ? Arrays(entry_->layout(), timeline) : Arrays(options, checkpoint_.blocks(), timeline)),
        worker_(options, arrays_, meter_, timeline),
        shape_{options.seed,          arrays_.blocks(), options.tasks,
               options.gets_per_task, options.zipf,     options.full_precision},
        standing_(entry_ ? entry_->standing()
                         : Standing{checkpoint_.iterations_done(), checkpoint_.iterations_done()}) {}

  // Returns whether every element was right.
  bool run() {
    if (!ferry_is_newcomer()) prepare_input();
    if (standing_.iteration >= options_.iterations) {
      say("the saved job has done {} iterations already", standing_.iteration);
      return true;
    }
    bool is_right = true;
    while (is_right && standing_.iteration < options_.iterations) {
      is_right = iterate();
      if (options_.report_each && is_right && standing_.iteration < options_.iterations) report_so_far();
    }
    report(is_right);
    return is_right;
  }

 private:
  void prepare_input() {
    timeline_.finish();
    say("{} ranks {} {} blocks of 64 KiB, {}", Survivors().count(), options_.resume ? "restore" : "fill",
        arrays_.blocks(), options_.no_mirror ? "unmirrored" : "mirrored");
    trace(options_, "fill");
    if (options_.resume) checkpoint_.restore_input(arrays_);
    if (!options_.resume) arrays_.fill_input(std::bind_front(&Problem::fill_input, Problem(shape_, 0)));
    if (!options_.resume && !options_.save.empty()) checkpoint_.save_input(arrays_);
    if (!options_.no_cache) arrays_.seal_input();
  }

  // The first iteration has fresh zeros, but clears them all the same, so that it is timed like any other.
  void prepare_iteration() {
    const auto start = apps::Clock::now();
    arrays_.clear_output();
    standing_.clearing += ns_since(start);
    standing_.iterating += ns_since(start);
    say("iteration {} of {}: {}{} tasks", standing_.iteration + 1, options_.iterations,
        options_.seconds > 0 ? "up to " : "", options_.tasks);
    entry_.emplace(standing_, arrays_.layout(), checkpoint_.holders());
  }

  bool iterate() {
    Problem problem(shape_, standing_.iteration);
    const bool is_late = ferry_is_newcomer();
    if (!is_late) prepare_iteration();
    if (!options_.no_mirror) entry_->admit();  // Without mirrors, no loss can be made up for.

    // The pool sees to it that each claim counts exactly once, so a failure needs no code here.
    meter_.start();
    const auto start = apps::Clock::now() - (is_late ? entry_->age() : apps::Duration{});
    const ferry_tasks pool = arrays_.begin_pool((options_.tasks + kTasksPerClaim - 1) / kTasksPerClaim);
    timeline_.lap(Use::collective);
    trace(options_, "work");
    const auto deadline = options_.seconds > 0
                              ? (is_late ? start : apps::Clock::now()) + apps::from_seconds(options_.seconds)
                              : apps::Clock::time_point::max();
    worker_.run(problem, pool, deadline);
    timeline_.follow_with(Phase::drain);
    timeline_.finish();
    const bool is_time_up = apps::Clock::now() >= deadline;
    const ferry_tasks_report report = end_pool(pool);
    meter_.stop();
    standing_.working += ns_since(start);
    standing_.iterating += ns_since(start);

    // Every task must be in the sums, unless one of our clocks stopped the pool. Then the library says how many are,
    // and the elements show whether that is true.
    trace(options_, "check");
    const std::int64_t done = options_.seconds > 0 && holds_anywhere(is_time_up)
                                  ? std::min<std::int64_t>(report.claimed * kTasksPerClaim, options_.tasks)
                                  : options_.tasks;
    problem.stop_after(done);
    standing_.tasks_done += done;
    ++standing_.iteration;
    if (count_wrong(arrays_, problem, timeline_) != 0) return false;
    if (!options_.save.empty()) checkpoint_.save_progress(standing_.iteration);
    return true;
  }

  ferry_tasks_report end_pool(ferry_tasks pool) {
    const ferry_tasks_report report = patient::progress(pool);
    trace(options_, "fold");
    timeline_.begin(Phase::fold);
    const auto start = apps::Clock::now();
    const bool whole = patient::collective([&] { return ferry_tasks_end(pool); });
    timeline_.lap(Use::collective);
    timeline_.finish();
    standing_.folding += ns_since(start);
    standing_.redone += report.repeated * kTasksPerClaim;
    if (!whole) {
      say("ranks have failed; the {} survivors ran {} claims again", Survivors().count(), report.repeated);
      meter_.record_expulsion_wait(std::chrono::nanoseconds(report.waited_ns));
    }
    return report;
  }

  // Collective. Tasks that had to be redone take time, and are counted once.
  std::string figures(bool is_right) const {
    const int iterations = standing_.iteration - standing_.first_iteration;
    const double operations = static_cast<double>(standing_.tasks_done) * (options_.gets_per_task + 1);
    return fmt::format("{} iteration_seconds={:.3f} clear_ms={:.0f} fold_ms={:.0f} redone={} verified={}",
                       meter_.summarise(operations, standing_.working), standing_.iterating / 1e9 / iterations,
                       standing_.clearing / 1e6 / iterations, standing_.folding / 1e6, standing_.redone,
                       is_right ? "yes" : "no");
  }

  void report_so_far() const {
    if (options_.trace) fmt::print(stderr, "halcyon: so far: rank={} {}\n", ferry_rank(), timeline_.describe());
    say("so far: {}", figures(true));
  }

  void report(bool is_right) {
    trace(options_, "end");
    if (options_.trace) fmt::print(stderr, "halcyon: rank={} {}\n", ferry_rank(), timeline_.describe());
    meter_.stop_watching();
    print_once(arrays_, figures(is_right));
  }

  const Options& options_;
  Timeline& timeline_;
  std::optional<EntryPoint> entry_;
  Meter meter_;
  Checkpoint checkpoint_;
  Arrays arrays_;
  Worker worker_;
  const Problem::Shape shape_;
  Standing standing_;
};

bool run(Options options, Timeline& timeline) {
  timeline.finish();
  timeline.begin(Phase::allocate);
  if (options.tasks == 0)
    options.tasks = 2048 * std::max(ferry_size(), 256) * std::ceil(std::max(options.seconds, 1.0));
  patient::accepts_inexact_sums = options.full_precision;
  trace(options, "allocate");
  return Job(options, EntryPoint::catch_up(), timeline).run();
}

}  // namespace
}  // namespace halcyon

int main(int argc, char** argv) try {
  halcyon::Timeline timeline;
  timeline.begin(halcyon::Phase::start);
  const halcyon::Options options = halcyon::parse_options(argc, argv);
  if (options.hot == halcyon::Hot::none) setenv("FERRY_PHASE_NODES", "1000000", true);  // More than any job has.
  setenv("FERRY_PHASE_EXACT", "on", false);  // It checks every element, so no rounded sum can pass for an exact one.
  apps::patient::require(ferry_init());
  const bool verified = halcyon::run(options, timeline);
  apps::patient::collective(ferry_finalize);
  return verified ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "halcyon: rank {}: {}\n", ferry_rank(), error.what());
  return 1;
}
