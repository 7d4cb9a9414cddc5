#pragma once

#include <ferry.h>

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "decimal/options.h"

namespace apps {

// Parses a rank's arguments. On a mistake or --help the job ends, and only rank 0 prints.
inline void parse_or_exit(CLI::App& app, int argc, char** argv) try {
  decimal::require_decimals(app);
  app.parse(argc, argv);
} catch (const CLI::ParseError& error) {
  const bool joined = ferry_init() == FERRY_OK;
  if (!joined || ferry_rank() == 0) app.exit(error);
  std::cout.flush();
  if (joined) ferry_finalize();
  std::exit(error.get_exit_code() == 0 ? 0 : 2);
}

}  // namespace apps
