#include "store/movable_log.h"

#include <algorithm>
#include <utility>

namespace ferry {

MovableLog::MovableLog(Listener listener, const LogFactory& first, std::uint32_t moves)
    : listener_(std::move(listener)), moves_(moves) {
  follow(first);
}

void MovableLog::append(const Event& event) {
  const std::lock_guard lock(mutex_);
  unlanded_.push_back(event);
  if (store_) store_->append(event);
}

void MovableLog::confirm(Instant asked) {
  const std::lock_guard lock(mutex_);
  if (store_) store_->confirm(asked);
}

bool MovableLog::is_stalled() {
  const std::lock_guard lock(mutex_);
  return std::exchange(was_waiting_, !unlanded_.empty());
}

void MovableLog::follow(const LogFactory& next) {
  std::unique_lock lock(mutex_);
  std::unique_ptr<EventLog> old = std::move(store_);
  lock.unlock();
  old.reset();  // Joins its thread, which may want the lock.
  lock.lock();
  has_moved_ = false;
  store_ = next({.on_events = std::bind_front(&MovableLog::on_events, this), .on_confirmed = [this](Instant asked) {
                   if (!has_moved_) listener_.on_confirmed(asked);
                 }});
  for (const Event& event : unlanded_) store_->append(event);
}

void MovableLog::on_events(std::span<const Event> events) {
  std::size_t count = 0;
  for (const std::lock_guard lock(mutex_); count < events.size() && !has_moved_; ++count) {
    if (const auto first = std::ranges::find(unlanded_, events[count]); first != unlanded_.end())
      unlanded_.erase(first), was_waiting_ = false;
    has_moved_ = is_move(events[count], moves_);
    moves_ += has_moved_;
  }
  if (count > 0) listener_.on_events(events.first(count));
}

}  // namespace ferry
