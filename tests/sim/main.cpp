// ferry-sim: runs the protocol core through random faults. See README.md.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <span>

#include "base/time/clock.h"
#include "sim/campaign.h"

namespace {

using namespace ferry;
using namespace ferry::sim;

constexpr unsigned kMostJobs = 256;
constexpr unsigned kSecondsPerSeed = 120;  // Ends a loop that never returns to the simulator.

// Workers are processes, so that one that breaks an invariant takes only its own seed with it.
struct Board {
  std::atomic<std::uint64_t> next_seed, failures;
  struct Worker {
    pid_t pid;
    std::uint64_t seed;
    Coverage coverage;
  } workers[kMostJobs];
};

struct Campaign {
  std::uint64_t last, most_failures;
  bool datagrams, pools, mixed, machines, zones, returns, frozen;
  Board& board;

  void report(std::uint64_t seed, const std::string& violation) const {
    fmt::print("seed {}: {}\n", seed, violation);
    std::fflush(stdout);
    ++board.failures;
  }

  void start(Board::Worker& worker) const {
    if (const pid_t pid = fork(); pid != 0) return void(worker.pid = pid);
    while (board.failures < most_failures && (worker.seed = board.next_seed++) <= last) {
      alarm(kSecondsPerSeed);
      const std::string violation = returns    ? run_returns_seed(worker.seed, datagrams, false, worker.coverage)
                                    : frozen   ? run_frozen_seed(worker.seed, datagrams, false, worker.coverage)
                                    : zones    ? run_zones_seed(worker.seed, datagrams, false, worker.coverage)
                                    : machines ? run_machines_seed(worker.seed, datagrams, false, worker.coverage)
                                    : mixed    ? run_mixed_seed(worker.seed, datagrams, false, worker.coverage)
                                               : run_seed(worker.seed, datagrams, pools, false, worker.coverage);
      if (!violation.empty()) report(worker.seed, violation);
    }
    std::exit(0);
  }

