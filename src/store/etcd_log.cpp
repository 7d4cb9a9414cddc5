// Each append is a new key that holds a batch of events, and etcd's revisions put the batches in order.
#include "store/etcd_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <thread>

#include "base/data/bytes.h"
#include "net/secret.h"
#include "store/etcd_history.h"
#include "store/etcd_lives.h"

namespace ferry {
namespace {

constexpr std::size_t kLargestBatch = 1024, kMostQuestions = 1024;
constexpr auto kProbeEvery = 1s;  // A watch on a hung member looks just like a quiet job.
constexpr auto kLongestLag = 2s;  // How long the watch may take to reach a revision that a read has shown.
// No etcd goes back without breaking its connections, but after a long pause that may not show.
constexpr Duration kLongAbsence = 5s;
constexpr Duration kAskTrustEvery = 10ms;
constexpr Duration kPause = 100ms, kWarnAfter = 5s;

class EtcdLog final : public EventLog {
 public:
  EtcdLog(EtcdLogOptions options, Listener listener)
      : options_(std::move(options)),
        listener_(std::move(listener)),
        etcd_(options_.access, options_.preferred_member) {}

  void append(const Event& event) override {
    const std::lock_guard lock(mutex_);
    // An agent that reconnects during an outage sends its events again. The last of them must still come last.
    if (std::ranges::count(unsent_, event) > 1)
      unsent_.erase(std::ranges::find(unsent_.rbegin(), unsent_.rend(), event).base() - 1);
    unsent_.push_back(event);
    etcd_.wake();
  }

  void confirm(Instant asked) override {
    const std::lock_guard lock(mutex_);
    if (questions_.size() == kMostQuestions) questions_.pop_front();
    questions_.push_back(asked);
    etcd_.wake();
  }

 private:
  // These questions can be answered once the watch has reached `revision`.
  struct Reading {
    std::int64_t revision;
    std::deque<Instant> questions;
    Instant overdue;
  };

  void run(std::stop_token stop) {
    const std::stop_callback cancel(stop, [this] { etcd_.cancel(); });
    if (options_.may_go_back) {
      etcd_.use_scouts();  // The others may be waiting for what this client knows.
      etcd_.send_only_once();
      etcd_.follow_pace();
    }
    while (!stop.stop_requested() && !removed_) {
      try {
        follow();
        seek_proof();
        undo_deletion();
        send_batch();
        read_head();
        answer();
        etcd_.wait(time_to_spare());
      } catch (const EtcdError& error) {
        if (stop.stop_requested()) return;
        may_have_restarted_ = options_.may_go_back;
        note_trouble(error);
        for (const Instant until = Clock::now() + kPause; Clock::now() < until;) etcd_.wait(kPause);
      }
    }
    if (removed_) options_.on_removed();
  }

  // A new watch may be on a store that has gone back. What it shows is held until the store has been compared.
  void follow() {
    if (!readings_.empty() && readings_.front().revision > history_.revision() &&
        Clock::now() > readings_.front().overdue) {
      readings_.clear();
      etcd_.change_member();
    }
    if ((has_lost_watch() || is_long_away()) && !is_ending_) is_in_doubt_ = may_have_restarted_ = true;
    if (!is_ending_ && (is_in_doubt_ || !held_.empty()) && Clock::now() >= next_comparison_) compare();
    if (etcd_.is_watching() || Clock::now() < next_watch_ || (is_in_doubt_ && !is_ending_)) return;
    next_watch_ = Clock::now() + kPause;
    is_watch_trusted_ = is_ending_;
    expects_watch_ = true;
    etcd_.watch(run_.log(), history_.revision() + 1,
                {.on_puts =
                     [this](const auto& entries, bool with_deletions) {
                       if (with_deletions) doubt_news();
                       held_.insert(held_.end(), entries.begin(), entries.end());
                       if (is_watch_trusted_) deliver(std::exchange(held_, {}));
                     },
                 .on_delete = [this](const auto& keys) { on_delete(keys); },
                 .on_compacted = [this] { is_in_doubt_ = true, is_ending_ = false; }});
  }

  void on_delete(const std::set<std::string>& keys) {
    history_.on_delete(keys);
    if (history_.is_spoilt() && !keys.contains(run_.head())) doubt_news();  // Those who know better may have done it.
    if (!is_watch_trusted_)
      is_in_doubt_ = true;
    else if (keys.contains(run_.head()))
      await_end(0s);
  }

