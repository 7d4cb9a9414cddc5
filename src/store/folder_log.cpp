#include "store/folder_log.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <optional>
#include <thread>

#include "core/view/moves_nothing.h"
#include "store/intruders.h"

namespace ferry {
namespace {

namespace fs = std::filesystem;
using End = FolderLogOptions::End;

constexpr Duration kShortAbsence = 2s;  // Nobody both adds a file and purges it in less than this.
constexpr Duration kAskTrustEvery = 2ms, kTendEvery = 250ms;
constexpr int kMissesToMend = 5;  // Whoever removes the whole run has finished by then.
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
      if (catch_up() && is_trusted(false) && (write_all() || may_refuse_everybody())) {
        for (Instant asked : std::exchange(questions, {})) listener_.on_confirmed(asked);
        tend_old_files();
      }
      std::unique_lock lock(mutex_);
      changed_.wait_for(lock, stop, options_.look_every, [&] { return !appended_.empty() || !asked_.empty(); });
    } while (!stop.stop_requested() && !has_ended_);
  }

  // Returns whether it has reached the end of the log.
  bool catch_up() {
    const Instant began = look_began_ = Clock::now();
    if (const int error = refresh()) return error == ENOENT ? on_removal() : on_trouble(error);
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
    is_fork_unexplained_ = false;
    note_contact();
    return true;
  }

  int refresh() const {
    if (files_.refresh() == 0) return 0;
    options_.find_folder();
    return files_.refresh();
  }

  // After a call to the folder, which may have hung, and before what it gave is used.
  void note_contact() {
    const Instant now = Clock::now();
    options_.trust.on_contact(now - std::exchange(contact_at_, now));
    if (!std::exchange(has_had_contact_, true)) options_.trust.on_contact(Duration::max());
  }

  // Whether the other machines have heard what this one knows, and none knows more.
  bool has_told_of_loss() { return note_contact(), is_trusted(true); }

  // If every look is slow, each raises a new doubt. So the answers to this one are awaited before the next.
  bool is_trusted(bool has_lost) {
    const bool was_slow = Clock::now() - look_began_ >= options_.slow_look;
    const Instant until = Clock::now() + (was_slow ? kSlowLooksToAsk * options_.slow_look : 0s);
    for (; !options_.trust.may_act(has_lost); std::this_thread::sleep_for(kAskTrustEvery)) {
      if (Clock::now() >= until || stop_.stop_requested()) return false;
      // This wait raises a new doubt, but adds nothing to the number of machines that must answer.
      contact_at_ += kAskTrustEvery, has_had_contact_ = false;
    }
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
    if (next_ == 0 && options_.is_founder && files_.find_call() == 0) return true;
    if (places.lower_bound(next_) == places.begin()) return on_loss();
    if (error != 0) return on_trouble(error);
    return batch.end() == next_ ? take(batch) : on_loss();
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
    const int error = read_before_next(places, left);
    if (error == EBADMSG && history_.size() == next_) return mend(left.place);
    if (error != 0) return error != ENOENT && on_trouble(error);
    if (left.end() < next_ || next_ == 0) return put_back(left);
    take(left);
    return false;
  }

  LogBatch history_from(std::uint64_t place) const {
    return {place, {history_.begin() + std::ptrdiff_t(place), history_.end()}, digest_};
  }

  bool mend(std::uint64_t place) {
    if (!has_told_of_loss()) return false;
    const int error = files_.mend(history_from(place));
    return error != 0 && on_trouble(error);
  }

  // `left` is the last batch that the folder still has.
  bool put_back(const LogBatch& left) {
    if (next_ == 0 || history_.size() != next_) return on_removal();
    if (extended({}, std::span(history_).first(left.end())) != left.digest) return on_fork();
    if (const int error = files_.find_call()) return error == ENOENT ? on_removal() : on_trouble(error);
    if (!has_told_of_loss()) return false;
    const LogBatch lost = history_from(left.end());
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

  // Only machines that arrive read the call and the earlier batches, so nothing else would miss them after a purge by
  // age. This reads one batch at a time. It makes no folder, and so cannot bring back a run that has been removed.
  void tend_old_files() {
    if (!last_ || history_.size() != next_ || Clock::now() < tended_at_ + kTendEvery) return;
    tended_at_ = Clock::now();
    if (tended_place_ >= last_->place) tended_place_ = 0;
    LogBatch batch;
    const int error = files_.read(tended_place_, batch);
    if (error == 0) tended_place_ = batch.end();
    const bool lacks_batch = (error == ENOENT || error == EBADMSG) && tended_place_ < last_->place;
    misses_ = lacks_batch || files_.find_call() == ENOENT ? misses_ + 1 : 0;
    if (misses_ < kMissesToMend) return;
    misses_ = 0, tended_place_ = 0;
    options_.put_call_back();
    const std::vector past(history_.begin(), history_.begin() + std::ptrdiff_t(last_->place));
    if (!past.empty() && files_.mend({0, past, extended({}, past)}) == 0)
      logger_->warn("the job's folder had lost old files of its log, which have been put back");
  }

  bool is_away() const { return Clock::now() - sure_at_ >= kShortAbsence; }

  // Returns whether it has not fallen behind meanwhile.
  bool write_all() {
    if (unwritten_.empty()) return true;
    const std::vector<LogBatch> added = add_unwritten();
    if (!added.empty()) sync_names();
    for (const LogBatch& batch : added) {
      if (has_ended_ || batch.place != next_ || !check_last()) return false;
      unwritten_.erase(unwritten_.begin(), unwritten_.begin() + std::ssize(batch.events));
      refused_at_.reset();
      if (!take(batch)) return false;
    }
    return unwritten_.empty();
  }

  // Returns the batches that have got their places.
  std::vector<LogBatch> add_unwritten() {
    const bool uses_links = prefers_links_ && unwritten_.size() <= kMostLinksAtOnce * LogFiles::kEventsInLink;
    const std::size_t most = uses_links ? LogFiles::kEventsInLink : unwritten_.size();
    const auto may_count = [this] {  // The draft may have been held up until after a restore.
      const std::lock_guard lock(contact_mutex_);
      return note_contact(), is_trusted(false);
    };
    std::vector<LogBatch> added;
    LogBatch batch{next_, {}, digest_};
    for (std::span<const Event> rest = unwritten_; !rest.empty(); rest = rest.subspan(batch.events.size())) {
      const std::span events = rest.first(std::min(most, rest.size()));
      batch = {batch.end(), {events.begin(), events.end()}, extended(batch.digest, events)};
      const auto add = [&] { return uses_links ? files_.add_as_link(batch, may_count) : files_.add(batch, may_count); };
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
      if (const std::lock_guard lock(contact_mutex_); files_.refresh() == 0) note_contact();
    prefers_links_ |= Clock::now() - began >= options_.slow_look;
    return error.get();
  }

  // Then reading goes on as usual, or a machine with something to append would seem to have lost the log alone.
  bool may_refuse_everybody() const { return !has_ended_ && refused_at_ == next_; }

  // Whatever is at that place after a failure, the next look finds it.
  bool is_put(const LogBatch& batch, int error) {
    if (error == 0) return true;
    if (error == EFBIG && !std::exchange(prefers_links_, true)) return false;  // ulimit -f does not bind those.
    if (error == EEXIST) refused_at_.reset();
    if (error == EEXIST || error == ENOENT) return false;
    refused_at_ = refused_at_.value_or(batch.place);
    on_refusal(error);
    return false;
  }

  // The batch reaches at least to next_. Returns whether the log goes on in the folder.
  bool take(const LogBatch& batch) {
    const std::span news = std::span(batch.events).last(batch.end() - next_);
    if (extended(digest_, news) != batch.digest) return on_fork();
    note_contact();
    history_.insert(history_.end(), news.begin(), news.end());
    next_ = batch.end();
    digest_ = batch.digest;
    last_ = batch;
    if (news.empty()) return true;
    listener_.on_events(news);
    return true;
  }

  // A keeper may have what cannot be read here.
  bool on_trouble(int error) {
    if (!is_away()) return false;
    if (!options_.is_keeper && error == EBADMSG) return end(End::ask_keeper);
    on_refusal(error);
    return false;
  }

  void on_refusal(int error) {
    if (!options_.is_keeper && options_.is_keeper_there()) {
      logger_->debug("the folder fails this machine, which turns to the keeper ({})", std::strerror(error));
      return void(end(End::failing));
    }
    if (!std::exchange(has_warned_, true))
      logger_->warn("cannot use the job's log in its folder; failovers and the end of the job wait for it ({})",
                    error == EBADMSG ? "a file is damaged or missing" : std::strerror(error));
  }

  // If there are no intruders, another launcher may just have taken them out. The next look shows that.
  bool on_fork() {
    if (!has_told_of_loss()) return false;
    if (history_.size() != next_) return end(End::forked);
    const std::vector<LogBatch> intruders = find_intruders(files_, history_);
    if (intruders.empty()) return std::exchange(is_fork_unexplained_, true) && end(End::forked);
    for (const LogBatch& batch : intruders)
      if (!std::ranges::all_of(batch.events, moves_nothing, &Event::kind)) return end(End::forked);
    for (const LogBatch& batch : intruders)
      if (const int error = files_.remove(batch)) return error != ENOENT && on_trouble(error);
    return false;
  }

  // The folder is as the end of the run would have left it.
  bool on_removal() {
    if (!options_.is_keeper && (next_ == 0 || history_.size() != next_)) return end(End::ask_keeper);
    note_contact();
    const RunFate fate = options_.trust.fate_of_run();
    if (fate == RunFate::goes_on) options_.make_folder();
    return fate == RunFate::ended && end(End::removed);
  }

  bool end(End how) {
    has_ended_ = true;
    options_.on_end(how);
    return false;
  }

  const FolderLogOptions options_;
  const Listener listener_;
  const LogFiles files_{options_.folder};
  const std::shared_ptr<spdlog::logger> logger_ = spdlog::default_logger();

  std::uint64_t next_ = options_.known;  // The listener has had all events before this place,
  LogDigest digest_ = options_.digest;   // which are these.
  std::vector<Event> history_ = options_.history;
  std::optional<LogBatch> last_;
  std::vector<Event> unwritten_;
  std::optional<std::uint64_t> refused_at_;  // The place where the folder began to refuse those.
  Instant sure_at_ = options_.sure_at, contact_at_ = sure_at_;
  bool has_had_contact_ = options_.is_keeper;
  Instant look_began_, tended_at_;
  std::uint64_t tended_place_ = 0;
  int misses_ = 0;
  std::stop_token stop_;
  bool prefers_links_ = false;
  bool has_ended_ = false, has_warned_ = false, is_fork_unexplained_ = false;

  std::mutex contact_mutex_;  // Between the two threads of attend().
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