  void run(unsigned jobs) const {
    const std::span workers(board.workers, jobs);
    for (Board::Worker& worker : workers) start(worker);
    int status;
    for (pid_t pid; (pid = wait(&status)) > 0;) {
      if (status == 0) continue;
      Board::Worker& worker = *std::ranges::find(workers, pid, &Board::Worker::pid);
      report(worker.seed, fmt::format("the simulator ended with wait status {}", status));
      if (worker.seed < last) start(worker);
    }
  }
};

void print_totals(const Board& board, Duration elapsed) {
  const auto total = [&](std::uint64_t Coverage::*field) {
    std::uint64_t sum = 0;
    for (const Board::Worker& worker : board.workers) sum += worker.coverage.*field;
    return sum;
  };
  fmt::print("{} seeds in {:.1f} s, {} failed; {} steps\n", total(&Coverage::runs), double(elapsed / 1.0s),
             board.failures.load(), total(&Coverage::steps));
  fmt::print("{} writes ({} direct, {} merged), {} reads ({} direct, {} cached), {} collective calls\n",
             total(&Coverage::writes), total(&Coverage::direct_writes), total(&Coverage::merges),
             total(&Coverage::reads), total(&Coverage::direct_reads), total(&Coverage::cache_hits),
             total(&Coverage::collectives));
  fmt::print("{} retries, {} failovers, {} failures of ranks or nodes, {} shards lost with every copy\n",
             total(&Coverage::retries), total(&Coverage::failovers), total(&Coverage::failures),
             total(&Coverage::lost_shards));
  std::uint64_t longest_turn = 0;
  for (const Board::Worker& worker : board.workers) longest_turn = std::max(longest_turn, worker.coverage.longest_turn);
  fmt::print("the longest turn of a lane took {} units of work\n", longest_turn);
  if (total(&Coverage::evictions) != 0) fmt::print("{} slow holders were evicted\n", total(&Coverage::evictions));
  if (total(&Coverage::newcomers) != 0)
    fmt::print("{} newcomers, {} jobs outlived all their first nodes\n", total(&Coverage::newcomers),
               total(&Coverage::outlived));
  if (total(&Coverage::mixed) != 0)
    fmt::print("{} mixed operations ({} in repairs, {} in moves) met in {} words, {} of them undecided\n",
               total(&Coverage::mixed), total(&Coverage::mixed_in_repairs), total(&Coverage::mixed_in_moves),
               total(&Coverage::words_judged), total(&Coverage::words_undecided));
  if (total(&Coverage::any_lane_reads) != 0)
    fmt::print("{} gets were answered by another lane than their shard's\n", total(&Coverage::any_lane_reads));
  if (total(&Coverage::pools_checked) == 0) return;
  fmt::print("{} checks of a pool's sums, {} tasks run again, {} given back\n", total(&Coverage::pools_checked),
             total(&Coverage::tasks_repeated), total(&Coverage::tasks_given_back));
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app("Runs ferry's protocol core through random faults, and checks every promise.");
  std::uint64_t seed = 0, most_failures = 1, first = 0, last = 0;
  std::string seeds = "1..1000";
  unsigned jobs = 1;
  bool datagrams = true, pools = false, mixed = false, machines = false, zones = false, returns = false, frozen = false;
  const auto* replay = app.add_option("--seed", seed, "Replay one seed, with a trace");
  app.add_option("--seeds", seeds, "Run the seeds FIRST..LAST")->capture_default_str();
  app.add_option("-j,--jobs", jobs, "Processes to run them in")->check(CLI::Range(1u, kMostJobs));
  app.add_option("--failures", most_failures, "Stop after this many failing seeds")->capture_default_str();
  // Each of these flags reaches code that the plain mode does not; what each adds was not measured, except that 63
  // of 600 seeds of --machines showed the bug in journal/bugs/cut_machine_loses_data.md. They are off because a flag
  // changes what a seed means. Run each after a change to the protocol. See journal/simulator.md, and
  // journal/task-pools.md, journal/mixed-loads.md and journal/coming-back.md for their modes.
  app.add_flag("!--no-datagrams", datagrams, "Let no datagram pass, as within one machine");
  app.add_flag("--pools", pools, "Have the ranks run pools of tasks");
  app.add_flag("--mixed", mixed,
               "Mix all verbs, types and shapes on the same words, in long repairs and on full nodes");
  app.add_flag("--machines", machines, "Strike a whole machine of several nodes, or the whole network");
  app.add_flag("--zones", zones, "Strike a whole zone, after a machine has been replaced or drained");
  app.add_flag("--returns", returns, "Start new processes for vacant ranks, and some jobs without all nodes");
  app.add_flag("--frozen", frozen, "Freeze some machines together with their clocks, while the others write");
  CLI11_PARSE(app, argc, argv);

  if (*replay) {
    Coverage coverage{};
    if (frozen) return run_frozen_seed(seed, datagrams, true, coverage).empty() ? 0 : 1;
    if (zones) return run_zones_seed(seed, datagrams, true, coverage).empty() ? 0 : 1;
    if (returns) return run_returns_seed(seed, datagrams, true, coverage).empty() ? 0 : 1;
    if (machines) return run_machines_seed(seed, datagrams, true, coverage).empty() ? 0 : 1;
    if (mixed) return run_mixed_seed(seed, datagrams, true, coverage).empty() ? 0 : 1;
    return run_seed(seed, datagrams, pools, true, coverage).empty() ? 0 : 1;
  }
  if (std::sscanf(seeds.c_str(), "%lu..%lu", &first, &last) != 2 || first > last)
    return app.exit(CLI::ValidationError("--seeds", "expected FIRST..LAST"));

  void* shared = mmap(nullptr, sizeof(Board), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  Board& board = *new (shared) Board{first};
  const Instant start = Clock::now();
  Campaign{last, most_failures, datagrams, pools, mixed, machines, zones, returns, frozen, board}.run(jobs);
  print_totals(board, Clock::now() - start);
  return board.failures == 0 ? 0 : 1;
}
