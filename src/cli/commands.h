// The subcommands of `ferry`, one to a file.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <span>

namespace ferry::cli {

// Declares the subcommand's options, and returns what runs it once they are parsed. That returns the exit status, or
// throws std::invalid_argument for a mistake of the user's, or any other std::exception.
using Action = std::function<int()>;
Action define_run(CLI::App& command, std::span<char*> words);  // Those of the whole command line.
Action define_status(CLI::App& command);
Action define_top(CLI::App& command);
Action define_metrics(CLI::App& command);
Action define_profile(CLI::App& command);
Action define_drain(CLI::App& command);
Action define_info(CLI::App& command);
Action define_bench(CLI::App& command);

}  // namespace ferry::cli
