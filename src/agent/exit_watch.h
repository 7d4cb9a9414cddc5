// Proves that another agent's process has ended, where no launcher is left to say so.
//
// It keeps an idle connection to that agent, whose kernel closes it in good order when the process ends. Nothing else
// does: a cut, a pause or a loss of power leaves it open, and a firewall can forge only a reset.
// A proxy's close would only show the proxy's end, so that connection is made only where there is none. Elsewhere
// nothing is proved. A firewall may close what is idle, so a new call must fail as well.
#pragma once

#include <map>

#include "core/view/view.h"
#include "net/dialler.h"

namespace ferry {

class ExitWatch {
 public:
  static constexpr std::uint32_t kChannel = UINT32_MAX - 1;  // In place of a lane.

  ExitWatch(NodeId self, const View& view, Dialler& dialler) : self_(self), view_(view), dialler_(dialler) {}

  void watch(NodeId node, Instant now);  // It has just answered.
  bool has_dialled(NodeId node) const;   // With success or without.
  bool has_exited(NodeId node);          // Asked again and again.
  // The other end of another agent's watch. It stays open until that node has another.
  void adopt(NodeId node, Fd socket);

 private:
  struct Line {
    Incarnation incarnation{};
    Fd socket;
    Instant look_at;        // kNever during a dial.
    Incarnation dialled{};  // Whom the last dial was for, with success or without.
    bool failed_after_close = false;
  };
  void dial(NodeId node, Line& line);

  const NodeId self_;
  const View& view_;
  Dialler& dialler_;
  std::map<NodeId, Line> lines_;
  std::map<NodeId, Fd> adopted_;
};

}  // namespace ferry
