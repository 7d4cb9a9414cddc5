#include "halcyon/options.h"

#include "common/command_line.h"

namespace halcyon {

Options parse_options(int argc, char** argv) {
  Options options;
  CLI::App app(
      "Multiplies blocks of one distributed array into another, and checks every element of the result.\n"
      "Start it with: ferry run --nodes 4 --ranks-per-node 4 -- halcyon",
      "halcyon");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "Chooses the data, the tasks and which blocks are popular");
  app.add_option("--mib-per-rank", options.mib_per_rank, "Each rank's part of the input, and of the output")
      ->check(CLI::Range(0.0625, 1e7));
  app.add_option("--tasks", options.tasks, "Tasks in an iteration (default: 2,048 per rank, and at least 524,288)")
      ->check(CLI::Range(1LL, 1LL << 40))
      ->default_str("");
  app.add_option("--seconds", options.seconds, "End an iteration after this long, and check the tasks done by then")
      ->check(CLI::Range(0.001, 1e5))
      ->default_str("");
  app.add_option("--iterations", options.iterations, "Each has new tasks, and is checked")
      ->check(CLI::Range(1, 1'000'000));
  app.add_option("--zipf", options.zipf, "How uneven the blocks' popularity is; 0 is uniform")
      ->check(CLI::Range(0.0, 4.0));
  app.add_option("--gets-per-task", options.gets_per_task, "Input blocks, multiplied in pairs and summed")
      ->check(CLI::Range(1, 64));
  app.add_option("--compute-us", options.compute_us, "Extra busy time in each task")->check(CLI::Range(0.0, 1e8));
  // Gains nothing over the default, which starts only the gets of far blocks early: 15 costs 12 to 25% on one machine,
  // and 0 costs 28% on real links. Use it to measure those. See journal/getting-ahead.md.
  app.add_option("--prefetch", options.prefetch, "Start all gets so many tasks ahead (default: those of far blocks)")
      ->check(CLI::Range(0, kTasksPerClaim))
      ->default_str("");
  // Hides fences: 6 to 9% more operations/s on the rig. It is off because the job that Halcyon stands for fences after
  // each claim. Set it to see what a program gains from ferry_tasks_run_ahead. See journal/running-ahead.md.
  app.add_option("--run-ahead", options.run_ahead, "Do not fence after each claim, but leave up to so many open")
      ->check(CLI::Range(0, 1024));
  const std::map<std::string, Hot> ways{{"none", Hot::none}, {"phase", Hot::phase}};
  app.add_option("--hot", options.hot, "Where hot output blocks collect: at home, or on each node")
      ->transform(CLI::CheckedTransformer(ways).description("none|phase"))
      ->default_str("phase");
  // Halves the memory, and an accumulate crosses the network once and not twice; no gain in Halcyon's speed is on
  // record, though `scripts/compare` has the row `uniform` for it. It is off because a crash then ends the job. Use it
  // to compare with runtimes that keep one copy. See journal/addressing.md.
  app.add_flag("--no-mirror", options.no_mirror, "Keep one copy of everything, so that a crash ends the job");
  // Gains no speed: it sends every get to the block's home, to measure that path. It is off because the cache, with
  // huge pages, raised 4 nodes of 4 ranks from 127,000 to 206,000 operations/s under Zipf. Use it only for such
  // measurements. See journal/cache.md and journal/direct-gets.md.
  app.add_flag("--no-cache", options.no_cache, "Do not seal the input, so that nodes cannot cache it");
  // Gains no speed: it shows the rate for sums that are too wide to pack. On 64 machines that was 4,960 operations/s a
  // machine against 6,960. It is off because the check then allows for rounding. Use it to predict the rate of a
  // program whose terms use all their bits. See journal/packing.md and journal/links-at-scale.md.
  app.add_flag(
      "--full-precision", options.full_precision,
      "Make contributions fill all 53 bits, so that they cannot be packed; the check then allows for rounding");
  // Sends a quarter of the bytes for each get that misses. It is off because the input is small whole numbers, which
  // pack twice as well as real integrals. Use it to see the most that a declared precision gains. See
  // journal/precision.md.
  app.add_flag("--pack-input", options.pack_input,
               "Declare that the input is whole numbers, so that it travels packed");
  // Lets the work outlive the whole job; the time saved was not measured. It is off because it needs a shared folder,
  // and each iteration waits for the disk. Use it for runs that may be cut short. See journal/checkpoints.md.
  auto* save = app.add_option("--save", options.save, "Save the input and each iteration's end in this shared folder");
  // Skips the iterations that were saved; the time saved was not measured. It is off so that a new run never takes an
  // old checkpoint for its own. Use it after a job with --save has ended early. See
  // journal/bugs/halcyon_drops_checkpoint_first.md.
  app.add_flag("--resume", options.resume, "Go on from the checkpoint there; without this, there must be none")
      ->needs(save);
  // Shows which phase sent the bytes; there is no gain to measure. It is off because every node prints a line for each
  // phase, and every rank one. The rig and bench/scale turn it on, for their tables. See journal/where-time-goes.md.
  app.add_flag("--trace", options.trace, "Have nodes print their counters at each phase, and ranks their times");
  // Keeps a calm iteration's figures apart from those of a later one with a fault. It is off because it adds four
  // reductions to each. Use it where one job must serve for both. See journal/where-time-goes.md.
  app.add_flag("--report-each", options.report_each, "After each iteration, print the figures so far to stderr");
  apps::parse_or_exit(app, argc, argv);
  return options;
}

}  // namespace halcyon
