#include "cli/bench_jobs.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>

#include "base/sys/files.h"
#include "base/sys/programs.h"
#include "launcher/process.h"

namespace ferry::cli {

std::vector<std::string> launcher_of(int nodes, int ranks_per_node) {
  return {std::filesystem::read_symlink("/proc/self/exe"), "run", fmt::format("--nodes={}", nodes),
          fmt::format("--ranks-per-node={}", ranks_per_node), "--"};
}

Output output_of(const std::vector<std::string>& command, Errors errors) {
  const auto new_file = [] { return Fd(or_throw(memfd_create("output", MFD_CLOEXEC), "memfd_create")); };
  const auto read = [](const Fd& file) {
    return contents_of(fmt::format("/proc/self/fd/{}", file.get())).value_or("");
  };
  const Fd text = new_file(), kept = new_file();
  Command started{.path = find_program(command.front()),
                  .arguments = command,
                  .descriptors = {{text.get(), STDOUT_FILENO}},
                  .group = getpgrp()};
  if (errors == Errors::kept) started.descriptors.emplace_back(kept.get(), STDERR_FILENO);
  int status = -1;
  waitpid(spawn(started), &status, 0);
  return {status, read(text), read(kept)};
}

std::string with_three_digits(double value) {
  return fmt::format("{:.{}f}", value, value >= 100 ? 0 : value >= 10 ? 1 : value >= 1 ? 2 : 3);
}

}  // namespace ferry::cli
