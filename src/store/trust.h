#pragma once

#include <functional>

#include "base/time/clock.h"
#include "core/canvass/run_fate.h"

namespace ferry {

// How a store that may be restored to an older state learns whether it can be believed (core/canvass/canvass.h).
// The defaults are for one that never is.
struct Trust {
  // The store has just answered, for the first time in so long. This comes before the events that it gave.
  // Duration::max() stands for a break of no known length.
  std::function<void(Duration absence)> on_contact = [](Duration) {};
  // Whether to append and confirm. Or, if the store `has_lost` events that it has delivered, whether to put them back.
  // It is asked again and again, and never waits.
  std::function<bool(bool has_lost)> may_act = [](bool) { return true; };
  // Asked in its place while the store looks as it would after the end of the run.
  std::function<RunFate()> fate_of_run = [] { return RunFate::ended; };
  // In place of on_contact: its connection has broken, and it will try to prove that it has lost nothing.
  std::function<void(Duration absence)> on_break = [](Duration) {};
  // The store has proved that it has lost nothing in any of the absences since it last could act.
  std::function<void()> on_proof = [] {};
  std::function<void()> on_no_proof = [] {};  // One may yet come, but is not worth waiting for.
};

}  // namespace ferry
