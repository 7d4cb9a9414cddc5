// ferry-agent: one process for each node. config.h says how it is started.
#include <malloc.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdio>
#include <new>

#include "agent/agent.h"
#include "base/sys/time_slice.h"
#include "memory/pages/process_limits.h"

namespace ferry {
namespace {

// The agent cannot go on without memory. It allocates nothing to say so, and leaves no core file as an exception would.
void leave_for_want_of_memory() {
  const bool limited = limit_on(kAddressSpace) != kNoLimit;
  std::fputs(limited ? "ferry-agent: out of memory; raise ulimit -v\n" : "ferry-agent: out of memory\n", stderr);
  std::_Exit(1);
}

void prepare_process() {
  std::set_new_handler(leave_for_want_of_memory);
  std::signal(SIGPIPE, SIG_IGN);
  ask_for_short_slices();
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  // Payloads come and go all the time. Handing their pages back to the kernel would only fault them in again.
  mallopt(M_MMAP_THRESHOLD, 4 * MiB);
  mallopt(M_TRIM_THRESHOLD, 64 * MiB);
  mallopt(M_TOP_PAD, 1 * MiB);
  // Each thread's own arena would take 64 MiB of address space, used or not.
  if (limit_on(kAddressSpace) != kNoLimit) mallopt(M_ARENA_MAX, 1);
}

int run() {
  Lifeline lifeline{Fd(kLifelineFd)};
  const auto first_line = lifeline.read(true);
  if (!first_line) throw std::runtime_error("this program is started by `ferry run` and by libferry, not by hand");
  auto config = first_line->get<AgentConfig>();
  const Settings settings = Settings::from_environment();
  spdlog::set_pattern(fmt::format("ferry: node {}: %v", config.node));
  spdlog::set_level(spdlog::level::from_str(settings.log));
  prepare_process();

  return run_agent(std::move(config), settings, lifeline, Fd(kRankListenerFd));
}

}  // namespace
}  // namespace ferry

int main() try {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("agent"));
  spdlog::set_pattern("ferry-agent: %v");
  return ferry::run();
} catch (const std::exception& error) {
  spdlog::error("{}{}", error.what(), ferry::limits_in_force());
  return 1;
}
