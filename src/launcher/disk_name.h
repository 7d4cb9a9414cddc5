// A name that two machines give to a disk only if they share it. They may share one and still name it differently.
#pragma once

#include <fmt/format.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>

#include <set>
#include <string>

#include "base/sys/files.h"

namespace ferry {

// Numbers and UUIDs prove nothing between machines, since disks are cloned. Only a server's name or one kernel does.
inline std::string name_of_disk(dev_t device, const std::filesystem::path& on_it) {
  const std::set<std::string> served = {"beegfs", "ceph", "cifs", "gpfs", "lustre", "nfs", "nfs4", "smb3"};
  const std::string number = fmt::format("{}:{}", major(device), minor(device));
  std::ifstream mounts("/proc/self/mountinfo");
  for (std::string id, parent, its_number, rest; mounts >> id >> parent >> its_number && std::getline(mounts, rest);) {
    std::string kind, source;
    std::istringstream(rest.erase(0, rest.find(" - "))) >> id >> kind >> source;
    if (its_number == number && served.contains(kind)) return source;
  }
  struct statvfs disk {};
  const auto boot = contents_of("/proc/sys/kernel/random/boot_id");
  return boot && statvfs(on_it.c_str(), &disk) == 0 ? fmt::format("{} {} {}", *boot, number, disk.f_fsid) : "";
}

}  // namespace ferry
