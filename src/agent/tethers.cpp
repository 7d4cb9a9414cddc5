#include "agent/tethers.h"

#include <sys/socket.h>

namespace ferry {

void Tethers::poll(Instant now) {
  if (self_ == kHost || now < look_at_ || !view_.started() || !view_.is_live(kHost)) return;
  constexpr Duration kLookEvery = 250ms;
  look_at_ = now + kLookEvery;
  if (holds(kHost)) return;
  look_at_ = kNever;
  const NodeInfo& host = view_.node(kHost);
  dialler_.dial(host.endpoint, {self_, kChannel, view_.node(self_).incarnation}, {kHost, kChannel, host.incarnation},
                Rank{}, [=, this](Fd socket) {
                  if (socket) adopt(kHost, std::move(socket));
                  look_at_ = Clock::now() + kLookEvery;
                });
}

bool Tethers::holds(NodeId node) {
  const auto found = sockets_.find(node);
  if (found == sockets_.end()) return false;
  char byte;
  const ssize_t received = recv(found->second.get(), &byte, 1, MSG_DONTWAIT);
  if (received < 0 && (errno == EAGAIN || errno == EINTR)) return true;
  if (received == 0) closed_.insert(node);
  sockets_.erase(found);
  return false;
}

}  // namespace ferry
