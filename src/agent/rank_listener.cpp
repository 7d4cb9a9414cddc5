#include "agent/rank_listener.h"

#include <fcntl.h>
#include <signal.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/sys/descriptors.h"
#include "base/sys/newer_linux.h"
#include "net/local.h"

namespace ferry {
namespace {

constexpr Duration kRetryDelay = 50ms, kLookEvery = 100ms;
constexpr std::uint32_t kMostTries = 5s / kRetryDelay;

}  // namespace

RankListener::RankListener(Poller& poller, Fd listener, const NodeMemory& memory, const Layout& layout,
                           std::function<SeatAnswer(std::uint32_t)> ask, std::function<void(std::uint32_t)> on_exit,
                           std::function<void(Rank, DialRequest)> on_dial)
    : poller_(poller),
      listener_(std::move(listener)),
      memory_(memory),
      layout_(layout),
      ask_(std::move(ask)),
      on_exit_(std::move(on_exit)),
      on_dial_(std::move(on_dial)),
      has_come_(memory.shape().local_ranks) {
  or_throw(fcntl(listener_.get(), F_SETFL, O_NONBLOCK), "the ranks' socket");
  poller_.add(listener_.get(), on_listener_);
}

// Returns whether there was a caller.
bool RankListener::admit() {
  Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!socket) {
    if (errno != EAGAIN) wait_for_descriptors();
    return false;
  }
  failed_tries_ = 0;
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 || peer.uid != geteuid()) return true;
  RankProcess& client =
      clients_.emplace_back(RankProcess{std::move(socket), Fd(newer_linux::pidfd_open(peer.pid)), peer.pid});
  client.on_socket = [this, &client](std::uint32_t) { greet(client); };
  client.on_process = [this, &client](std::uint32_t) { see_off(client); };
  poller_.add(client.socket.get(), client.on_socket);
  if (client.process) poller_.add(client.process.get(), client.on_process);
  if (!client.process) look_at_ = Clock::now();
  return true;
}

// The listener would stay ready, and we would spin. If the shortage lasts, closing it gives the waiting ranks an error.
void RankListener::wait_for_descriptors() {
  if (++failed_tries_ < kMostTries) {
    poller_.remove(listener_.get());
    resume_at_ = Clock::now() + kRetryDelay;
    return;
  }
  spdlog::error("cannot let its ranks in: {} (see ulimit -n)", std::strerror(errno));
  poller_.close(listener_);
}

// The ranks' calls are in the queue already, so one queue's worth has them all. Strangers may fill it up for ever.
void RankListener::close_doors() {
  for (int calls = 0; calls <= kRankBacklog && listener_ && admit(); ++calls) continue;
  if (resume_at_ != kNever) return;
  closing_ = false;
  poller_.close(listener_);
  for (RankProcess& client : clients_)
    if (client.local_rank < 0) greet(client);
  for (Rank rank : layout_.ranks_on(memory_.shape().node)) report_exit(rank);
}

void RankListener::greet(RankProcess& client) {
  if (!client.socket) return;
  Greeting greeting;
  const ssize_t count = recv(client.socket.get(), &greeting, sizeof greeting, 0);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (client.local_rank >= 0) {
    // A rank closes its socket only when it can no longer touch the memory: on finalising, exec or death.
    if (count <= 0) see_off(client);
    if (count == sizeof(DialRequest) && client.is_in)
      on_dial_(layout_.ranks_on(memory_.shape().node)[client.local_rank], load<DialRequest>(&greeting));
    return;
  }
  const bool expected = count == sizeof greeting && greeting.version == kProtocolVersion && is_local(greeting.rank);
  const auto has_seat = [&](const RankProcess& other) {
    return other.socket && other.local_rank == layout_.local_rank(Rank(greeting.rank));
  };
  if (!expected || std::ranges::any_of(clients_, has_seat)) {
    if (count > 0)
      spdlog::warn("refused a rank that is not of this node, came twice, or uses another version of ferry");
    return see_off(client);
  }
  client.local_rank = layout_.local_rank(Rank(greeting.rank));
  has_come_[client.local_rank] = true;
  ask_for(client);
}

void RankListener::open(std::vector<int> descriptors) { descriptors_ = std::move(descriptors); }

void RankListener::send_away() const {
  for (const RankProcess& client : clients_)
    if (client.waits()) send_with_descriptors(client.socket.get(), bytes_of(Welcome{}), {});
}

void RankListener::ask_for(RankProcess& client) {
  const SeatAnswer answer = ask_(client.local_rank);
  if (answer == SeatAnswer::refused) return see_off(client);
  if (answer == SeatAnswer::wait || descriptors_.empty()) return;
  client.is_in = true;
  const Welcome welcome{NodeMemory::bytes_needed(memory_.shape()), std::uint64_t(client.local_rank)};
  if (send_with_descriptors(client.socket.get(), bytes_of(welcome), descriptors_) >= 0 || errno == EPIPE) return;
  spdlog::error("cannot hand its memory to a rank: {}", std::strerror(errno));
  shutdown(client.socket.get(), SHUT_RDWR);
}

// If the answer cannot be sent, the rank goes on relaying its gets.
void RankListener::answer(Rank rank, DialRequest request, const Fd& connection,
                          const std::optional<ConnectionKey>& key) const {
  const DialAnswer answer{request, key.has_value(), key.value_or(ConnectionKey{})};
  const int descriptor = connection.get();
  for (const RankProcess& client : clients_)
    if (client.socket && client.local_rank == layout_.local_rank(rank))
      send_with_descriptors(client.socket.get(), bytes_of(answer), {&descriptor, connection ? 1u : 0u});
}

std::vector<std::pair<Rank, pid_t>> RankListener::processes(const View& view) const {
  std::vector<std::pair<Rank, pid_t>> all;
  for (const RankProcess& client : clients_)
    if (client.socket && client.is_in)
      all.emplace_back(layout_.ranks_on(memory_.shape().node)[client.local_rank], client.pid);
  for (const auto& [rank, pid] : started_)
    if (!has_come_[layout_.local_rank(rank)] && view.failed_at(rank) == 0) all.emplace_back(rank, pid);
  return all;
}

void RankListener::see_off(RankProcess& client) {
  if (!client.socket) return;
  poller_.close(client.socket);
  poller_.close(client.process);
  if (client.local_rank >= 0) on_exit_(client.local_rank);
}

void RankListener::report_start(Rank rank, pid_t pid) {
  if (is_local(raw(rank))) started_[rank] = pid;
}

void RankListener::report_exit(Rank rank) {
  if (!is_local(raw(rank)) || has_come_[layout_.local_rank(rank)]) return;
  has_come_[layout_.local_rank(rank)] = true;
  on_exit_(layout_.local_rank(rank));
}

// A pid of 0 belongs to another namespace. One that has been reused only hides the death.
void RankListener::look_for_processes(Instant now) {
  look_at_ = kNever;
  for (RankProcess& client : clients_) {
    if (client.process || client.pid == 0) continue;
    if (kill(client.pid, 0) != 0 && errno == ESRCH) see_off(client);
    look_at_ = now + kLookEvery;
  }
}

void RankListener::tidy(Instant now) {
  if (now >= resume_at_) {
    resume_at_ = kNever;
    poller_.add(listener_.get(), on_listener_);
  }
  if (closing_ && resume_at_ == kNever) close_doors();
  if (now >= look_at_) look_for_processes(now);
  for (RankProcess& client : clients_)
    if (client.waits()) ask_for(client);
  clients_.remove_if([](const RankProcess& client) { return !client.socket; });
}

}  // namespace ferry
