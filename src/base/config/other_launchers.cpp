#include "base/config/other_launchers.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <stdexcept>
#include <string>

#include "base/sys/fd.h"
#include "base/sys/process_status.h"

namespace ferry {
namespace {

struct Sign {
  const char* launcher;
  const char* copies;          // The variable that counts them.
  bool (*unless)() = nullptr;  // Whether the count is of something else than this command.
};

// One that controls jobs has a terminal, and does not let Ctrl-Z stop it.
bool is_our_interactive_shell(pid_t pid) {
  const unsigned long long ignored = std::strtoull(status_field(pid, "SigIgn").c_str(), nullptr, 16);
  return (ignored >> (SIGTSTP - 1) & 1) != 0 && getsid(pid) == getsid(0) &&
         Fd(open("/dev/tty", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

bool starts_batch_script(pid_t pid) {
  const std::string title = contents_of("/proc/" + std::to_string(pid) + "/cmdline").value_or("");
  return title.starts_with("slurmstepd: [") && title.find(".batch]") != title.npos;
}

// What is typed into the shell of `srun --pty` runs once, however many tasks that step has. So does a batch script that
// was submitted there. Every step that they start inherits their variables, so only the ancestors tell them apart.
bool has_count_of_users_shell() {
  if (std::getenv("SLURM_PTY_PORT") == nullptr) return false;
  for (pid_t pid = getppid(); pid != 0; pid = parent_of(pid))
    if (is_our_interactive_shell(pid) || starts_batch_script(pid)) return true;
  return false;
}

// The first that is present decides, because mpirun may itself use srun to reach the machines. Slurm's count is that of
// a step, so a batch script and the shell of salloc have none of their own.
constexpr Sign kSigns[] = {{"Open MPI's mpirun", "OMPI_COMM_WORLD_SIZE"},
                           {"mpirun or srun", "PMI_SIZE"},
                           {"srun", "SLURM_STEP_NUM_TASKS", has_count_of_users_shell}};

}  // namespace

bool is_under_mpirun() {
  return std::ranges::any_of(kVariablesOfMpirun, [](const char* name) { return std::getenv(name) != nullptr; });
}

bool is_one_per_machine_of_srun() {
  if (is_under_mpirun() || has_count_of_users_shell()) return false;
  const char *tasks = std::getenv("SLURM_STEP_NUM_TASKS"), *machines = std::getenv("SLURM_STEP_NUM_NODES");
  return tasks != nullptr && machines != nullptr && std::atoi(tasks) > 1 && std::atoi(tasks) == std::atoi(machines);
}

void refuse_to_be_one_of_several(const Settings& settings, std::string_view advice) {
  if (settings.separate_jobs) return;
  for (const Sign& sign : kSigns) {
    const char* copies = std::getenv(sign.copies);
    if (copies == nullptr) continue;
    if (std::atoi(copies) <= 1 || (sign.unless != nullptr && sign.unless())) return;
    throw std::invalid_argument(std::string(sign.launcher) + " started " + copies + " copies of this program (" +
                                sign.copies + "), and each would be a job of its own. " + std::string(advice) +
                                ". If separate jobs are what you want, set FERRY_SEPARATE_JOBS=on");
  }
}

}  // namespace ferry
