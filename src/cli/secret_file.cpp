#include "cli/secret_file.h"

#include <fmt/format.h>

#include <filesystem>

#include "cli/etcd_options.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kLeastBytes = 16;  // Whoever can read etcd can try guesses at leisure.

bool grants_any(const fs::path& path, fs::perms rights) {
  return (fs::status(path).permissions() & rights) != fs::perms::none;
}

bool is_open_to_others(const std::string& path) {
  using fs::perms;
  std::error_code has_no_name;
  fs::path at = fs::canonical(path, has_no_name);
  if (has_no_name || !fs::is_regular_file(at)) return false;
  if (!grants_any(at, perms::group_read | perms::group_write | perms::others_read | perms::others_write)) return false;
  while (at.has_relative_path()) {
    at = at.parent_path();
    if (!grants_any(at, perms::group_exec | perms::others_exec)) return false;
  }
  return true;
}

}  // namespace

std::string read_safe_secret(const std::string& path) {
  std::string digits = read_jobs_secret(path);
  const std::string remedy = "make a new one with (umask 077; head -c 32 /dev/urandom >NEW-FILE)";
  if (is_open_to_others(path))
    throw std::invalid_argument(fmt::format("other users can read or change the secret in {}; {}", path, remedy));
  if (digits.size() < 2 * kLeastBytes)
    throw std::invalid_argument(fmt::format("the secret in {} has under {} bytes; {}", path, kLeastBytes, remedy));
  return digits;
}

}  // namespace ferry::cli
