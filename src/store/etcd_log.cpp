// Each append is a new key that holds a batch of events, and etcd's revisions put the batches in order.
#include "store/etcd_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <thread>

#include "base/data/bytes.h"
#include "net/secret.h"

namespace ferry {
namespace {

constexpr std::size_t kLargestBatch = 1024, kMostQuestions = 1024;
constexpr auto kProbeEvery = 1s;  // A watch on a hung member looks just like a quiet job.
constexpr auto kLongestLag = 2s;  // How long the watch may take to reach a revision that a read has shown.
constexpr Duration kRenewEvery = 30s, kPause = 100ms, kWarnAfter = 5s;

class EtcdLog final : public EventLog {
 public:
  EtcdLog(EtcdLogOptions options, Listener listener)
      : options_(std::move(options)),
        listener_(std::move(listener)),
        etcd_(options_.access, options_.preferred_member) {}

  void append(const Event& event) override {
    const std::lock_guard lock(mutex_);
    // An agent that reconnects during an outage sends its events again.
    if (std::ranges::find(unsent_, event) == unsent_.end()) unsent_.push_back(event);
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
    while (!stop.stop_requested() && !removed_) {
      try {
        follow();
        send_batch();
        read_head();
        if (Clock::now() >= next_renewal_) {
          etcd_.renew_lease(run_.lease);
          next_renewal_ = Clock::now() + kRenewEvery;
        }
        answer();
        etcd_.wait(time_to_spare());
      } catch (const EtcdError& error) {
        if (stop.stop_requested()) return;
        note_trouble(error);
        for (const Instant until = Clock::now() + kPause; Clock::now() < until;) etcd_.wait(kPause);
      }
    }
    if (removed_) options_.on_removed();
  }

  void follow() {
    if (!readings_.empty() && readings_.front().revision > delivered_ && Clock::now() > readings_.front().overdue) {
      readings_.clear();
      etcd_.change_member();
    }
    if (etcd_.is_watching() || Clock::now() < next_watch_) return;
    if (compacted_) {
      const auto listing = etcd_.list(run_.log());
      removed_ = listing.entries.empty();
      deliver(listing.entries);
      delivered_ = std::max(delivered_, listing.revision);
      compacted_ = false;
    }
    next_watch_ = Clock::now() + kPause;
    etcd_.watch(run_.log(), delivered_ + 1,
                {.on_puts = [this](const auto& entries) { deliver(entries); },
                 .on_delete = [this] { removed_ = true; },
                 .on_compacted = [this] { compacted_ = true; }});
  }

  void deliver(const std::vector<EtcdClient::Entry>& entries) {
    std::vector<Event> events;
    for (const auto& entry : entries) {
      if (entry.revision <= delivered_) continue;
      for (std::size_t at = 0; at + sizeof(Event) <= entry.value.size(); at += sizeof(Event))
        events.push_back(load<Event>(&entry.value[at]));
    }
    if (!entries.empty()) delivered_ = std::max(delivered_, entries.back().revision);
    if (!events.empty()) listener_.on_events(events);
  }

  // A batch keeps its key and its contents until etcd has acknowledged it, so it lands once and before the next.
  void send_batch() {
    if (batch_.empty()) {
      const std::lock_guard lock(mutex_);
      for (std::size_t n = 0; n < kLargestBatch && !unsent_.empty(); ++n, unsent_.pop_front())
        batch_.append(reinterpret_cast<const char*>(&unsent_.front()), sizeof(Event));
    }
    if (batch_.empty()) return;
    try {
      etcd_.create(fmt::format("{}{}-{}", run_.log(), writer_, batches_sent_), batch_, run_.head(), run_.lease);
    } catch (const EtcdError& error) {
      if (error.kind != EtcdError::Kind::no_lease) throw;  // Otherwise the watch is about to report the removal.
    }
    batch_.clear();
    ++batches_sent_;
  }

  void read_head() {
    if (Clock::now() < next_read()) return;
    std::deque<Instant> questions;
    {
      const std::lock_guard lock(mutex_);
      questions.swap(questions_);
    }
    last_read_ = Clock::now();
    try {
      const auto head = etcd_.get(run_.head());
      const std::int64_t revision = head.entries.empty() ? INT64_MAX : head.entries.front().revision;
      readings_.push_back({revision, std::move(questions), Clock::now() + kLongestLag});
    } catch (const EtcdError&) {
      const std::lock_guard lock(mutex_);
      if (questions_.empty()) questions_.swap(questions);  // A later question's answer says all that theirs would.
      throw;
    }
    last_contact_ = Clock::now();
    if (std::exchange(warned_, false)) logger_->warn("etcd answers again");
  }

  void answer() {
    for (; !readings_.empty() && readings_.front().revision <= delivered_; readings_.pop_front())
      for (Instant asked : readings_.front().questions) listener_.on_confirmed(asked);
  }

  Instant next_read() {
    const std::lock_guard lock(mutex_);
    return last_read_ + (questions_.empty() ? Duration(kProbeEvery) : options_.confirm_spacing);
  }

  Duration time_to_spare() {
    const Instant until = etcd_.is_watching() ? next_read() : std::min(next_read(), next_watch_);
    const std::lock_guard lock(mutex_);
    return unsent_.empty() && !removed_ ? std::max<Duration>(until - Clock::now(), 0s) : 0s;
  }

  void note_trouble(const EtcdError& error) {
    logger_->debug("{}", error.what());
    if (Clock::now() - last_contact_ > kWarnAfter && !std::exchange(warned_, true))
      logger_->warn("no member of etcd answers; failovers and the end of the job wait for it ({})", error.what());
  }

  const EtcdLogOptions options_;
  const EtcdRun& run_ = options_.run;
  const Listener listener_;
  const std::string writer_ = random_name();
  const std::shared_ptr<spdlog::logger> logger_ = spdlog::default_logger();
  EtcdClient etcd_;

  std::int64_t delivered_ = run_.revision;  // The listener has every event up to this revision, and no other.
  std::string batch_;
  std::uint64_t batches_sent_ = 0;
  std::deque<Reading> readings_;
  Instant last_read_, next_watch_, next_renewal_, last_contact_ = Clock::now();
  bool compacted_ = false, removed_ = false, warned_ = false;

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
