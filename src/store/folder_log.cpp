#include "store/folder_log.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

namespace ferry {
namespace {

namespace fs = std::filesystem;
using End = FolderLogOptions::End;

// A job cannot do without its keeper, end and remove its folder, in less than this.
constexpr Duration kShortAbsence = 2s;
constexpr int kSlowLooksToAsk = 12;
constexpr std::size_t kMostQuestions = 64;
constexpr std::size_t kMostLinksAtOnce = 32;  // Each costs every reader some calls, so more events go into one file.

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
    stop_ = stop;
    std::vector<Instant> questions;
    do {
      {
        const std::lock_guard lock(mutex_);
        std::ranges::copy(std::exchange(appended_, {}), std::back_inserter(unwritten_));
        if (questions.size() > kMostQuestions) questions.clear();
        std::ranges::copy(std::exchange(asked_, {}), std::back_inserter(questions));
      }
      bool is_current =
          place_ == Place::folder && catch_up() && is_trusted(false) && (write_all() || may_refuse_everybody());
      if (place_ == Place::memory) is_current = is_closed_ || close_old_log();
      if (is_current && place_ == Place::memory && !unwritten_.empty())
        listener_.on_events(std::exchange(unwritten_, {}));
      if (is_current)
        for (Instant asked : std::exchange(questions, {})) listener_.on_confirmed(asked);
      std::unique_lock lock(mutex_);
      changed_.wait_for(lock, stop, options_.look_every, [&] { return !appended_.empty() || !asked_.empty(); });
    } while (!stop.stop_requested() && place_ != Place::nowhere);
  }

  // Returns whether it has reached the end of the log.
  bool catch_up() {
    const Instant began = look_began_ = Clock::now();
    if (const int error = files_.refresh()) return error == ENOENT ? on_removal() : on_trouble(error);
    // Over a longer time, files may have been both added and removed. A gap must not pass for the end.
    std::set<std::uint64_t> places;
    if (!last_ || began - sure_at_ >= kShortAbsence)
      if (const int error = files_.list(places)) return on_trouble(error);
    if (!(last_ ? check_last() : find_start(places))) return false;
    int error;
    for (LogBatch batch; (error = files_.read(next_, batch)) == 0;)
      if (!check_last() || !take(batch)) return false;
    if (error != ENOENT) return on_trouble(error);
    if (places.lower_bound(next_) != places.end()) return on_trouble(EBADMSG);
    sure_at_ = began;
    note_contact();
    return true;
  }

  // After a call to the folder, which may have hung, and before what it gave is used.
  void note_contact() {
    const Instant now = Clock::now();
    options_.trust.on_contact(contact_at_ ? now - *contact_at_ : Duration::max());
    contact_at_ = now;
  }

  // Whether the other machines have heard what this one knows, and none knows more.
  bool has_told_of_loss() { return note_contact(), is_trusted(true); }

  // If every look is slow, each raises a new doubt. So the answers to this one are awaited before the next.
  bool is_trusted(bool has_lost) {
    const bool was_slow = Clock::now() - look_began_ >= options_.slow_look;
    const Instant until = Clock::now() + (was_slow ? kSlowLooksToAsk * options_.slow_look : 0s);
    for (; !options_.trust.may_act(has_lost); std::this_thread::sleep_for(2ms))
      if (Clock::now() >= until || stop_.stop_requested()) return false;
    return true;
  }

  // Files that the listener has had in full do not matter.
  bool find_start(const std::set<std::uint64_t>& places) {
    const std::vector<Event>& past = options_.past;
    if (places.empty() && !past.empty() && next_ <= past.size()) {
      const LogBatch first{0, past, extended({}, past)};
      return is_put(first, attend([&] { return files_.add(first); })) && take(first);
    }
    LogBatch batch;
    const int error = read_before_next(places, batch);
    if (error == 0 && batch.end() > next_) return take(batch);
    if (places.contains(next_) || (next_ == 0 && options_.is_keeper)) return true;
    if (places.lower_bound(next_) == places.begin()) return on_loss();
    if (error != 0) return on_trouble(error);
    return batch.is_closing() || batch.end() == next_ ? take(batch) : on_loss();
  }

  // The last batch that begins among the known events. It stays as it is if there is none.
  int read_before_next(const std::set<std::uint64_t>& places, LogBatch& batch) const {
    const auto after = places.lower_bound(next_);
    return after == places.begin() ? 0 : files_.read(*std::prev(after), batch);
  }

