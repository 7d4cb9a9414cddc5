#include "launcher/scratch.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/sys/files.h"
#include "net/secret.h"

namespace ferry {
namespace {

const std::string kPrefix = "ferry-";
// Made only once the lock is held, so a folder that is still being made, or is no launcher's, is left alone.
constexpr char kMarker[] = "of-a-launcher";

std::filesystem::path parent() { return access("/dev/shm", W_OK) == 0 ? "/dev/shm" : "/tmp"; }
Fd open_folder(const std::string& path) { return Fd(open(path.c_str(), O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)); }

}  // namespace

std::string name_scratch() { return parent() / (kPrefix + random_name()); }

Fd make_scratch(const std::string& path) {
  or_throw(mkdir(path.c_str(), S_IRWXU), "cannot make " + path);
  Fd folder = open_folder(path);
  if (folder && flock(folder.get(), LOCK_EX | LOCK_NB) == 0)
    const Fd marker(openat(folder.get(), kMarker, O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR));
  return folder;
}

void remove_abandoned_scratch() {
  for (const std::string& name : list_folder(parent())) {
    if (!name.starts_with(kPrefix) || name.size() != kPrefix.size() + kRandomNameLength) continue;
    const Fd folder = open_folder(parent() / name);
    struct stat status;
    std::error_code ignored;
    if (folder && fstat(folder.get(), &status) == 0 && status.st_uid == geteuid() &&
        faccessat(folder.get(), kMarker, F_OK, 0) == 0 && flock(folder.get(), LOCK_EX | LOCK_NB) == 0)
      std::filesystem::remove_all(parent() / name, ignored);
  }
}

}  // namespace ferry
