#include "launcher/fingerprint.h"

#include <fmt/ranges.h>

#include <fstream>
#include <thread>

#include "base/data/checksum.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// Every machine reads these at its start, and the launcher's loop does so for newcomers. A library's build id lies in
// its first page.
constexpr std::size_t kMostOfInstalled = MiB;

std::string digest_of(const std::string& text) {
  return fmt::format("{:016x}", checksum_of(std::as_bytes(std::span(text))));
}

std::string digest_of_files(const std::map<fs::path, std::string>& files) {
  std::set<std::string> digests;
  for (const auto& [path, digest] : files) digests.insert(path.filename().string() + digest);
  return digest_of(fmt::format("{}", digests));
}

}  // namespace

std::string digest_of_file(const fs::path& path, std::size_t most) {
  std::error_code ignored;
  const std::size_t size = fs::file_size(path, ignored);
  std::string digests = std::to_string(size);
  std::ifstream file(path);
  for (std::size_t done = 0; file && done < std::min(size, most); done += MiB) {
    std::string part(std::min({size, most, MiB}), '\0');
    part.resize(file.read(part.data(), std::ssize(part)).gcount());
    digests += digest_of(part);
  }
  return digest_of(digests);
}

CodeDigests digests_of(const CodeFiles& files) {
  CodeDigests digests;
  for (const fs::path& path : files.own) digests.own[path] = digest_of_file(path);
  for (const fs::path& path : files.installed) digests.installed[path] = digest_of_file(path, kMostOfInstalled);
  return digests;
}

std::string fingerprint_of(const std::vector<std::string>& command, const CodeDigests& code) {
  std::string words;
  for (const std::string& word : command)
    words += (code_named_by(word).empty() ? word : fs::path(word).filename().string()) + '\0';
  return fmt::format("{}-{}+{}", digest_of(words), digest_of_files(code.own), digest_of_files(code.installed));
}

std::future<std::string> begin_fingerprint_of(const std::vector<std::string>& command) {
  const auto task = std::make_shared<std::packaged_task<std::string()>>([command] { return fingerprint_of(command); });
  std::future<std::string> fingerprint = task->get_future();
  try {
    std::thread([task] { (*task)(); }).detach();
  } catch (const std::system_error&) {
    (*task)();  // The ranks may have used up all threads.
  }
  return fingerprint;
}

}  // namespace ferry
