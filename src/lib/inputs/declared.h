// The files that a program says it reads. A rank works only if they are, byte for byte, what the job's first ranks had.
//
// Nobody sees when the program reads them. So a digest counts only if its file has stayed as it was from the start of
// the process to its first entry point. journal/declared-inputs.md has the reasoning. Any thread may call all of this.
#pragma once

#include <span>

#include "lib/inputs/survey.h"
#include "lib/status.h"

namespace ferry {

// Both read the files, if the job can have newcomers. What is wrong with those is left for the entry point, where all
// ranks hear of it.
void declare_inputs_of_environment();
Status declare_inputs(std::span<const std::filesystem::path> paths);

struct InputFile {
  std::string name;  // From the input's last name on, since machines may keep it in different places.
  std::uint64_t digest;
  std::filesystem::path path;  // In this process.

  bool is_missing() const { return digest == std::uint64_t(Stamp::Kind::missing); }
};

struct Inputs {
  bool are_declared = false;
  std::vector<InputFile> files;  // By name. A folder of very many is one.
  std::string problem;           // Why they cannot be compared, or nothing.
  bool may_pass = false;         // That problem, for a process that starts later.
};
Inputs inputs_at_entry_point();

// Once they have been compared, no more can be declared.
void close_inputs();

}  // namespace ferry
