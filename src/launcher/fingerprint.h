// What tells one command's program from another's. A newcomer that computed something else would spoil the answer.
// core/arrival/programs.h compares them.
#pragma once

#include <string>
#include <vector>

#include "core/arrival/programs.h"
#include "launcher/code_files.h"

namespace ferry {

// It covers the words, and the contents of the command's code (code_files.h), wherever that lies.
std::string fingerprint_of(const std::vector<std::string>& command, const CodeFiles& files);
inline std::string fingerprint_of(const std::vector<std::string>& command) {
  return fingerprint_of(command, code_files_of(command));
}

// The other files that the command names, alone or after an equals sign. Some may be its output.
std::set<std::string> data_named_by(const std::vector<std::string>& command);
std::string fingerprint_of_data(const std::string& path);

}  // namespace ferry
