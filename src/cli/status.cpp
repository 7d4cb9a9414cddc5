#include "inspect/status.h"

#include <fmt/format.h>

#include "base/config/settings.h"
#include "cli/commands.h"
#include "cli/observer.h"

namespace ferry::cli {
namespace {

struct Options {
  Observer observer;
  bool json = false;
  std::string least_wait = "100ms";
};

int print_status(Options& options) {
  const double least_wait = parse_duration(options.least_wait) / 1.0s;
  const inspect::Snapshot job = options.observer.look().value();
  fmt::print("{}", options.json ? status_json(job, least_wait).dump(2) + '\n' : status_text(job, least_wait));
  return 0;
}

}  // namespace

Action define_status(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  // For scripts; off because people read text. There is no gain to measure. journal/counters.md has what is shown.
  command.add_flag("--json", options->json, "Answer in JSON");
  command.add_option("--waits-over", options->least_wait, "Leave out shorter waits (default: 100ms)")
      ->type_name("TIME");
  options->observer.define(command);
  return [options] { return print_status(*options); };
}

}  // namespace ferry::cli
