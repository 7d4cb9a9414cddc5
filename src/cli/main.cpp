#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <map>

#include "base/config/settings.h"
#include "base/sys/queued_stderr.h"
#include "base/sys/standard_streams.h"
#include "base/sys/thread_stacks.h"
#include "cli/commands.h"
#include "decimal/options.h"

namespace {

using namespace ferry::cli;

constexpr int kUsageStatus = 2;

struct Command {
  const char *name, *summary;
  std::function<Action(CLI::App&)> define;
};

std::vector<Command> commands(std::span<char*> words) {
  return {
      {"run", "Start a job, or this machine's part of one", [words](CLI::App& app) { return define_run(app, words); }},
      {"status", "Say how a running job stands, and who is waiting for whom", define_status},
      {"top", "Watch a running job's rates, latencies and hottest blocks", define_top},
      {"metrics", "Print or serve the counters of running jobs, for Prometheus", define_metrics},
      {"profile", "Say where the time of a profiled job went, and write its timeline", define_profile},
      {"drain", "Move a node's shards and mirrors to the others while the job runs", define_drain},
      {"info", "List every setting, with its value and its meaning", define_info},
      {"bench", "Measure ferry on this machine", define_bench},
  };
}

// The logger keeps the stream that `stderr` is now, and cannot tell whether a terminal is behind a queue.
void log_to_stderr() {
  static const auto colours =
      spdlog::sinks::stderr_color_sink_mt().should_color() ? spdlog::color_mode::always : spdlog::color_mode::never;
  spdlog::drop("ferry");
  spdlog::set_default_logger(spdlog::stderr_color_mt("ferry", colours));
  spdlog::set_pattern("%^ferry:%$ %v");
}

// Nothing depends on a launcher whose job has ended. So it waits for its reader as any program does, until a signal.
void await_last_messages() {
  if (ferry::await_queued_stderr(std::chrono::seconds(1))) return;
  sigset_t endings;
  sigemptyset(&endings);
  for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM}) sigaddset(&endings, number);
  pthread_sigmask(SIG_UNBLOCK, &endings, nullptr);
  ferry::await_queued_stderr(ferry::Duration::max());
}

int run_command(int argc, char** argv) {
  CLI::App app("One-sided remote memory that survives node failures.", "ferry");
  app.set_version_flag("--version", "ferry " VERSION);
  app.require_subcommand(1);
  std::map<std::string, Action> actions;
  for (const auto& command : commands({argv, argv + argc}))
    actions[command.name] = command.define(*app.add_subcommand(command.name, command.summary));
  decimal::require_decimals(app);

  try {
    app.parse(argc, argv);
    if (app.got_subcommand("run")) {
      ferry::queue_stderr();
      log_to_stderr();
    }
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

}  // namespace

int main(int argc, char** argv) {
  ferry::fill_closed_standard_streams();
  ferry::fix_size_of_thread_stacks();
  log_to_stderr();
  const int status = run_command(argc, argv);
  await_last_messages();
  return status;
}