  // A folder that has gone back to an older state lacks the last batch, or has another in its place.
  // A batch that was put back may span the place of a new one, so that counts only if this succeeds afterwards.
  bool check_last() {
    if (!last_) return true;
    LogBatch there;
    int error = files_.read(last_->place, there);
    if (error == EBADMSG) error = files_.mend(there = *last_);
    if (error != 0) return error == ENOENT ? on_loss() : on_trouble(error);
    return there == *last_ || on_loss();
  }

  // The log is not where it was. Returns false, so that the next look starts afresh.
  bool on_loss() {
    std::set<std::uint64_t> places;
    if (const int error = files_.list(places)) return error == ENOENT ? on_removal() : on_trouble(error);
    LogBatch left;
    if (const int error = read_before_next(places, left))
      return error == ENOENT || error == EBADMSG ? on_removal() : on_trouble(error);
    if (left.is_closing() && places.contains(left.place)) return on_removal();
    if (left.end() < next_ || next_ == 0) return put_back(left);
    take(left);
    return false;
  }

  // `left` is the last batch that the folder still has.
  bool put_back(const LogBatch& left) {
    if (next_ == 0 || history_.size() != next_) return on_removal();
    if (extended({}, std::span(history_).first(left.end())) != left.digest) return on_fork();
    if (const int error = files_.find_call()) return error == ENOENT ? on_removal() : on_trouble(error);
    if (!has_told_of_loss()) return false;
    const LogBatch lost{left.end(),
                        {history_.begin() + left.end(), history_.end()},
                        digest_,
                        options_.is_keeper && !has_other_writers_};
    const int error = attend([&] { return files_.add(lost); });
    if (error == 0) {
      sync_names();
      logger_->warn("the job's folder had lost {} events of its log, which have been put back", lost.events.size());
      last_ = lost;
    } else if (error != EEXIST && error != ENOENT) {
      on_refusal(error);
    }
    return false;
  }

  bool is_away() const { return Clock::now() - sure_at_ >= kShortAbsence; }
  // The keeper's memory has the whole log only if nobody else can have added to it.
  bool is_keeper_in_doubt() const { return has_other_writers_ || (options_.is_keeper && is_away()); }

  // Returns whether it has not fallen behind meanwhile.
  bool write_all() {
    if (unwritten_.empty()) return true;
    has_other_writers_ |= !options_.is_keeper;
    const std::vector<LogBatch> added = add_unwritten();
    if (!added.empty()) sync_names();
    for (const LogBatch& batch : added) {
      if (place_ != Place::folder || batch.place != next_ || !check_last()) return false;
      unwritten_.erase(unwritten_.begin(), unwritten_.begin() + std::ssize(batch.events));
      refused_at_.reset();
      if (!take(batch)) return false;
    }
    return unwritten_.empty();
  }

  // Returns the batches that have got their places.
  std::vector<LogBatch> add_unwritten() {
    const bool uses_links = are_writes_slow_ && unwritten_.size() <= kMostLinksAtOnce * LogFiles::kEventsInLink;
    const std::size_t most = uses_links ? LogFiles::kEventsInLink : unwritten_.size();
    std::vector<LogBatch> added;
    LogBatch batch{next_, {}, digest_};
    for (std::span<const Event> rest = unwritten_; !rest.empty(); rest = rest.subspan(batch.events.size())) {
      const std::span events = rest.first(std::min(most, rest.size()));
      batch = {batch.end(), {events.begin(), events.end()}, extended(batch.digest, events), options_.is_keeper};
      const auto add = [&] { return uses_links ? files_.add_as_link(batch) : files_.add(batch); };
      if (!(added.empty() || check_last()) || !is_put(batch, attend(add))) break;
      added.push_back(batch);
    }
    return added;
  }

  void sync_names() {
    attend([this] { return files_.sync_names(), 0; });
  }

  // A folder that is slow to write has not been away, as long as it shows itself meanwhile.
  int attend(const std::function<int()>& write) {
    const Instant began = Clock::now();
    std::future<int> error = std::async(std::launch::async | std::launch::deferred, write);
    while (error.wait_for(options_.look_every) == std::future_status::timeout)
      if (files_.refresh() == 0) note_contact();
    are_writes_slow_ |= Clock::now() - began >= options_.slow_look;
    return error.get();
  }

  // Then reading goes on as usual, or a machine with something to append would seem to have lost the log alone.
  bool may_refuse_everybody() const { return place_ == Place::folder && refused_at_ == next_; }

