#include "launcher/entry_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include "net/local.h"

namespace ferry {

// The file goes by its path, since a wrapper may close descriptors. Ranks can do without it.
std::string EntryWatch::setting(bool is_newcomer) {
  if (!listener_) {
    listener_ = listen_for_ranks(name_);
    or_throw(fcntl(listener_.get(), F_SETFL, O_NONBLOCK), "the ranks' socket");
    notes_ = Fd(memfd_create(name_.c_str(), MFD_CLOEXEC));
  }
  return fmt::format("FERRY_NEWCOMERS={:d} /proc/{}/fd/{} {}", is_newcomer, getpid(), notes_.get(), name_);
}

std::vector<pid_t> EntryWatch::take_arrivals() {
  std::vector<pid_t> come;
  for (int calls = 0; listener_ && calls <= kRankBacklog; ++calls) {
    const Fd caller(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!caller) break;
    ucred peer{};
    socklen_t size = sizeof peer;
    if (is_of_same_user(caller) && getsockopt(caller.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0)
      come.push_back(peer.pid);
  }
  return come;
}

}  // namespace ferry
