#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace halcyon {

inline constexpr int kTasksPerClaim = 16;

enum class Hot { none, phase };  // What is done about hot output blocks, besides merging on each node.

struct Options {
  std::uint64_t seed = 1;
  double mib_per_rank = 64;
  std::uint64_t tasks = 0;  // In each iteration; 0 chooses from the number of ranks.
  double seconds = 0;       // If not 0, ranks stop claiming tasks after this long.
  int iterations = 1;
  double zipf = 0.99;
  int gets_per_task = 2;
  double compute_us = 0;
  std::optional<int> prefetch;  // Without it, gets are started early where ferry says that it pays.
  int run_ahead = 0;
  Hot hot = Hot::phase;
  bool no_mirror = false;
  bool no_cache = false;
  bool pack_input = false;
  bool full_precision = false;  // Contributions fill all 53 bits, so sums round and nothing can be packed.
  std::string save;             // A folder, or empty.
  bool resume = false;
  bool trace = false;
  bool report_each = false;
};

// Ends the program on a mistake, or after --help.
Options parse_options(int argc, char** argv);

}  // namespace halcyon
