#include "launcher/fingerprint.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/data/checksum.h"
#include "base/sys/programs.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

std::string digest_of(const std::string& text) {
  return fmt::format("{:016x}", checksum_of(std::as_bytes(std::span(text))));
}

std::string next_part(std::ifstream& file, std::size_t most) {
  std::string part(most, '\0');
  part.resize(file.read(part.data(), std::ssize(part)).gcount());
  return part;
}

// Some file systems call every file executable, even the program's output.
bool is_code(const fs::path& path) {
  if (std::error_code ignored; !fs::is_regular_file(path, ignored)) return false;
  std::ifstream file(path);
  const std::string start = next_part(file, 4);
  return start == "\177ELF" || start.starts_with("#!") || path.extension() == ".py" || path.extension() == ".sh";
}

}  // namespace

std::string fingerprint_of(const std::vector<std::string>& command) {
  std::string words, contents;
  for (const std::string& word : command) {
    std::error_code ignored;
    const std::string program = find_program(word);
    const fs::path path = fs::canonical(program.empty() ? word : program, ignored);
    const bool names_code = is_code(path);
    words += (names_code ? fs::path(word).filename().string() : word) + '\0';
    if (!names_code || path.parent_path() == "/usr/bin" || path.parent_path() == "/bin") continue;
    for (std::ifstream file(path); file;) contents += digest_of(next_part(file, MiB));
  }
  return digest_of(words) + '-' + digest_of(contents);
}

}  // namespace ferry
