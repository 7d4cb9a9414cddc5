// The agent that a launcher with --rejoin finds in the place of one of its own. The operator has said that it is gone,
// but perhaps long ago, or twice. So it is called first, and the order is refused if it answers. It has gone if it ran
// on this very machine, and its port is free. If the program wants ranks, it is also replaced once the others have
// failed over all its shards and repaired them, since its ranks are all that is lost then. In any other case it is for
// the other agents to expel it.
#pragma once

#include <optional>

#include "core/view/view.h"
#include "net/handshake.h"
#include "net/probe.h"

namespace ferry {

// A node that has been drained or is slow has no roles, though it lives.
inline bool can_do_without(const View& view, NodeId node) {
  const bool has_shed = view.node(node).is_slow || (view.is_vacating(node) && !view.is_leaving(node));
  if (!view.wants_ranks() || view.roles_of(node) > 0 || has_shed) return false;
  for (NodeId other{0}; raw(other) < view.layout().nodes(); other = NodeId{raw(other) + 1})
    if (view.node(other).is_busy() && view.are_apart(other, node)) return true;
  return false;
}

class Predecessor {
 public:
  enum class Fate { unknown, alive, gone, dispensable };
  // Asked again and again, about whichever agent the view has for the node. Says `gone` once for each.
  Fate call(const View& view, NodeId node, const Secret& secret);

 private:
  struct Call {
    Probe probe;
    Handshake handshake;
  };
  Fate listen(Endpoint agent, const Secret& secret);

  Incarnation incarnation_{};  // The rest is about this agent.
  bool is_gone_ = false;
  Instant called_at_ = Clock::now();  // For the first time, or since it was last found dispensable.
  std::optional<Call> call_;
};

}  // namespace ferry
