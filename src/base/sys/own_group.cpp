#include "base/sys/own_group.h"

#include <grp.h>
#include <pwd.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>
#include <string>

namespace ferry {
namespace {

std::string own_name() {
  const passwd* const user = getpwuid(geteuid());
  return user != nullptr ? user->pw_name : "";
}

bool names_no_other_user(gid_t number) {
  const std::string user = own_name();
  errno = 0;
  const group* const entry = getgrgid(number);
  if (entry == nullptr) return errno == 0 || errno == ENOENT;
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

}  // namespace

bool is_own_group(gid_t group) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  return (group == getegid() || group_member(group) != 0) && names_no_other_user(group) &&
         !is_first_group_of_another_user(group);
}

}  // namespace ferry
