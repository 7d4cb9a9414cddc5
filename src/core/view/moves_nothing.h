#pragma once

#include "core/view/event.h"

namespace ferry {

// Whether machines that differ in such an event still agree on who may serve and confirm what, and on who is admitted.
inline bool moves_nothing(EventKind kind) {
  using enum EventKind;
  return kind == join || kind == rank_failed || kind == node_done || kind == offer || kind == agent_exited ||
         kind == node_gone || kind == vacate || kind == reoccupy || kind == launcher || kind == miss ||
         kind == present || kind == claim || kind == pass_over || kind == rank_waits || kind == expect;
}

}  // namespace ferry
