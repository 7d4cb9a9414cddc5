// Recognises a process that mpirun, srun or their like started as one of several.
#pragma once

#include <string_view>

#include "base/config/settings.h"

namespace ferry {

inline constexpr const char* kVariableOfMpich = "MPI_LOCALNRANKS";
inline constexpr const char* kVariablesOfMpirun[] = {"OMPI_COMM_WORLD_SIZE", kVariableOfMpich};

// Whether mpirun has started this process or an ancestor.
bool is_under_mpirun();

// If so, Slurm's variables are those of that launcher's daemon or of the batch script, and many copies may share them.
bool is_under_other_launcher_than_srun();

// Whether srun itself, and no launcher inside it, has started this process once on each of several machines.
bool is_one_per_machine_of_srun();

// For a process that is about to begin a job of its own. If it is one of several copies, the user meant them to be one
// job, and so this throws std::invalid_argument with the `advice`, unless the settings allow separate jobs.
void refuse_to_be_one_of_several(const Settings& settings, std::string_view advice);

}  // namespace ferry