  // The watch goes on, and shows whether the job has ended.
  void await_end(Duration before_probing) {
    is_ending_ = true;
    next_probe_ = Clock::now() + before_probing;
    readings_.clear();
  }

  void undo_deletion() {
    if (may_act() && history_.delete_if_spoilt()) await_end(0s);
    if (!is_ending_ || removed_) return;
    if (history_.has_seen_probe()) {
      logger_->warn("somebody has deleted or spoilt the job's log in etcd");
      is_ending_ = false, is_in_doubt_ = true;
      history_.put_back_head();
    } else if (Clock::now() >= next_probe_) {
      next_probe_ = Clock::now() + kLongestLag;
      history_.send_probe();
    }
  }

  // Afterwards a watch is trusted only if it had spoken before, and so is on the store that was compared.
  void compare() {
    using Finding = EtcdHistory::Finding;
    if (std::exchange(is_in_doubt_, true)) forget_store();
    EtcdClient::Listing news;
    const std::int64_t known = history_.revision();
    const Finding finding = history_.compare(news);
    if (std::exchange(may_have_restarted_, false) || has_lost_watch() || is_long_away()) {
      absent_from_ = std::min(absent_from_, in_step_at_);
      absent_until_ = Clock::now();
      options_.trust.on_break(absent_until_ - in_step_at_);
    }
    if (absent_from_ != kNever && !history_.was_undisturbed()) absent_from_ = Instant::min();
    in_step_at_ = Clock::now();
    last_contact_ = Clock::now();
    if (finding != Finding::intact || news.revision < known || !etcd_.is_watching()) forget_store();
    if (finding == Finding::removed) {
      const RunFate fate = options_.trust.fate_of_run();
      removed_ = fate == RunFate::ended;
      next_comparison_ = Clock::now() + kPause;
      return fate == RunFate::goes_on ? history_.put_back() : void();
    }
    const bool has_lost = finding == Finding::lacking || finding == Finding::forked;
    if (!std::exchange(has_lost_, has_lost) && finding == Finding::lacking)
      logger_->warn("etcd has lost part of the job's log; putting it back");
    if (!options_.trust.may_act(has_lost) && has_lost) return void(next_comparison_ = Clock::now() + kPause);
    if (finding == Finding::lacking) return history_.put_back();
    if (finding == Finding::forked) {
      logger_->error(
          "etcd has lost part of the job's log, and other machines have gone on without that; ending the job");
      end_run(etcd_, run_);
    }
    removed_ |= finding == Finding::forked;
    if (finding == Finding::ending) await_end(kLongestLag);
    is_in_doubt_ = false;
    if (finding != Finding::intact) return;
    deliver(news.entries, news.revision);
    deliver(std::exchange(held_, {}));
    is_watch_trusted_ = true;
  }

  // One fault may take both most of the machines and etcd's leader. The rest then need nobody to vouch for the store.
  void seek_proof() {
    if (!options_.may_go_back) return;
    lives_.tend(absent_until_);
    if (absent_from_ == kNever || !is_in_step()) return;
    // A member may first have shown itself just after the last read.
    const bool is_proved =
        lives_.have_most_run(absent_from_ + options_.quickest_restore, absent_until_, history_.keys());
    if (is_proved) options_.trust.on_proof();
    if (!is_proved && (absent_from_ == Instant::min() || lives_.have_all_been_tried(absent_until_)))
      options_.trust.on_no_proof();
    if (is_proved || may_act()) absent_from_ = kNever;
  }

  void forget_store() {
    expects_watch_ = false;
    etcd_.end_watch();
    held_.clear();
    readings_.clear();
    is_batch_sent_ = false;
  }

  // libcurl may replace a broken connection without a word, while the watch on another has yet to notice anything.
  bool is_long_away() const {
    const Duration away = Clock::now() - last_contact_;
    const bool has_reconnected = etcd_.connected_at() > last_contact_;
    return options_.may_go_back && (away > kLongAbsence || (has_reconnected && away > 2 * options_.quickest_restore));
  }
  Duration longest_lag() const { return std::max<Duration>(kLongestLag, etcd_.usual_limit()); }
  bool has_lost_watch() const { return options_.may_go_back && expects_watch_ && !etcd_.is_watching(); }
  bool is_in_step() const { return !is_in_doubt_ && !is_ending_ && !is_long_away() && !has_lost_watch(); }
  bool may_act() const { return is_in_step() && options_.trust.may_act(false); }

