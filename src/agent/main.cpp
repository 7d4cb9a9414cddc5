// ferry-agent: one process for each node. config.h says how it is started.
#include <alloca.h>
#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <new>

#include "agent/agent.h"
#include "agent/sealed_secret.h"
#include "agent/slack.h"
#include "base/sys/queued_stderr.h"
#include "base/sys/thread_stacks.h"
#include "base/sys/time_slice.h"
#include "memory/pages/pages.h"
#include "memory/pages/process_limits.h"

namespace ferry {
namespace {

std::string speaker = "ferry-agent";  // What its messages begin with.

// An agent ends with its job. A batch system's warning, a closed terminal, or a limit on time or on the size of a log
// file is for the ranks to act on, and they may need their memory to do so.
void ignore_warnings() {
  for (const int number : {SIGHUP, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGVTALRM, SIGPROF, SIGIO, SIGSTKFLT, SIGPWR,
                           SIGXCPU, SIGXFSZ, SIGPIPE})
    std::signal(number, SIG_IGN);
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) std::signal(number, SIG_IGN);
}

// The first thread's stack takes its addresses as it grows, and if there are none by then, the process dies.
[[gnu::noinline]] void grow_stack() {
  rlimit stack{};
  getrlimit(RLIMIT_STACK, &stack);
  const std::size_t bytes = std::min<rlim_t>(512 * KiB, stack.rlim_cur / 2);
  *static_cast<volatile char*>(alloca(bytes)) = 0;
}

void prepare_process() {
  std::set_new_handler(Slack::on_failed_allocation);
  make_last_victim();
  fix_size_of_thread_stacks();
  if (limit_on(kAddressSpace) != kNoLimit) grow_stack();
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  // Payloads come and go all the time. Handing their pages back to the kernel would only fault them in again.
  mallopt(M_MMAP_THRESHOLD, 4 * MiB);
  mallopt(M_TRIM_THRESHOLD, 64 * MiB);
  mallopt(M_TOP_PAD, 1 * MiB);
  // Each thread's own arena would take 64 MiB of address space, used or not, and keep what other threads need.
  if (working_memory() != kNoLimit) mallopt(M_ARENA_MAX, 1);
}

int run() {
  // It closes after our last message is out, or a rank might end its job before anybody has read why.
  static Lifeline lifeline{Fd(kLifelineFd)};
  std::optional<AgentConfig> config = await_config(lifeline);
  if (!config) return 1;
  const Settings settings = Settings::from_environment();
  speaker = fmt::format("ferry: node {}", config->node);
  std::optional<Standby> standby;
  if (config->has_standby && standby.emplace(*config).is_this_process()) {
    prepare_process();
    standby->stand_by(*config, prepare_secret(*config, settings));
    return 0;
  }
  queue_stderr();
  spdlog::set_default_logger(spdlog::stderr_logger_mt("agent"));
  spdlog::set_pattern(speaker + ": %v");
  spdlog::set_level(spdlog::level::from_str(settings.log));
  prepare_process();

  const int status =
      run_agent(std::move(*config), settings, lifeline, Fd(kRankListenerFd), standby ? &*standby : nullptr);
  if (standby && status != kExpelledStatus) standby->dismiss();
  return status;
}

}  // namespace
}  // namespace ferry

int main() try {
  ferry::ignore_warnings();
  ferry::ask_for_short_slices();  // Every thread inherits them.
  return ferry::run();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}: {}{}\n", ferry::speaker, error.what(), ferry::limits_in_force());
  return 1;
}
