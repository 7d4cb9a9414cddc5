#include "store/private_folder.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <sstream>

namespace ferry {

namespace fs = std::filesystem;

PrivateFolder::PrivateFolder(const std::string& parent) : path_(parent + "/.ferry-" + std::to_string(geteuid())) {
  if (mkdir(path_.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    or_throw(-1, "the machines cannot meet in " + parent + " (--meet-in)");
  folder_ = Fd(open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status;
  if (!folder_ || fstat(folder_.get(), &status) != 0 || status.st_uid != geteuid() ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0)
    throw std::runtime_error(path_ + " is to hold the job's secret, so it must be a folder of yours that nobody else " +
                             "can enter; remove it, or choose another place with --meet-in");
}

std::string PrivateFolder::locate(const std::string& name) const {
  return "/proc/self/fd/" + std::to_string(folder_.get()) + '/' + name;
}

void PrivateFolder::make_folder(const std::string& name) const {
  if (mkdir(locate(name).c_str(), S_IRWXU) != 0 && errno != EEXIST) or_throw(-1, "cannot make " + path_ + '/' + name);
}

void PrivateFolder::write(const std::string& name, const std::string& contents) const {
  const std::string failure = "cannot write " + path_ + '/' + name;
  const fs::path target = locate(name), draft = target.parent_path() / ('.' + target.filename().string());
  const Fd file(or_throw(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR), failure));
  for (std::string_view rest = contents; !rest.empty();)
    rest.remove_prefix(or_throw(::write(file.get(), rest.data(), rest.size()), failure));
  or_throw(rename(draft.c_str(), target.c_str()), failure);  // NFS sends the contents first.
}

// An NFS client remembers for up to a minute that a name was missing, unless the folder above it is opened again.
std::optional<std::string> PrivateFolder::read(const std::string& name) const {
  fs::path path = locate("");
  for (const fs::path& step : fs::path(name)) {
    const Fd refreshed(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    path /= step;
  }
  std::ostringstream contents;
  if (!(contents << std::ifstream(path).rdbuf())) return {};
  return contents.str();
}

std::vector<std::string> PrivateFolder::list(const std::string& folder) const {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(locate(folder), error), end; !error && entry != end; entry.increment(error))
    if (const std::string name = entry->path().filename(); !name.starts_with('.')) names.push_back(name);
  return names;
}

void PrivateFolder::remove(const std::string& name) const {
  std::error_code ignored;
  fs::remove_all(locate(name), ignored);
}

}  // namespace ferry
