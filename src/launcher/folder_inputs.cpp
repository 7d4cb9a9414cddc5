#include "launcher/folder_inputs.h"

#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "base/data/bytes.h"
#include "launcher/fingerprint.h"
#include "launcher/held_files.h"
#include "launcher/named_folders.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;

// What lies beyond these is not compared. The launcher's loop does the reading.
constexpr std::size_t kMostInputs = 1024, kMostBytes = 64 * MiB, kLeastOfEach = 64 * KiB;

std::chrono::nanoseconds time_of(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// No file that is written from now on has an earlier time.
std::chrono::nanoseconds time_of_files() {
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return time_of(now);
}

// Whoever watches the job reads its log, and the kernel does not say who has read a file. A new log is still empty.
bool may_be_log(const struct stat& file) {
  return file.st_size == 0 || std::ranges::any_of(std::array{STDOUT_FILENO, STDERR_FILENO}, [&](int number) {
           struct stat output {};
           return fstat(number, &output) == 0 && output.st_dev == file.st_dev && output.st_ino == file.st_ino;
         });
}

}  // namespace

FolderInputs::FolderInputs(const Plan& plan, std::set<std::string> inventory)
    : began_at_(time_of_files()), inventory_(std::move(inventory)) {
  const std::vector<NamedFolder> folders = folders_named_by(plan);
  if (std::ranges::none_of(folders, &NamedFolder::has_files)) return;
  const std::vector<bool> covered = are_covered(folders, inventory_);
  events_ = Fd(inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  for (std::size_t i = 0; i < folders.size(); ++i) {
    std::error_code ignored;
    const fs::path& path = folders[i].path;
    if (const int mark = inotify_add_watch(events_.get(), path.c_str(), IN_CLOSE_NOWRITE); mark >= 0)
      folders_.emplace(mark, Folder{path, fs::canonical(path, ignored), plan.rejoin && covered[i]});
  }
}

// A read that leaves room for another event has emptied the queue.
void FolderInputs::take_events() {
  if (!is_learning()) return;
  std::array<char, 64 * KiB> bytes{};
  for (ssize_t size = bytes.size(); size > std::ssize(bytes) / 2;) {
    size = read(events_.get(), bytes.data(), bytes.size());
    for (std::size_t at = 0; ssize_t(at) < size;) {
      const Bytes event = std::as_bytes(std::span(bytes)).subspan(at);
      const auto folder = folders_.find(load<int>(&event[offsetof(inotify_event, wd)]));
      const auto length = load<std::uint32_t>(&event[offsetof(inotify_event, len)]);
      const bool is_read = load<std::uint32_t>(&event[offsetof(inotify_event, mask)]) == IN_CLOSE_NOWRITE;
      at += sizeof(inotify_event);
      if (is_read && length > 0 && folder != folders_.end()) note_read(folder->second, &bytes.at(at));
      at += length;
    }
  }
}

void FolderInputs::note_read(const Folder& folder, const fs::path& name) {
  if (folder.may_have_jobs_files && !is_in_inventory(folder.as_named / name, inventory_)) return;
  const fs::path file = folder.path / name;
  if (read_.size() + inputs_.size() < kMostInputs && !inputs_.contains(file)) read_.insert(file);
}

void FolderInputs::learn_from(pid_t rank) {
  if (!is_learning()) return;
  for (const fs::path file : files_held_only_to_read(rank))
    for (const auto& [mark, folder] : folders_)
      if (folder.path == file.parent_path()) note_read(folder, file.filename());
  take_events();
  for (const std::string& path : std::exchange(read_, {})) {
    struct stat status {};
    if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) continue;
    if (time_of(status.st_ctim) >= began_at_ || may_be_log(status)) continue;
    const std::size_t most = std::max(kLeastOfEach, kMostBytes - std::min(kMostBytes, digested_bytes_));
    inputs_[path] = {time_of(status.st_ctim), most, digest_of_file(path, most)};
    digested_bytes_ += std::min<std::size_t>(most, status.st_size);
  }
}

void FolderInputs::stop_learning() {
  events_ = {};
  folders_.clear();
}

std::set<std::string> FolderInputs::unchanged() const {
  std::set<std::string> paths;
  for (const auto& [path, input] : inputs_) paths.insert(path);
  return paths;
}

std::vector<std::string> FolderInputs::take_changed() {
  std::vector<std::string> changed;
  for (auto& [path, input] : inputs_) {
    struct stat status {};
    if (stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) continue;
    const bool is_touched = std::exchange(input.changed_at, time_of(status.st_ctim)) != time_of(status.st_ctim);
    if (is_touched && digest_of_file(path, input.digested_bytes) != input.digest) changed.push_back(path);
  }
  for (const std::string& path : changed) inputs_.erase(path);
  return changed;
}

}  // namespace ferry
