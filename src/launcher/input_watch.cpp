#include "launcher/input_watch.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/inotify.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "base/data/bytes.h"
#include "launcher/fingerprint.h"
#include "launcher/held_files.h"
#include "net/local.h"

namespace ferry {
namespace {

constexpr std::size_t kMostSuspects = 8;  // That a message names.

// 0 if that cannot be told.
pid_t process_behind(const Fd& caller) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(caller.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 ? peer.pid : 0;
}

}  // namespace

// One that has been removed is no error. Only those are read that find_changes always reads.
std::string InputWatch::objection() const {
  std::set<std::string> paths = folders_ ? folders_->unchanged() : std::set<std::string>();
  paths.insert(inputs_.begin(), inputs_.end());
  for (const std::string& path : changed_)
    if (!is_harmless(path)) paths.insert(path);
  for (const std::string& path : paths) {
    std::error_code error;
    const std::filesystem::file_status status = std::filesystem::status(path, error);
    if (status.type() == std::filesystem::file_type::not_found) continue;
    if (is_regular_file(status) && inputs_.contains(path) && !changed_.contains(path)) {
      const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
      if (char first = 0; !file || read(file.get(), &first, 1) < 0) error.assign(errno, std::generic_category());
    }
    if (error) return fmt::format("the job's input {} cannot be read: {}", path, error.message());
  }
  return "";
}

// No file is read without need, since ranks that are on their way would take that for their own reading.
void InputWatch::find_changes(const std::vector<std::string>& command, const std::set<std::string>& known) {
  const std::set<std::string> named = data_named_by(command);
  find_replaced(named);
  for (const std::string& path : named)
    if (!changed_.contains(path) && !is_harmless(path) && is_other_version(known, fingerprint_of_data(path)))
      changed_.insert(path);
  if (folders_)
    for (const std::string& path : folders_->take_changed()) changed_.insert(path);
}

// A rank that can still read a file which has been replaced has not written the new one, however it opened the old.
void InputWatch::find_replaced(const std::set<std::string>& paths) {
  if (paths.empty()) return;
  std::set<std::string> held;
  for (const auto& [rank, process] : entered_) held.merge(files_held_to_read(process, true));
  for (const std::string& path : paths)
    if (std::error_code ignored; held.contains(std::filesystem::canonical(path, ignored).string() + " (deleted)"))
      inputs_.insert(*replaced_.insert(path).first);
}

// A file that cannot be watched counts as read.
void InputWatch::see_off(Rank rank, const Plan& plan, const std::set<std::string>& known, Command& process) {
  if (!listener_) {
    listener_ = listen_for_ranks(socket_name_);
    or_throw(fcntl(listener_.get(), F_SETFL, O_NONBLOCK), "the ranks' socket");
  }
  if (!folders_) folders_.emplace(plan, known);
  if (!entered_.empty()) folders_->stop_learning();
  are_ranks_let_in_singly_ = plan.rejoin;
  take_events();
  ways_[rank].clear();
  std::set<std::string> files = data_named_by(plan.program);
  for (const std::string& path : changed_)
    if (std::error_code ignored; std::filesystem::is_regular_file(path, ignored)) files.insert(path);
  std::vector<std::string> suspects;
  for (const std::string& path : files) {
    if (is_harmless(path)) continue;
    ways_[rank][path].is_changed = changed_.contains(path);
    if (changed_.contains(path) && suspects.size() < kMostSuspects) suspects.push_back(path);
    if (!events_) events_ = Fd(inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
    const int mark = inotify_add_watch(events_.get(), path.c_str(), IN_OPEN | IN_ACCESS | IN_MODIFY | IN_CLOSE_NOWRITE);
    watched_[mark].insert(path);
    if (mark < 0) note(path, IN_CLOSE_NOWRITE);
  }
  process.additions.push_back("FERRY_INPUT_WATCH=" + socket_name_ + (folders_->is_learning() ? " wait" : ""));
  if (!suspects.empty())
    process.additions.push_back(fmt::format("FERRY_CHANGED_FILES={}", fmt::join(suspects, " or ")));
}

std::vector<pid_t> InputWatch::answer_calls() {
  if (!folders_) return {};
  FolderInputs& folders = *folders_;
  for (int calls = 0; calls <= kRankBacklog; ++calls) {
    Fd caller(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (!caller) break;
    if (is_of_same_user(caller)) callers_.push_back(std::move(caller));
  }
  take_events();
  folders.take_events();
  std::vector<pid_t> come;
  callers_.remove_if([&](const Fd& caller) {
    Rank rank{};
    const ssize_t size = recv(caller.get(), &rank, sizeof rank, 0);
    if (size != sizeof rank) return size >= 0 || errno != EAGAIN;
    come.push_back(process_behind(caller));
    note_held_files(rank, come.back());
    folders.learn_from(come.back());
    if (are_ranks_let_in_singly_) folders.stop_learning();
    entered_[rank] = come.back();
    const std::string answer = end_way(rank);
    send(caller.get(), answer.c_str(), answer.size() + 1, MSG_NOSIGNAL);
    return true;
  });
  if (ways_.empty()) {
    events_ = {};
    watched_.clear();
    folders.stop_learning();
  }
  return come;
}

// Events of single files have no names, and so all have one size.
void InputWatch::take_events() {
  std::array<std::byte, 1024 * sizeof(inotify_event)> bytes{};
  for (ssize_t size = bytes.size(); events_ && size == std::ssize(bytes);) {
    size = read(events_.get(), bytes.data(), bytes.size());
    for (ssize_t at = 0; at < size; at += sizeof(inotify_event)) {
      const auto number = load<int>(&bytes.at(at + offsetof(inotify_event, wd)));
      const auto event = load<std::uint32_t>(&bytes.at(at + offsetof(inotify_event, mask)));
      const bool are_some_lost = event == IN_Q_OVERFLOW;
      for (const auto& [mark, paths] : watched_)
        for (const std::string& path : paths)
          if (are_some_lost || mark == number) note(path, are_some_lost ? IN_CLOSE_NOWRITE : event);
    }
  }
}

// Whoever follows an output, as `tail -f` does, keeps it open and reads only once it has grown.
void InputWatch::note(const std::string& path, std::uint32_t event) {
  for (auto& [rank, uses] : ways_) {
    if (!uses.contains(path)) continue;
    Use& use = uses.at(path);
    use.is_opened |= event == IN_OPEN;
    use.is_written |= event == IN_MODIFY;
    use.is_read |= event == IN_CLOSE_NOWRITE || (event == IN_ACCESS && use.is_opened && !use.is_written);
    if (use.is_read && !use.is_changed) inputs_.insert(path);
  }
}

// No event tells of reads through a mapping, or of those that are yet to come.
void InputWatch::note_held_files(Rank rank, pid_t process) {
  for (const auto& [path, use] : ways_[rank])
    if (use.is_opened && !use.is_read && (replaced_.contains(path) || holds_only_to_read(process, path)))
      note(path, IN_CLOSE_NOWRITE);
}

std::string InputWatch::end_way(Rank rank) {
  std::string changed_input;
  for (const auto& [path, use] : ways_[rank]) {
    if (!use.is_read && !use.is_changed) done_without_.insert(path);
    if (use.is_read && use.is_changed && !is_harmless(path)) changed_input = path;
  }
  ways_.erase(rank);
  return changed_input;
}

}  // namespace ferry
