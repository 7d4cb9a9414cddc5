// In a job without a launcher, one connection from each agent to that of node 0, which keeps the view store.
//
// Nothing is ever sent on it, not even a keepalive, so no cut or firewall can break it. The kernel closes it when the
// process ends. While it is open, the other agent may be paused, cut off or without power, but it has not exited.
// Node 0's standby shares that node's end, and counts as its agent here.
#pragma once

#include <map>
#include <set>

#include "core/view/view.h"
#include "net/dialler.h"

namespace ferry {

class Tethers {
 public:
  static constexpr NodeId kHost{0};
  static constexpr std::uint32_t kChannel = UINT32_MAX;  // In place of a lane.

  Tethers(NodeId self, const View& view, Dialler& dialler) : self_(self), view_(view), dialler_(dialler) {}

  void poll(Instant now);  // Dials, if this agent has no tether.
  void adopt(NodeId node, Fd socket) { sockets_[node] = std::move(socket), closed_.erase(node); }
  bool holds(NodeId node);
  bool has_been_closed(NodeId node) { return !holds(node) && closed_.contains(node); }  // In good order.

 private:
  const NodeId self_;
  const View& view_;
  Dialler& dialler_;
  std::map<NodeId, Fd> sockets_;
  std::set<NodeId> closed_;
  Instant look_at_;  // kNever during a dial.
};

}  // namespace ferry
