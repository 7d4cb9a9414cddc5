#include "launcher/repair_gate.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

// Otherwise a member on the slow machine would hold up its repairs, and the log would leave etcd for good.
TEST(RepairGate, AwaitsAWordAfterAFailoverButNotAfterAnEviction) {
  for (const EventKind kind : {EventKind::promote, EventKind::remirror}) {
    RepairGate gate(nullptr, true);
    gate.on_event({.kind = kind, .status = kTooSlow});
    EXPECT_FALSE(gate.awaits_word());
    gate.on_event({.kind = kind});
    gate.on_event({.kind = kind, .status = kTooSlow});
    EXPECT_TRUE(gate.awaits_word());
    gate.on_event({.kind = EventKind::vouch, .epoch = gate.failovers()});
    EXPECT_FALSE(gate.awaits_word());
  }
}

}  // namespace
}  // namespace ferry
