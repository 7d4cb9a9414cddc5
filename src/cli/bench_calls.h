// `ferry bench calls`: the time of every public call, beside that of what a user would compare it with.
#pragma once

#include <cstdint>
#include <string>

namespace ferry::cli {

struct CallsOptions {
  int nodes = 4, ranks_per_node = 4;
  double seconds = 0;  // For each row.
  std::string only;    // A regular expression.
  std::uint64_t seed = 1;
  int large_kib = 1024;
  std::string python = "python3";
  bool list = false, json = false;
};

int bench_calls(const CallsOptions& options);  // Returns the exit status.

}  // namespace ferry::cli
