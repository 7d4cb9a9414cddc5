#include "store/folder_log.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "base/sys/fd.h"
#include "net/secret.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using End = FolderLogOptions::End;

// A job cannot do without its keeper, end and remove its folder, in less than this.
constexpr Duration kShortAbsence = 2s;
constexpr std::size_t kMostQuestions = 64;

fs::path batch_at(const fs::path& folder, std::uint64_t place) { return folder / fmt::format(".log-{}", place); }

bool is_missing(int error) { return error == ENOENT || error == ESTALE; }

// An NFS client remembers that a name was missing, unless the folder is opened again. Returns an errno.
int refresh(const fs::path& folder) { return Fd(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) ? 0 : errno; }

int read_batch(const fs::path& path, std::vector<Event>& events) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status;
  if (!file || fstat(file.get(), &status) != 0) return errno;
  events.resize(status.st_size / sizeof(Event));
  return read(file.get(), events.data(), events.size() * sizeof(Event)) == status.st_size ? 0 : EIO;
}

// Gives EEXIST if the name is taken. The batch may be there after any error.
int write_batch(const fs::path& path, std::span<const Event> events) {
  const fs::path draft = path.parent_path() / (".draft-" + random_name());
  const Fd file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file) return errno;
  errno = ENOSPC;  // That is what a short write means.
  // Closing any descriptor sends the contents to the server, and tells whether it has taken them.
  const bool is_written = write(file.get(), events.data(), events.size_bytes()) == ssize_t(events.size_bytes()) &&
                          close(fcntl(file.get(), F_DUPFD_CLOEXEC, 0)) == 0;
  const int error = is_written && link(draft.c_str(), path.c_str()) == 0 ? 0 : errno;
  unlink(draft.c_str());
  return error;
}

class FolderLog final : public EventLog {
 public:
  FolderLog(FolderLogOptions options, Listener listener)
      : options_(std::move(options)), listener_(std::move(listener)) {}

  void append(const Event& event) override {
    const std::lock_guard lock(mutex_);
    appended_.push_back(event);
    changed_.notify_one();
  }

  void confirm(Instant asked) override {
    const std::lock_guard lock(mutex_);
    if (asked_.size() == kMostQuestions) asked_.erase(asked_.begin());
    asked_.push_back(asked);
    changed_.notify_one();
  }

 private:
  enum class Place { folder, memory, nowhere };

  void run(std::stop_token stop) {
    std::vector<Instant> questions;
    do {
      {
        const std::lock_guard lock(mutex_);
        std::ranges::copy(std::exchange(appended_, {}), std::back_inserter(unwritten_));
        if (questions.size() > kMostQuestions) questions.clear();
        std::ranges::copy(std::exchange(asked_, {}), std::back_inserter(questions));
      }
      const bool is_current = place_ == Place::folder && catch_up() && write_all();
      if (place_ == Place::memory && !is_closed_) close_old_log();
      if (place_ == Place::memory && !unwritten_.empty()) listener_.on_events(std::exchange(unwritten_, {}));
      if (is_current || place_ == Place::memory)
        for (Instant asked : std::exchange(questions, {})) listener_.on_confirmed(asked);
      std::unique_lock lock(mutex_);
      changed_.wait_for(lock, stop, options_.look_every, [&] { return !appended_.empty() || !asked_.empty(); });
    } while (!stop.stop_requested() && place_ != Place::nowhere);
  }

  // Returns whether it has reached the end of the log.
  bool catch_up() {
    const Instant began = Clock::now();
    int error = refresh(options_.folder);
    if (error == 0 && last_ && access(batch_at(options_.folder, *last_).c_str(), F_OK) != 0) error = errno;
    if (error != 0) return is_missing(error) ? on_removal() : false;
    for (std::vector<Event> batch; (error = read_batch(batch_at(options_.folder, next_), batch)) == 0;) {
      is_closed_ = batch.empty();
      if (is_closed_) return leave_folder("the folder has refused a write");
      has_other_writers_ |= take(batch);
    }
    if (error != ENOENT) return false;
    if (next_ == 0 && !options_.past.empty()) return (put(options_.past), has_log(options_.folder)) && catch_up();
    if (next_ < options_.known || (next_ == 0 && !options_.is_keeper)) return on_removal();
    sure_at_ = began;
    return true;
  }

  // Returns whether it has not fallen behind meanwhile.
  bool write_all() {
    if (unwritten_.empty()) return true;
    has_written_ = true;
    if (!put(unwritten_)) return false;
    take(std::exchange(unwritten_, {}));
    return true;
  }

  // Whatever is at that place after a failure, the next look finds it.
  bool put(std::span<const Event> batch) {
    const int error = write_batch(batch_at(options_.folder, next_), batch);
    if (options_.is_keeper && (error == ENOSPC || error == EDQUOT || error == EFBIG))
      write_batch(batch_at(options_.folder, next_), {});
    else if (error != 0 && error != EEXIST && !is_missing(error) && !std::exchange(has_warned_, true))
      logger_->warn("cannot write the job's log to its folder; failovers and the end of the job wait for it ({})",
                    std::strerror(error));
    return error == 0;
  }

  // Returns whether any of it was news.
  bool take(std::span<const Event> batch) {
    last_ = std::exchange(next_, next_ + batch.size());
    if (next_ <= options_.known) return false;
    listener_.on_events(batch.last(std::min<std::size_t>(batch.size(), next_ - options_.known)));
    return true;
  }

  // The keeper's memory has the whole log only if nobody else can have added to it.
  bool on_removal() {
    if (options_.is_keeper ? !has_other_writers_ && Clock::now() - sure_at_ < kShortAbsence : !has_written_)
      return leave_folder("its folder has been removed");
    place_ = Place::nowhere;
    options_.on_end(End::removed);
    return false;
  }

  // The folder may come back, and must not be believed then.
  void close_old_log() {
    const int error = write_batch(batch_at(options_.folder, next_), {});
    is_closed_ = error == 0 || error == EEXIST;
  }

  bool leave_folder(const char* reason) {
    place_ = options_.is_keeper ? Place::memory : Place::nowhere;
    if (options_.is_keeper)
      logger_->warn("from now on this job cannot outlive this machine, which keeps its log: {}", reason);
    else
      options_.on_end(End::ask_keeper);
    return false;
  }

  const FolderLogOptions options_;
  const Listener listener_;
  const std::shared_ptr<spdlog::logger> logger_ = spdlog::default_logger();

  Place place_ = Place::folder;
  std::uint64_t next_ = 0;             // The place of the next batch,
  std::optional<std::uint64_t> last_;  // and that of the one before.
  std::vector<Event> unwritten_;
  Instant sure_at_ = options_.sure_at;
  bool has_written_ = false, has_other_writers_ = false, is_closed_ = false, has_warned_ = false;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Event> appended_;
  std::vector<Instant> asked_;

  std::jthread thread_{[this](std::stop_token stop) { run(stop); }};
};

}  // namespace

std::unique_ptr<EventLog> make_folder_log(FolderLogOptions options, EventLog::Listener listener) {
  return std::make_unique<FolderLog>(std::move(options), std::move(listener));
}

bool can_keep_log_in(const fs::path& folder) {
  const fs::path trial = folder / (".trial-" + random_name());
  const std::vector<Event> batch(64);
  const bool works = write_batch(trial, batch) == 0 && write_batch(trial, {}) == EEXIST;
  unlink(trial.c_str());
  return works;
}

bool has_log(const fs::path& folder) { return refresh(folder) == 0 && access(batch_at(folder, 0).c_str(), F_OK) == 0; }

}  // namespace ferry
