#include "launcher/entry_watch.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/sys/descriptors.h"
#include "base/sys/newer_linux.h"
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
  listen();
  return std::exchange(arrivals_, {});
}

pid_t EntryWatch::adopt_program(Rank rank) {
  listen();
  Program& program = programs_[rank];
  const bool is_in_job = program.has_joined && !program.has_said_end && program.pid != program.child;
  if (!is_in_job || newer_linux::wait_status_of(program.process.get()) || !is_child(program.pid)) return 0;
  return program.child = program.pid;
}

// An older kernel tells only the parent how a process has ended. There the program was killed if it has gone without a
// word, unless its wrapper passes on a status that no signal gives, as that of _exit(3).
Exit EntryWatch::exit_of(Rank rank, Exit of_child) {
  listen();
  const Program program = std::exchange(programs_[rank], {});
  if (program.pid == 0 || program.pid == program.child || program.runs()) return of_child;
  if (const std::optional<int> status = newer_linux::wait_status_of(program.process.get()))
    return Exit{*status}.by_signal() ? Exit{*status} : of_child;
  const bool is_own_status = of_child.code() > 0 && of_child.code() <= 128;
  if (program.has_said_end || is_own_status || of_child.by_signal()) return of_child;
  return program.has_joined || of_child.code() != 0 ? Exit{Exit::kUnknownSignal} : of_child;
}

// A number that has been reused only hides the death.
bool EntryWatch::Program::runs() const { return pid != 0 && kill(pid, 0) == 0; }

// A rank's calls are heard in their order, since it has spoken in one before it makes the next.
void EntryWatch::listen() {
  for (int calls = 0; listener_ && calls <= kRankBacklog; ++calls) {
    Fd caller(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    callers_.remove_if([this](const Fd& earlier) { return hear(earlier); });
    if (!caller) break;
    if (is_of_same_user(caller) && !hear(caller)) callers_.push_back(std::move(caller));
  }
}

// Returns whether the call is over. The program's children and the wrapper's other steps may call too.
bool EntryWatch::hear(const Fd& caller) {
  if (pollfd ready{.fd = caller.get(), .events = POLLIN, .revents = 0}; poll(&ready, 1, 0) != 1) return false;
  std::vector<Fd> process;
  const std::optional<RankCall> call = receive_with_descriptors<RankCall>(caller.get(), process);
  ucred peer{};
  socklen_t size = sizeof peer;
  if (!call || getsockopt(caller.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return true;
  if (call->kind == RankCall::Kind::enters) arrivals_.push_back(peer.pid);
  const auto found = programs_.find(Rank{call->rank});
  if (found == programs_.end()) return true;
  Program& program = found->second;
  if (call->kind == RankCall::Kind::ends && program.pid == peer.pid) program.has_said_end = true;
  const bool joins = call->kind == RankCall::Kind::joins, loads = call->kind == RankCall::Kind::loads;
  const bool is_free = program.has_joined ? joins && !program.runs() : joins || (loads && !program.runs());
  if (is_free && !(program.has_joined && program.pid == program.child)) {
    program = {.child = program.child, .pid = peer.pid, .has_joined = joins};
    if (peer.pid != program.child && !process.empty()) program.process = std::move(process[0]);
  }
  return true;
}

}  // namespace ferry
