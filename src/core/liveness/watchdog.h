// What an agent can find wrong with itself: a lane that no longer runs, and connections that it has no descriptors for.
// An agent that has had either for stall_limit is unfit. It answers no pings, so the others treat it as a paused one.
#pragma once

#include "core/liveness/path_monitor.h"

namespace ferry {

class Watchdog : ConductorPart {
 public:
  explicit Watchdog(const ConductorPart& part) : ConductorPart(part) {}

  // `elapsed` leaves out time for which this thread did not run: the lanes may not have run either.
  void poll(Instant now, Duration elapsed);
  void on_descriptor_refused(Instant now) { refused_at_ = now; }

  // A lane answers a roll call between any two pieces of work. A sleeping one must be woken for that.
  void call_roll(Instant now);
  bool take_roll_call() { return std::exchange(called_, false); }

  // The silence of others may be this node's own fault.
  bool is_ailing() const { return ailing_for() >= lease() || short_for_ > Duration{}; }
  bool is_unfit() const { return ailing_for() >= stall_limit(view_.rules()); }
  // The others would have expelled it by now, if there were any who could.
  bool is_hopeless(int expels) const {
    return ailing_for() >= stall_limit(view_.rules()) + expels * view_.rules().expel;
  }
  Ailment ailment() const;
  std::uint32_t slowest_lane() const { return std::ranges::max_element(absent_for_) - absent_for_.begin(); }

 private:
  Duration ailing_for() const { return std::max(absent_for_[slowest_lane()], short_for_); }

  std::array<Duration, kMaxLanes> absent_for_{};  // These two are by lane.
  std::array<std::uint32_t, kMaxLanes> answered_{};
  Duration short_for_{};
  // Not a deadline, since an agent that has just started does not yet know the job's lease.
  Instant refused_at_ = kNever;
  Instant call_at_;
  bool called_ = false;
};

}  // namespace ferry
