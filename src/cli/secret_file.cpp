#include "cli/secret_file.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <filesystem>

#include "base/sys/own_group.h"
#include "cli/etcd_options.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kLeastBytes = 16;  // Whoever can read etcd can try guesses at leisure.

// The rights are written as those of `others`.
bool grants_strangers(const fs::path& path, mode_t rights) {
  constexpr unsigned kFromOthersToGroup = 3;
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 || (status.st_mode & rights) != 0) return true;
  return (status.st_mode & rights << kFromOthersToGroup) != 0 && !is_of_own_group(path);
}

bool is_open_to_others(const std::string& path) {
  std::error_code has_no_name;
  fs::path at = fs::canonical(path, has_no_name);
  if (has_no_name || !fs::is_regular_file(at) || !grants_strangers(at, S_IROTH | S_IWOTH)) return false;
  while (at.has_relative_path()) {
    at = at.parent_path();
    if (!grants_strangers(at, S_IXOTH)) return false;
  }
  return true;
}

}  // namespace

std::string read_safe_secret(const std::string& path) {
  std::string digits = read_jobs_secret(path);
  const std::string remedy = "make a new one with head -c 32 /dev/urandom | install -m600 /dev/stdin NEW-FILE";
  if (is_open_to_others(path))
    throw std::invalid_argument(
        fmt::format("other users can read or change the secret in {}; {}. In Kubernetes, give its volume defaultMode "
                    "0400, and the pod an fsGroup that the image does not know",
                    path, remedy));
  if (digits.size() < 2 * kLeastBytes)
    throw std::invalid_argument(fmt::format("the secret in {} has under {} bytes; {}", path, kLeastBytes, remedy));
  return digits;
}

}  // namespace ferry::cli
