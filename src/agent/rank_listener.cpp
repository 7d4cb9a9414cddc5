#include "agent/rank_listener.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "base/descriptors.h"

namespace ferry {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr std::uint32_t kMostTries = 5s / kRetryDelay;

}  // namespace

Reception::Reception(Poller& poller, Fd listener, const NodeMemory& memory, const Layout& layout,
                     std::function<void(std::uint32_t)> on_exit, std::function<void(Rank, DialRequest)> on_dial)
    : poller_(poller),
      listener_(std::move(listener)),
      memory_(memory),
      layout_(layout),
      on_exit_(std::move(on_exit)),
      on_dial_(std::move(on_dial)),
      taken_(memory.shape().seats) {
  or_throw(fcntl(listener_.get(), F_SETFL, O_NONBLOCK), "the ranks' socket");
  poller_.add(listener_.get(), on_listener_);
}

// Returns whether there was a caller.
bool Reception::admit() {
  Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!socket) {
    if (errno != EAGAIN) wait_for_descriptors();
    return false;
  }
  failed_tries_ = 0;
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.uid != geteuid()) return true;
  Guest& guest = guests_.emplace_back(Guest{std::move(socket), Fd(syscall(SYS_pidfd_open, peer.pid, 0))});
  guest.on_socket = [this, &guest](std::uint32_t) { greet(guest); };
  guest.on_process = [this, &guest](std::uint32_t) { see_off(guest); };
  poller_.add(guest.socket.get(), guest.on_socket);
  if (guest.process) poller_.add(guest.process.get(), guest.on_process);
  return true;
}

// The listener would stay ready, and we would spin. If the shortage lasts, closing it gives the waiting ranks an error.
void Reception::wait_for_descriptors() {
  if (++failed_tries_ < kMostTries) {
    poller_.remove(listener_.get());
    resume_at_ = Clock::now() + kRetryDelay;
    return;
  }
  spdlog::error("cannot let its ranks in: {} (see ulimit -n)", std::strerror(errno));
  poller_.close(listener_);
}

void Reception::close_doors() {
  while (listener_ && admit()) continue;
  if (resume_at_ != kNever) return;
  closing_ = false;
  poller_.close(listener_);
  for (Guest& guest : guests_)
    if (guest.seat < 0) greet(guest);
  for (Rank rank : layout_.ranks_on(memory_.shape().node)) report_exit(rank);
}

void Reception::greet(Guest& guest) {
  if (!guest.socket) return;
  Greeting greeting;
  const ssize_t count = recv(guest.socket.get(), &greeting, sizeof greeting, 0);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (guest.seat >= 0) {
    // A rank closes its socket only when it can no longer touch the memory: on finalising, exec or death.
    if (count <= 0) see_off(guest);
    if (count == sizeof(DialRequest))
      on_dial_(layout_.ranks_on(memory_.shape().node)[guest.seat], load<DialRequest>(&greeting));
    return;
  }
  const bool expected = count == sizeof greeting && greeting.version == kProtocolVersion && is_local(greeting.rank);
  if (!expected || taken_[layout_.seat(Rank(greeting.rank))]) {
    if (count > 0)
      spdlog::warn("refused a rank that is not of this node, came twice, or uses another version of ferry");
    return see_off(guest);
  }
  guest.seat = layout_.seat(Rank(greeting.rank));
  taken_[guest.seat] = true;
  if (!descriptors_.empty()) welcome(guest);
}

void Reception::open(std::vector<int> descriptors) {
  descriptors_ = std::move(descriptors);
  for (const Guest& guest : guests_)
    if (guest.socket && guest.seat >= 0) welcome(guest);
}

void Reception::welcome(const Guest& guest) const {
  const Welcome welcome{NodeMemory::bytes_needed(memory_.shape()), std::uint64_t(guest.seat)};
  if (send_with_descriptors(guest.socket.get(), bytes_of(welcome), descriptors_) >= 0 || errno == EPIPE) return;
  spdlog::error("cannot hand its memory to a rank: {}", std::strerror(errno));
  shutdown(guest.socket.get(), SHUT_RDWR);
}

// If the answer cannot be sent, the rank goes on relaying its gets.
void Reception::answer(Rank rank, DialRequest request, const Fd& connection) const {
  const int descriptor = connection.get();
  for (const Guest& guest : guests_)
    if (guest.socket && guest.seat == layout_.seat(rank))
      send_with_descriptors(guest.socket.get(), bytes_of(request), {&descriptor, connection ? 1u : 0u});
}

void Reception::see_off(Guest& guest) {
  if (!guest.socket) return;
  poller_.close(guest.socket);
  poller_.close(guest.process);
  if (guest.seat >= 0) on_exit_(guest.seat);
}

void Reception::report_exit(Rank rank) {
  if (!is_local(raw(rank)) || taken_[layout_.seat(rank)]) return;
  taken_[layout_.seat(rank)] = true;
  on_exit_(layout_.seat(rank));
}

void Reception::tidy(Instant now) {
  if (now >= resume_at_) {
    resume_at_ = kNever;
    poller_.add(listener_.get(), on_listener_);
  }
  if (closing_ && resume_at_ == kNever) close_doors();
  guests_.remove_if([](const Guest& guest) { return !guest.socket; });
}

}  // namespace ferry
