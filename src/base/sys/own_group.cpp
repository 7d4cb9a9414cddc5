#include "base/sys/own_group.h"

#include <dlfcn.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <mutex>
#include <sstream>
#include <string>

namespace ferry {
namespace {

std::string own_name() {
  const passwd* const user = getpwuid(geteuid());
  return user != nullptr ? user->pw_name : "";
}

// Such a service may know no group at all while it is down. Many images list one that they do not have.
bool asks_directory_for_groups() {
  std::ifstream file("/etc/nsswitch.conf");
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line.substr(0, line.find('#')));
    std::string word;
    if (!std::getline(words >> std::ws, word, ':') || !word.starts_with("group")) continue;
    while (words >> word) {
      const bool is_local = word == "files" || word == "compat" || word == "systemd";
      if (!is_local && dlopen(("libnss_" + word + ".so.2").c_str(), RTLD_LAZY) != nullptr) return true;
    }
  }
  return false;
}

bool names_no_other_user(gid_t number) {
  const std::string user = own_name();
  errno = 0;
  const group* const entry = getgrgid(number);
  if (entry == nullptr) return (errno == 0 || errno == ENOENT) && !asks_directory_for_groups();
  for (char* const* member = entry->gr_mem; *member != nullptr; ++member)
    if (user != *member) return false;
  return user == entry->gr_name;
}

bool is_first_group_of_another_user(gid_t group) {
  setpwent();
  const passwd* user = getpwent();
  while (user != nullptr && (user->pw_gid != group || user->pw_uid == geteuid())) user = getpwent();
  endpwent();
  return user != nullptr;
}

bool may_have_acl(const std::filesystem::path& file) {
  return getxattr(file.c_str(), "system.posix_acl_access", nullptr, 0) >= 0 || (errno != ENODATA && errno != ENOTSUP);
}

}  // namespace

bool is_of_own_group(const std::filesystem::path& file) {
  struct stat status {};
  if (stat(file.c_str(), &status) != 0 || may_have_acl(file)) return false;
  const gid_t group = status.st_gid;
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  return (group == getegid() || group_member(group) != 0) && names_no_other_user(group) &&
         !is_first_group_of_another_user(group);
}

}  // namespace ferry
