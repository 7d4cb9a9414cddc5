// What the parts of `ferry bench` share: running a job to its end, and showing its figures.
#pragma once

#include <string>
#include <vector>

namespace ferry::cli {

// The words that start a job on this machine, up to its program.
std::vector<std::string> launcher_of(int nodes, int ranks_per_node);

enum class Errors { shown, kept };

struct Output {
  int status = -1;  // As waitpid gives it.
  std::string text, errors;
};

Output output_of(const std::vector<std::string>& command, Errors errors);

std::string with_three_digits(double value);  // Or more, before the point.

}  // namespace ferry::cli
