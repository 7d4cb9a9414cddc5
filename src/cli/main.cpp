#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/config/settings.h"
#include "base/sys/standard_streams.h"
#include "base/sys/thread_stacks.h"
#include "cli/commands.h"

namespace {

using namespace ferry::cli;

constexpr int kUsageStatus = 2;

const struct {
  const char *name, *summary;
  Action (*define)(CLI::App&);
} kCommands[] = {
    {"run", "Start a job, or this machine's part of one", define_run},
    {"status", "Say how a running job stands, and who is waiting for whom", define_status},
    {"top", "Watch a running job's rates, latencies and hottest blocks", define_top},
    {"metrics", "Print or serve the counters of running jobs, for Prometheus", define_metrics},
    {"drain", "Move a node's shards and mirrors to the others while the job runs", define_drain},
    {"info", "List every setting, with its value and its meaning", define_info},
    {"bench", "Measure ferry on this machine", define_bench},
};

}  // namespace

int main(int argc, char** argv) {
  ferry::fill_closed_standard_streams();
  ferry::fix_size_of_thread_stacks();
  spdlog::set_default_logger(spdlog::stderr_color_mt("ferry"));
  spdlog::set_pattern("%^ferry:%$ %v");

  CLI::App app("One-sided remote memory that survives node failures.", "ferry");
  app.set_version_flag("--version", "ferry " VERSION);
  app.require_subcommand(1);
  std::map<std::string, Action> actions;
  for (const auto& command : kCommands)
    actions[command.name] = command.define(*app.add_subcommand(command.name, command.summary));

  try {
    app.parse(argc, argv);
    spdlog::set_level(spdlog::level::from_str(ferry::Settings::from_environment().log));
    const int status = actions.at(app.get_subcommands().front()->get_name())();
    if (std::fflush(stdout) != 0 || std::ferror(stdout)) throw std::runtime_error("cannot write to standard output");
    return status;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageStatus;
  } catch (const std::invalid_argument& error) {
    spdlog::error("{}", error.what());
    return kUsageStatus;
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
    return 1;
  }
}
