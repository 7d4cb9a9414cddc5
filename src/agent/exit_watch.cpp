#include "agent/exit_watch.h"

#include <poll.h>
#include <sys/socket.h>

namespace ferry {
namespace {

// POLLRDHUP alone once the other end has closed, and with more after a reset.
short news_of(const Fd& socket) {
  pollfd look{socket.get(), POLLRDHUP};
  poll(&look, 1, 0);
  return look.revents;
}

}  // namespace

// A dial that fails is repeated only rarely, since it may have failed for want of a descriptor.
// The node's next agent is dialled at once.
void ExitWatch::watch(NodeId node, Instant now) {
  const NodeInfo& info = view_.node(node);
  Line& line = lines_[node];
  if (line.look_at == kNever || (line.dialled == info.incarnation && now < line.look_at)) return;
  line.look_at = now + view_.rules().lease;
  if (line.socket && line.incarnation == info.incarnation && news_of(line.socket) == 0) return;
  dial(node, line);
}

void ExitWatch::dial(NodeId node, Line& line) {
  const NodeInfo& info = view_.node(node);
  line.look_at = kNever;
  line.dialled = info.incarnation;
  const AgentName from{self_, kChannel, view_.node(self_).incarnation}, to{node, kChannel, info.incarnation};
  dialler_.dial_directly(info.endpoint, from, to, [this, &line, incarnation = info.incarnation](Fd socket) {
    line.look_at = Clock::now() + (socket ? view_.rules().lease : view_.rules().expel);
    line.failed_after_close = !socket && news_of(line.socket) == POLLRDHUP;
    if (socket) line.incarnation = incarnation, line.socket = std::move(socket);
  });
}

bool ExitWatch::has_dialled(NodeId node) const { return lines_.contains(node) && lines_.at(node).look_at != kNever; }

bool ExitWatch::has_exited(NodeId node) {
  const auto found = lines_.find(node);
  if (found == lines_.end() || found->second.incarnation != view_.node(node).incarnation) return false;
  Line& line = found->second;
  if (!line.failed_after_close && line.look_at != kNever && news_of(line.socket) == POLLRDHUP) dial(node, line);
  return line.failed_after_close;
}

// The earlier one is reset, since to close it in good order would say that this agent has ended.
void ExitWatch::adopt(NodeId node, Fd socket) {
  const Fd earlier = std::exchange(adopted_[node], std::move(socket));
  const linger reset{.l_onoff = 1};
  if (earlier) setsockopt(earlier.get(), SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
}

}  // namespace ferry
