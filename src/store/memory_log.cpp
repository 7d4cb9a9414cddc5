#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "store/embedded.h"

namespace ferry {
namespace {

// It has one listener, so an event can be forgotten once it is delivered.
class MemoryLog final : public EventLog {
 public:
  explicit MemoryLog(Listener listener) : listener_(std::move(listener)) {}

  void append(const Event& event) override {
    const std::lock_guard lock(mutex_);
    events_.push_back(event);
    changed_.notify_one();
  }

  void confirm(Instant asked) override {
    const std::lock_guard lock(mutex_);
    questions_.push_back(asked);
    changed_.notify_one();
  }

 private:
  void deliver(std::stop_token stop) {
    std::unique_lock lock(mutex_);
    while (changed_.wait(lock, stop, [&] { return !events_.empty() || !questions_.empty(); })) {
      const auto events = std::exchange(events_, {});
      const auto questions = std::exchange(questions_, {});
      lock.unlock();
      if (!events.empty()) listener_.on_events(events);
      for (Instant asked : questions) listener_.on_confirmed(asked);
      lock.lock();
    }
  }

  const Listener listener_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::vector<Event> events_;
  std::vector<Instant> questions_;
  std::jthread thread_{[this](std::stop_token stop) { deliver(stop); }};
};

}  // namespace

std::unique_ptr<EventLog> make_memory_log(EventLog::Listener listener) {
  return std::make_unique<MemoryLog>(std::move(listener));
}

}  // namespace ferry