  // Whatever is at that place after a failure, the next look finds it.
  bool is_put(const LogBatch& batch, int error) {
    if (error == 0) return true;
    const bool is_full = error == ENOSPC || error == EDQUOT || error == EFBIG;
    if (options_.is_keeper && is_full && files_.close_at(batch.place) == 0) return false;
    if (error == EEXIST) refused_at_.reset();
    if (error == EEXIST || error == ENOENT) return false;
    refused_at_ = refused_at_.value_or(batch.place);
    on_refusal(error);
    return false;
  }

  // The batch reaches at least to next_. Returns whether the log goes on in the folder.
  bool take(const LogBatch& batch) {
    is_closed_ = batch.is_closing();
    if (is_closed_) return leave_folder("the folder has refused a write");
    const std::span news = std::span(batch.events).last(batch.end() - next_);
    if (extended(digest_, news) != batch.digest) return on_fork();
    note_contact();
    history_.insert(history_.end(), news.begin(), news.end());
    next_ = batch.end();
    digest_ = batch.digest;
    last_ = batch;
    if (news.empty()) return true;
    has_other_writers_ |= !batch.is_keepers;
    listener_.on_events(news);
    return true;
  }

  // A keeper may have what cannot be read here.
  bool on_trouble(int error) {
    if (!is_away()) return false;
    if (!options_.is_keeper && error == EBADMSG) return leave_folder("");
    on_refusal(error);
    return false;
  }

  void on_refusal(int error) {
    if (!options_.is_keeper && options_.is_keeper_there()) {
      logger_->debug("the folder fails this machine, which turns to the keeper ({})", std::strerror(error));
      place_ = Place::nowhere;
      return options_.on_end(End::failing);
    }
    if (!std::exchange(has_warned_, true))
      logger_->warn("cannot use the job's log in its folder; failovers and the end of the job wait for it ({})",
                    error == EBADMSG ? "a file is damaged or missing" : std::strerror(error));
  }

  bool on_fork() { return has_told_of_loss() && end_with_folder(End::forked); }

  bool on_removal() { return is_keeper_in_doubt() ? end_with_folder() : leave_folder("its folder has been removed"); }

  // The folder may come back, in any older state, and must not be believed then. Returns whether nobody can go on
  // there.
  bool close_old_log() {
    if (const int error = files_.refresh()) return error == ENOENT || on_trouble(error);
    std::set<std::uint64_t> places;
    if (const int error = files_.list(places)) return on_trouble(error);
    LogBatch batch;
    const int error = places.empty() ? 0 : files_.read(*places.rbegin(), batch);
    if (error != 0 && error != EBADMSG) return false;
    if (error == 0 && !places.empty() && batch.is_closing()) return is_closed_ = true;
    if (error == 0 && !batch.is_keepers && batch.end() > options_.known) return end_with_folder();
    return is_closed_ = files_.close_at(error == 0 ? batch.end() : batch.place + 1) == 0;
  }

  bool end_with_folder(End end = End::removed) {
    place_ = Place::nowhere;
    options_.on_end(end);
    return false;
  }

  bool leave_folder(const char* reason) {
    options_.trust.may_act(false);  // Nothing is to be put back any more.
    if (!options_.is_keeper) return end_with_folder(End::ask_keeper);
    place_ = Place::memory;
    options_.on_move_to_memory();
    logger_->warn("from now on this job cannot outlive this machine, which keeps its log: {}", reason);
    return false;
  }

  const FolderLogOptions options_;
  const Listener listener_;
  const LogFiles files_{options_.folder};
  const std::shared_ptr<spdlog::logger> logger_ = spdlog::default_logger();

  Place place_ = Place::folder;
  std::uint64_t next_ = options_.known;  // The listener has had all events before this place,
  LogDigest digest_ = options_.digest;   // which are these.
  std::vector<Event> history_ = options_.history;
  std::optional<LogBatch> last_;
  std::vector<Event> unwritten_;
  std::optional<std::uint64_t> refused_at_;  // The place where the folder began to refuse those.
  Instant sure_at_ = options_.sure_at;
  std::optional<Instant> contact_at_ = options_.is_keeper ? std::optional(sure_at_) : std::nullopt;
  Instant look_began_;
  std::stop_token stop_;
  bool has_other_writers_ = false;  // Than a keeper.
  bool are_writes_slow_ = false;
  bool is_closed_ = false, has_warned_ = false;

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

bool can_keep_log_in(const fs::path& folder) { return LogFiles(folder).try_out(); }

bool can_still_keep_log_in(const fs::path& folder) { return LogFiles(folder).takes_a_batch(); }

bool has_log(const fs::path& folder) {
  const LogFiles files(folder);
  std::set<std::uint64_t> places;
  if (files.refresh() == 0) files.list(places);
  return !places.empty();
}

}  // namespace ferry
