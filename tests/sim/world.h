// Simulated time, chance, and whose turn it is. Everything in a run follows from the seed given here.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/data/bytes.h"
#include "base/time/clock.h"

namespace ferry::sim {

using Time = Duration;  // True time, since the start of the run. No node's clock shows it.
inline constexpr Time kForever = Time::max();

class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(scramble(seed)) {}

  std::uint64_t next() { return scramble(state_ += 0x9e3779b97f4a7c15); }
  std::uint32_t below(std::uint32_t bound) { return (next() >> 32) * bound >> 32; }
  std::uint32_t between(std::uint32_t low, std::uint32_t high) { return low + below(high - low + 1); }
  bool one_in(std::uint32_t n) { return n != 0 && below(n) == 0; }  // One in 0 is never.
  Duration up_to(Duration most) { return Duration(1 + next() % most.count()); }
  // Each halving of the bound is equally likely, down to a thousandth.
  Duration any_scale_up_to(Duration most) { return up_to(most / (1 << below(11)) + 1ns); }
  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  std::uint64_t state_;
};

// A thread or a process. It runs only when it has asked to or has been woken, so a lost wake-up is a hang.
class Actor {
 public:
  virtual ~Actor() = default;
  virtual void step() = 0;

  void wake_at(Time at) { due_ = std::min(due_, at); }
  void pause_until(Time until) { paused_until_ = std::max(paused_until_, until); }
  void resume() { paused_until_ = {}; }
  bool is_paused(Time now) const { return now < paused_until_; }
  void halt() { halted_ = true; }
  bool is_halted() const { return halted_; }

 private:
  friend class World;
  Time due_ = kForever, paused_until_{};
  bool halted_ = false;
};

// Moments at which a fault is most likely to do harm.
enum class Moment { data_sent, log_sent, collective_sent, view_changed, inside_direct_path };

class World {
 public:
  World(std::uint64_t seed, bool tracing) : random(seed), tracing_(tracing) {}

  Random random;
  std::function<void(Moment)> on_moment = [](Moment) {};

  Time now() const { return now_; }
  // A task of a pool sleeps for that long from now, by its script. All other ranks may have to wait for it.
  void note_thinking(Duration duration) {
    const Time until = std::max(thinking_until_, now_ + duration);
    thinking_ += until - std::max(thinking_until_, now_);
    thinking_until_ = until;
  }
  // A clock that stands still while any task thinks.
  Time time_without_thinking() const { return std::max(thinking_until_, now_) - thinking_; }
  std::uint64_t steps() const { return steps_; }
  void add(Actor& actor) { actors_.push_back(&actor); }
  void after(Duration delay, std::function<void()> action) { timers_.emplace(now_ + delay, std::move(action)); }
  // Stops early at the first violation.
  void run_for(Duration duration);

  bool is_tracing() const { return tracing_; }
  template <class... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (tracing_) print(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
  template <class... Arguments>
  void require(bool promise, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (promise || !violation_.empty()) return;
    violation_ = fmt::format(format, std::forward<Arguments>(arguments)...);
    trace("VIOLATION: {}", violation_);
  }
  const std::string& violation() const { return violation_; }

 private:
  void print(const std::string& line) const;

  const bool tracing_;
  Time now_{}, thinking_until_{};
  Duration thinking_{};  // In all, up to `thinking_until_`.
  std::uint64_t steps_ = 0;
  std::vector<Actor*> actors_;
  std::multimap<Time, std::function<void()>> timers_;
  std::string violation_;
};

// A machine's clock, which runs fast or slow and through every pause.
struct Watch {
  Duration offset;
  double rate;

  Instant read(Time now) const { return Instant{offset + Duration(std::int64_t(now.count() * rate))}; }
  Time when(Instant shown) const {
    if (shown == kNever) return kForever;
    return Time(std::int64_t((shown.time_since_epoch() - offset).count() / rate) + 3);
  }
};

}  // namespace ferry::sim
