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

namespace ferry {
namespace {

namespace fs = std::filesystem;

// What lies beyond these is not compared. The launcher's loop does the reading, and a user may have few watches.
constexpr std::size_t kMostFolders = 256, kMostNames = 16384, kMostInputs = 1024;
constexpr std::size_t kMostBytes = 64 * MiB, kLeastOfEach = 64 * KiB;

std::chrono::nanoseconds time_of(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// No file that is written from now on has an earlier time.
std::chrono::nanoseconds time_of_files() {
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return time_of(now);
}

// Those of ferry_save belong to the job, and have checksums of their own.
bool is_save(const fs::path& folder) {
  const std::string name = folder.filename();
  return name.starts_with("save-") && std::ranges::any_of(list_folder(folder), [&](const std::string& file) {
           return file.starts_with("ferry" + name.substr(4) + '.');
         });
}

// Whoever watches the job reads its log, and the kernel does not say who has read a file. A new log is still empty.
bool may_be_log(const struct stat& file) {
  return file.st_size == 0 || std::ranges::any_of(std::array{STDOUT_FILENO, STDERR_FILENO}, [&](int number) {
           struct stat output {};
           return fstat(number, &output) == 0 && output.st_dev == file.st_dev && output.st_ino == file.st_ino;
         });
}

// Those that the command names, and then the nearest below them. None if they hold no file.
std::vector<fs::path> folders_of(const std::vector<std::string>& command, const fs::path& left_out) {
  std::vector<fs::path> folders;
  std::error_code ignored;
  const auto add = [&](const fs::path& folder) {
    if (folders.size() < kMostFolders && !fs::equivalent(folder, left_out, ignored) && !is_save(folder))
      folders.push_back(folder);
  };
  for (const std::string& word : command)
    for (const std::string& path : std::set{word, word.substr(word.find('=') + 1)})
      if (fs::is_directory(path, ignored)) add(fs::canonical(path, ignored));
  bool has_files = false;
  for (std::size_t i = 0, names = 0; i < folders.size(); ++i) {
    std::error_code error;
    for (fs::directory_iterator at(folders[i], error), end; !error && at != end && ++names <= kMostNames;
         at.increment(error)) {
      if (at->is_directory(ignored)) add(fs::canonical(at->path(), ignored));
      has_files |= at->is_regular_file(ignored);
    }
  }
  return has_files ? folders : std::vector<fs::path>();
}

}  // namespace

FolderInputs::FolderInputs(const std::vector<std::string>& command, const fs::path& meeting_place)
    : began_at_(time_of_files()) {
  for (const fs::path& folder : folders_of(command, meeting_place)) {
    if (!events_) events_ = Fd(inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
    if (const int mark = inotify_add_watch(events_.get(), folder.c_str(), IN_CLOSE_NOWRITE); mark >= 0)
      folders_.emplace(mark, folder);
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
      if (is_read && length > 0 && folder != folders_.end()) note_read(folder->second / &bytes.at(at));
      at += length;
    }
  }
}

void FolderInputs::note_read(const fs::path& file) {
  if (read_.size() + inputs_.size() < kMostInputs && !inputs_.contains(file)) read_.insert(file);
}

void FolderInputs::learn_from(pid_t rank) {
  if (!is_learning()) return;
  for (const fs::path file : files_held_only_to_read(rank))
    if (std::ranges::any_of(folders_, [&](const auto& folder) { return folder.second == file.parent_path(); }))
      note_read(file);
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
