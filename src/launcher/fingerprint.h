// What tells one command's program from another's. A newcomer that computed something else would spoil the answer.
// core/arrival/programs.h compares them.
#pragma once

#include <future>
#include <map>
#include <string>
#include <vector>

#include "core/arrival/programs.h"
#include "launcher/code_files.h"

namespace ferry {

// Of its size, and of its start: `most` bytes, or up to a MiB more.
std::string digest_of_file(const std::filesystem::path& path, std::size_t most = SIZE_MAX);

struct CodeDigests {
  std::map<std::filesystem::path, std::string> own, installed;
};
CodeDigests digests_of(const CodeFiles& files);

// It covers the words, and the contents of the command's code (code_files.h), wherever that lies.
std::string fingerprint_of(const std::vector<std::string>& command, const CodeDigests& code);
inline std::string fingerprint_of(const std::vector<std::string>& command) {
  return fingerprint_of(command, digests_of(code_files_of(command)));
}

// The same, in a thread that nobody need wait for, since the code's disk may hang.
std::future<std::string> begin_fingerprint_of(const std::vector<std::string>& command);

}  // namespace ferry
