// The check's client: runs a mixed load through ferry's public interface, and records it. It judges no promise itself.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <fstream>

#include "chatter.h"
#include "rereads.h"
#include "rounds.h"

namespace check {
namespace {

using namespace std::chrono_literals;

// Notes the times when this process did not run, for which no call's duration is held against ferry.
void watch_for_stalls(std::stop_token stop) {
  for (std::int64_t last = now_ns(); !stop.stop_requested();) {
    std::this_thread::sleep_for(20ms);
    const std::int64_t now = now_ns();
    if (now - last > std::chrono::nanoseconds(150ms).count()) note("stall", {{"from", last}});
    last = now;
  }
}

// Tells whoever injects the faults how far this rank is, and whether repairs are still going on.
void publish_progress(const std::filesystem::path& file, std::int64_t round) {
  ferry_counters counters{.size = sizeof counters};
  ferry_node_counters(&counters);
  const std::string draft = file.string() + ".new";
  std::ofstream(draft) << Json{{"round", round},
                               {"shards_at_risk", counters.shards_at_risk},
                               {"failovers", counters.failovers},
                               {"retries", counters.retries},
                               {"merges", counters.merges},
                               {"cache_hits", counters.cache_hits}};
  std::filesystem::rename(draft, file);
}

void run(const Options& options) {
  const std::string name = "rank-" + std::to_string(ferry_rank());
  std::filesystem::create_directories(options.records);
  open_record(options.records / (name + ".jsonl"), options.monotonic ? CLOCK_MONOTONIC : CLOCK_REALTIME);
  std::vector<int> nodes;
  for (int rank = 0; rank < ferry_size(); ++rank) nodes.push_back(ferry_node_of(rank));
  note("start", {{"rank", ferry_rank()}, {"nodes", nodes}, {"seed", options.seed}, {"pid", getpid()}});
  const std::jthread watcher(watch_for_stalls);

  schedule_chatter(options.seed);
  Memory memory(options.bulk_mib << 20, options.blocks);
  Rounds rounds(memory, options);
  rounds.allocate();
  std::vector<std::jthread> load = start_load(memory, options);
  if (options.guesses) load.push_back(start_rereading(memory, options));
  const double deadline = now_ns() + options.seconds * 1e9;
  for (std::int64_t round = 1; rounds.run_one(now_ns() > deadline || exists(options.records / "stop")); ++round)
    publish_progress(options.records / (name + ".progress"), round);
  for (std::jthread& thread : load) thread.request_stop();
  load.clear();
  rounds.finish();
}

}  // namespace
}  // namespace check

int main(int argc, char** argv) {
  check::Options options;
  CLI::App app("Runs a mixed load under `ferry run --survive`, and records it for `scripts/check judge`.");
  app.option_defaults()->always_capture_default();
  app.add_option("records", options.records, "Directory for the records; a file named stop in it ends the run")
      ->required();
  app.add_option("--seed", options.seed);
  app.add_option("--seconds", options.seconds, "When to stop");
  app.add_option("--pace-us", options.pace_us, "Mean pause of the busiest threads between steps");
  app.add_option("--keep-ms", options.keep_ms, "How long one mutex is kept; make it 5 s more than FERRY_TIMEOUT");
  app.add_option("--expose-bytes", options.expose_bytes, "Add idle memory, until each rank exposes this much");
  app.add_option("--bulk-mib", options.bulk_mib, "Add this much data to each rank, so that repairs last");
  app.add_option("--saves", options.saves, "Save and restore too, in this folder, which all machines must reach");
  // These four flags add or leave out a kind of request, to reach bugs that the usual load misses; what each adds was
  // not measured. They are off so that each job can choose its own mix, as `scripts/check` does. By hand, use them
  // after a change to accesses or pools, or to have no loss excused. journal/independent-check.md has the check, but
  // nothing on these flags.
  app.add_flag("--long-accesses", options.long_accesses, "Keep an access open for seconds, amid large strided writes");
  app.add_flag("--nested-accesses", options.nested_accesses, "Open accesses on the same bytes, and work under them");
  app.add_flag("!--no-unmirrored", options.unmirrored, "Use mirrored memory only");
  app.add_flag("--unmirrored-input", options.unmirrored_input, "Tasks read unmirrored memory, and so can time out");
  // These two are off so that the fixed jobs of `scripts/check` keep their load. The second also rests the load in most
  // pools, which hides what it would have shown meanwhile. journal/independent-check.md has what they catch.
  app.add_flag("--blocks", options.blocks, "Add to shared sums in blocks that own their bytes, as Python's do");
  app.add_flag("--watched-pools", options.watched_pools, "Have a pool in every round, and watch them all")
      ->excludes("--long-accesses");
  // It is off so that the fixed jobs keep their load, and since guesses keep gets from landing in place. Use it after a
  // change to the path of gets. journal/guesses.md has what it catches.
  app.add_flag("--guesses", options.guesses, "Let large gets carry guesses, as libarmci's do, and repeat some");
  // Orders calls without an allowance for skew; there is no gain to measure. It is off because real machines share no
  // such clock. Use it when all ranks are on one. journal/independent-check.md has the skew of real machines.
  app.add_flag("--monotonic", options.monotonic, "Record this machine's monotonic clock, not the time of day");
  CLI11_PARSE(app, argc, argv);

  if (ferry_init() != FERRY_OK) {
    std::fprintf(stderr, "%s\n", ferry_last_error());
    return 1;
  }
  check::run(options);
  check::note("end", {{"how", "finished"}});
}
