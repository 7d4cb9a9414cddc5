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

// A variable by which a launcher gives away that it has started several copies.
struct Sign {
  // Only a count of all copies can show that there is just one. Where there is none, the first copy may be unable to
  // tell, and runs; the others then fail the launch.
  enum Kind { counts_all, counts_some, numbers };

  const char* launcher;
  const char* variable;
  Kind kind;
  unsigned alone = 1;          // Its greatest value in a single task, and in a batch script.
  bool (*unless)() = nullptr;  // Whether it speaks of something else than this command.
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

// A launcher comes before those that it may use to reach the machines, whose variables its tasks inherit. Slurm's count
// is that of a step, so a batch script and the shell of salloc have none of their own. Nor has Flux's batch script.
constexpr Sign kSigns[] = {
    {"Open MPI's mpirun", "OMPI_COMM_WORLD_SIZE", Sign::counts_all},
    {"mpirun or srun", "PMI_SIZE", Sign::counts_all},  // MPICH's and Intel's, among others.
    {"MVAPICH's mpirun_rsh", "MV2_COMM_WORLD_SIZE", Sign::counts_all},
    {"MVAPICH's mpirun_rsh", "MVP_COMM_WORLD_SIZE", Sign::counts_all},
    {"mpiexec", kVariableOfMpich, Sign::counts_some},  // These two are all that -pmi-port leaves.
    {"mpiexec", "PMI_ID", Sign::numbers, 0},
    {"jsrun", "JSM_NAMESPACE_SIZE", Sign::counts_all},
    {"a launcher with PMIx", "PMIX_RANK", Sign::numbers, 0},
    {"Flux", "FLUX_JOB_SIZE", Sign::counts_all},
    {"mpiexec or aprun of PALS", "PALS_LOCAL_SIZE", Sign::counts_some},
    {"mpiexec or aprun of PALS", "PALS_RANKID", Sign::numbers, 0},
    {"aprun", "ALPS_APP_PE", Sign::numbers, 0},
    {"srun", "SLURM_STEP_NUM_TASKS", Sign::counts_all, 1, has_count_of_users_shell},
    {"blaunch", "LSF_PM_TASKID", Sign::numbers, 1},
    {"pbsdsh", "PBS_VNODENUM", Sign::numbers, 0},
    {"pbsdsh", "PBS_NODENUM", Sign::numbers, 0},
    {"pbsdsh", "PBS_TASKNUM", Sign::numbers, 2},  // The batch script is task 1.
};

}  // namespace

bool is_under_mpirun() {
  return std::ranges::any_of(kVariablesOfMpirun, [](const char* name) { return std::getenv(name) != nullptr; });
}

bool is_under_other_launcher_than_srun() {
  const char *rank = std::getenv("PMIX_RANK"), *task = std::getenv("SLURM_PROCID");  // srun may speak PMIx too.
  return is_under_mpirun() || std::getenv("FLUX_JOB_SIZE") != nullptr ||
         (rank != nullptr && task != nullptr && std::string_view(rank) != task);
}

bool is_one_per_machine_of_srun() {
  if (is_under_other_launcher_than_srun() || has_count_of_users_shell()) return false;
  const char *tasks = std::getenv("SLURM_STEP_NUM_TASKS"), *machines = std::getenv("SLURM_STEP_NUM_NODES");
  return tasks != nullptr && machines != nullptr && std::atoi(tasks) > 1 && std::atoi(tasks) == std::atoi(machines);
}

void refuse_to_be_one_of_several(const Settings& settings, std::string_view advice) {
  if (settings.separate_jobs) return;
  for (const Sign& sign : kSigns) {
    const char* value = std::getenv(sign.variable);
    if (value == nullptr) continue;
    // PBS writes hexadecimal digits. To read the others so changes no comparison with so small a number.
    if (std::strtoll(value, nullptr, 16) > sign.alone && (sign.unless == nullptr || !sign.unless()))
      throw std::invalid_argument(std::string(sign.launcher) + " started " +
                                  (sign.kind == Sign::counts_all ? value : "several") + " copies of this program (" +
                                  sign.variable + '=' + value + "), and each would be a job of its own. " +
                                  std::string(advice) +
                                  ". If separate jobs are what you want, set FERRY_SEPARATE_JOBS=on");
    if (sign.kind == Sign::counts_all) return;
  }
}

}  // namespace ferry