  void deliver(const std::vector<EtcdClient::Entry>& entries, std::int64_t up_to = 0) {
    std::vector<Event> events;
    for (const auto& entry : history_.extend(entries, up_to)) {
      has_batch_landed_ |= entry.key == batch_key_;
      const std::string_view bytes = EtcdSeals::events_of(entry.value);
      for (std::size_t at = 0; at + sizeof(Event) <= bytes.size(); at += sizeof(Event))
        events.push_back(load<Event>(&bytes[at]));
    }
    if (history_.is_tampered_with() && !is_in_doubt_) await_mending();
    removed_ |= history_.has_ended();
    if (events.empty()) return;
    if (history_.is_spoilt()) doubt_news();
    listener_.on_events(events);
  }

  // Whoever writes after a batch was spoilt may never have read that. So the agents get such news only once the other
  // launchers have shown the same history.
  void doubt_news() { options_.trust.on_contact(Duration::max()); }

  void await_mending() {
    if (!std::exchange(warned_of_tampering_, true))
      logger_->warn("somebody has changed the job's log in etcd; waiting for another machine to put it back");
    is_in_doubt_ = may_have_restarted_ = true;
    is_ending_ = false;
    next_comparison_ = Clock::now() + kProbeEvery;
  }

  // A batch keeps its key and its contents until it has been read back, so it lands once and before the next.
  // Each try depends on a note that is written just before it, so no older backup takes one that arrives late.
  void send_batch() {
    if (std::exchange(has_batch_landed_, false)) {
      batch_.clear();
      is_batch_sent_ = false;
    }
    if (batch_.empty()) {
      const std::lock_guard lock(mutex_);
      for (std::size_t n = 0; n < kLargestBatch && !unsent_.empty(); ++n, unsent_.pop_front())
        batch_.append(reinterpret_cast<const char*>(&unsent_.front()), sizeof(Event));
      if (batch_.empty()) return;
      batch_key_ = run_.log() + random_name();  // Nobody can take it first.
      batch_ = history_.seal(batch_key_, batch_);
    }
    if (is_batch_sent_ || !may_act() || Clock::now() < next_send_) return;
    try {
      const EtcdClient::Entry intent{intent_key_, random_name()};
      etcd_.put(intent.key, intent.value, run_.lease);
      if (!may_act()) return;
      is_batch_sent_ = etcd_.create(batch_key_, batch_, run_.lease, history_.last_key(), run_.head(), &intent);
    } catch (const EtcdError& error) {
      // A full etcd refuses writes and answers reads. Without those, this machine would seem to have lost it alone.
      if (error.kind != EtcdError::Kind::no_lease) return note_refusal(error);
    }
    is_in_doubt_ |= !is_batch_sent_;
    note_answer();
    refused_since_ = kNever;
  }

  // An answer may have lain in the socket while this process was paused, and then says nothing of that time.
  void note_answer() {
    const Instant now = Clock::now();
    if (is_long_away() && !is_ending_) is_in_doubt_ = may_have_restarted_ = true;
    last_contact_ = now;
  }

  void note_refusal(const EtcdError& error) {
    logger_->debug("{}", error.what());
    const Instant now = Clock::now();
    next_send_ = kNever;  // Until a read has been answered, since each failed write may cost a canvass.
    if (refused_since_ == kNever) refused_since_ = now, warned_of_refusal_ = false;
    if (last_contact_ > refused_since_ + kWarnAfter && !std::exchange(warned_of_refusal_, true))
      logger_->warn("etcd takes no writes; failovers and the end of the job wait for it ({})", error.what());
  }

