#include "core/liveness/watchdog.h"

namespace ferry {

void Watchdog::poll(Instant now, Duration elapsed) {
  const NodeHeader& header = memory_.header();
  for (std::uint32_t lane = 0; lane < view_.rules().lanes; ++lane) {
    const std::uint32_t answer = header.inboxes[lane].answered_call;
    const bool has_run = answer != answered_[lane] || answer == header.roll_call;
    answered_[lane] = answer;
    absent_for_[lane] = has_run ? Duration{} : absent_for_[lane] + elapsed;
  }
  const bool needs_connections = view_.layout().nodes() > 1;
  const bool refused_lately = refused_at_ != kNever && now - refused_at_ < lease();
  short_for_ = needs_connections && refused_lately ? short_for_ + elapsed : Duration{};
  if (now >= call_at_) call_roll(now);
}

void Watchdog::call_roll(Instant now) {
  ++memory_.header().roll_call;
  call_at_ = now + 2 * lease();
  called_ = true;
}

Ailment Watchdog::ailment() const {
  if (!is_unfit()) return Ailment::none;
  return short_for_ > absent_for_[slowest_lane()] ? Ailment::no_descriptors : Ailment::stuck_lane;
}

}  // namespace ferry
