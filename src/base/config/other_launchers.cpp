#include "base/config/other_launchers.h"

#include <algorithm>
#include <cstdlib>
#include <stdexcept>
#include <string>

namespace ferry {
namespace {

struct Sign {
  const char* launcher;
  const char* copies;            // The variable that counts them.
  const char* unless = nullptr;  // A variable that makes the count meaningless.
};

// The first that is present decides, because mpirun may itself use srun to reach the machines. Slurm's count is that of
// a step, so a batch script and the shell of salloc have none. Under `srun --pty`, a user types in one task only.
constexpr Sign kSigns[] = {{"Open MPI's mpirun", "OMPI_COMM_WORLD_SIZE"},
                           {"mpirun or srun", "PMI_SIZE"},
                           {"srun", "SLURM_STEP_NUM_TASKS", "SLURM_PTY_PORT"}};

}  // namespace

bool is_under_mpirun() {
  return std::ranges::any_of(kVariablesOfMpirun, [](const char* name) { return std::getenv(name) != nullptr; });
}

bool is_one_per_machine_of_srun() {
  if (is_under_mpirun() || std::getenv("SLURM_PTY_PORT") != nullptr) return false;
  const char *tasks = std::getenv("SLURM_STEP_NUM_TASKS"), *machines = std::getenv("SLURM_STEP_NUM_NODES");
  return tasks != nullptr && machines != nullptr && std::atoi(tasks) > 1 && std::atoi(tasks) == std::atoi(machines);
}

void refuse_to_be_one_of_several(const Settings& settings, std::string_view advice) {
  if (settings.separate_jobs) return;
  for (const Sign& sign : kSigns) {
    const char* copies = std::getenv(sign.copies);
    if (copies == nullptr) continue;
    if (std::atoi(copies) <= 1 || (sign.unless != nullptr && std::getenv(sign.unless) != nullptr)) return;
    throw std::invalid_argument(std::string(sign.launcher) + " started " + copies + " copies of this program (" +
                                sign.copies + "), and each would be a job of its own. " + std::string(advice) +
                                ". If separate jobs are what you want, set FERRY_SEPARATE_JOBS=on");
  }
}

}  // namespace ferry