  void read_head() {
    if (Clock::now() < next_read() || !(is_in_step() || is_ending_)) return;
    std::deque<Instant> questions;
    {
      const std::lock_guard lock(mutex_);
      questions.swap(questions_);
    }
    last_read_ = Clock::now();
    try {
      const EtcdHistory::Tip tip = history_.tip();
      const auto head = etcd_.get(run_.head(), options_.patience).entries;
      if (is_ending_)
        readings_.push_back({INT64_MAX, {}, Clock::now() + longest_lag()});  // In case the watch hangs.
      else if (head.empty() || !tip.may_lead_to(head.front()))
        is_in_doubt_ = true;
      else
        readings_.push_back({head.front().revision, std::move(questions), Clock::now() + longest_lag()});
    } catch (const EtcdError&) {
      const std::lock_guard lock(mutex_);
      if (questions_.empty()) questions_.swap(questions);  // A later question's answer says all that theirs would.
      throw;
    }
    note_answer();
    if (is_in_step()) in_step_at_ = last_contact_;
    if (std::exchange(warned_, false)) logger_->warn("etcd answers again");
  }

  void answer() {
    for (; !readings_.empty() && readings_.front().revision <= history_.revision(); readings_.pop_front()) {
      if (!may_act() && readings_.size() == 1) return;  // A later answer says all that an earlier would.
      if (!may_act()) continue;
      for (Instant asked : readings_.front().questions) listener_.on_confirmed(asked);
      next_send_ = std::min(next_send_, Clock::now() + kPause);
    }
  }

  Instant next_read() {
    const std::lock_guard lock(mutex_);
    return last_read_ + (questions_.empty() ? Duration(kProbeEvery) : options_.confirm_spacing);
  }

  Duration time_to_spare() {
    if (is_in_doubt_ && !is_ending_) return std::max<Duration>(next_comparison_ - Clock::now(), 0s);
    if (removed_ || has_batch_landed_ || !held_.empty()) return 0s;
    if (is_in_step() && !may_act()) return kAskTrustEvery;
    if (is_ending_ && (history_.has_seen_probe() || Clock::now() >= next_probe_)) return 0s;
    Instant until = next_read();
    const std::lock_guard lock(mutex_);
    if ((batch_.empty() ? !unsent_.empty() : !is_batch_sent_) && !is_ending_) until = std::min(until, next_send_);
    if (!etcd_.is_watching()) until = std::min(until, next_watch_);
    return std::max<Duration>(until - Clock::now(), 0s);
  }

  void note_trouble(const EtcdError& error) {
    logger_->debug("{}", error.what());
    if (Clock::now() - last_contact_ > kWarnAfter && !std::exchange(warned_, true))
      logger_->warn("no member of etcd answers; failovers and the end of the job wait for it ({})", error.what());
  }

  const EtcdLogOptions options_;
  const EtcdRun& run_ = options_.run;
  const Listener listener_;
  const std::shared_ptr<spdlog::logger> logger_ = spdlog::default_logger();
  EtcdClient etcd_;
  EtcdLives lives_{etcd_, options_.access.urls.size(), run_.head()};

  EtcdHistory history_{etcd_, run_};     // What the listener has had.
  std::vector<EtcdClient::Entry> held_;  // From a watch that is not trusted yet.
  bool is_watch_trusted_ = false, expects_watch_ = false;
  // A request or the watch has failed since the last comparison.
  bool may_have_restarted_ = options_.comes_late && options_.may_go_back;
  bool is_in_doubt_ = true;  // The store must be compared with the history before anything else is done.
  bool is_ending_ = false, removed_ = false, warned_ = false;
  bool has_lost_ = false;  // As of the last comparison.
  const std::string intent_key_ = run_.prefix + "intents/" + random_name();
  std::string batch_key_, batch_;
  bool is_batch_sent_ = false, has_batch_landed_ = false;
  std::deque<Reading> readings_;
  Instant last_read_, next_watch_, next_comparison_, last_contact_ = Clock::now();
  Instant in_step_at_ = last_contact_;  // An absence counts from then.
  // These span all absences since it last could act. The first is Instant::min() if no proof can make up for them.
  Instant absent_from_ = kNever, absent_until_;
  Instant next_probe_, next_send_, refused_since_ = kNever;
  bool warned_of_refusal_ = false, warned_of_tampering_ = false;

  std::mutex mutex_;
  std::deque<Event> unsent_;
  std::deque<Instant> questions_;

  std::jthread thread_{[this](std::stop_token stop) { run(stop); }};
};

}  // namespace

std::unique_ptr<EventLog> make_etcd_log(EtcdLogOptions options, EventLog::Listener listener) {
  return std::make_unique<EtcdLog>(std::move(options), std::move(listener));
}

}  // namespace ferry
