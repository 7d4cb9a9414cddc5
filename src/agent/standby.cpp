#include "agent/standby.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <map>
#include <mutex>
#include <set>

#include "agent/tethers.h"
#include "base/sys/descriptors.h"
#include "core/liveness/vigil.h"
#include "net/probe.h"
#include "net/socket.h"

namespace ferry {
namespace {

constexpr const char* kCannotStart = "cannot start the standby for the event log";

// The child never bears the agent's name, so nobody who looks for the agent finds it instead.
pid_t fork_as(const char* name) {
  std::array<char, 16> own{};
  prctl(PR_GET_NAME, own.data());
  prctl(PR_SET_NAME, name);
  const pid_t pid = fork();
  if (pid != 0) prctl(PR_SET_NAME, own.data());
  return or_throw(pid, kCannotStart);
}

// A log in memory whose events `first` has had before its listener gets them.
std::unique_ptr<EventLog> make_tapped_log(EventLog::Listener listener,
                                          std::function<void(std::span<const Event>)> first) {
  listener.on_events = [first = std::move(first), then = listener.on_events](std::span<const Event> events) {
    first(events);
    then(events);
  };
  return make_memory_log(std::move(listener));
}

// The shell around the Vigil.
class Watch {
 public:
  Watch(const AgentConfig& config, const Secret& secret)
      : name_{Tethers::kHost, kChannel, Incarnation{config.incarnation}}, secret_(secret), view_(config.node_of) {}

  void await_end_of_agent(const Fd& line) {
    for (pollfd ready{.fd = line.get(), .events = POLLIN};;) {
      if (poll(&ready, 1, -1) < 0) continue;
      std::vector<Fd> tether;
      const auto node = receive_with_descriptors<NodeId>(line.get(), tether);
      if (!node && (ready.revents & POLLHUP) != 0) return;
      if (node && !tether.empty()) tethers_.adopt(*node, std::move(tether[0]));
    }
  }

  void serve(Fd listener, const std::vector<Event>& events) {
    for (const Event& event : events) view_.apply(event);
    applied_ = events.size();
    Vigil vigil(view_, Clock::now());
    if (!vigil.stays(Clock::now(), {})) return;
    const auto make_log = [&](EventLog::Listener to_clients) {
      auto log = make_tapped_log(std::move(to_clients), [this](std::span<const Event> news) {
        const std::scoped_lock lock(mutex_);
        events_.insert(events_.end(), news.begin(), news.end());
      });
      for (const Event& event : events) log->append(event);  // The server has let nobody in yet.
      return log;
    };
    const LogServer server(std::move(listener), secret_, make_log, [this](NodeId asker) {
      const std::scoped_lock lock(mutex_);
      if (raw(asker) < nodes_) askers_.insert(asker);
    });
    do {
      ask_for_words(vigil);
      probe_untethered(vigil);
      for (const Instant until = Clock::now() + Vigil::kLookEvery; Clock::now() < until; dialler_.tidy(Clock::now()))
        poller_.wait(until - Clock::now(), [] {});
      take_news(vigil);
    } while (vigil.stays(Clock::now(), exited()));
  }

 private:
  // In place of a lane. An agent has no use for such a call, and only answers its handshake.
  static constexpr std::uint32_t kChannel = UINT32_MAX - 2;
  static constexpr std::size_t kCallsAtOnce = 4;

  // One word will do, so a large job's nodes are called in turn.
  void ask_for_words(Vigil& vigil) {
    const std::vector<NodeId> nodes = vigil.nodes_with_ranks();
    for (std::size_t call = 0; call < std::min(kCallsAtOnce, nodes.size()); ++call) {
      const NodeId node = nodes[calls_++ % nodes.size()];
      const NodeInfo& info = view_.node(node);
      dialler_.dial(info.endpoint, name_, {node, kChannel, info.incarnation}, Rank{}, [&vigil, node](Fd answered) {
        if (answered) vigil.on_word(node);
      });
    }
  }

  // A firewall can forge a reset, but it cannot close a tether.
  void probe_untethered(const Vigil& vigil) {
    probes_.clear();
    for (const NodeId node : vigil.nodes_with_ranks())
      if (!tethers_.holds(node)) probes_.emplace(node, view_.node(node).endpoint);
  }

  [[nodiscard]] std::vector<NodeId> exited() const {
    std::vector<NodeId> nodes;
    for (const auto& [node, probe] : probes_)
      if (probe.was_reset()) nodes.push_back(node);
    return nodes;
  }

  void take_news(Vigil& vigil) {
    const std::scoped_lock lock(mutex_);
    while (applied_ < events_.size()) view_.apply(events_[applied_++]);
    for (const NodeId asker : std::exchange(askers_, {})) vigil.on_word(asker);
  }

  const AgentName name_;
  const Secret& secret_;
  View view_;
  const std::uint32_t nodes_ = view_.layout().nodes();
  Poller poller_;
  Dialler dialler_{poller_, secret_};
  Tethers tethers_{Tethers::kHost, view_, dialler_};
  std::map<NodeId, Probe> probes_;
  std::size_t calls_ = 0, applied_ = 0;
  std::mutex mutex_;           // Guards the next two.
  std::vector<Event> events_;  // From the first.
  std::set<NodeId> askers_;    // Who have used the log since the last look.
};

}  // namespace

Standby::Standby(const AgentConfig& config)
    : listener_(listen_tcp({config.listen.address})),
      file_(or_throw(memfd_create("event-log", MFD_CLOEXEC), kCannotStart)) {
  std::array<int, 2> ends{};  // Non-blocking, since a stopped standby must not hold up the agent.
  or_throw(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()), kCannotStart);
  Fd of_agent(ends[0]);
  Fd of_standby(ends[1]);
  const Fd nothing(or_throw(open("/dev/null", O_RDWR | O_CLOEXEC), kCannotStart));
  pid_ = fork_as("ferry-standby");
  line_ = std::move(is_this_process() ? of_standby : of_agent);
  if (!is_this_process()) return;
  // Ranks learn of the agent's end when the first two close, and mpirun waits for whoever has the third.
  for (const int inherited : {kLifelineFd, kRankListenerFd, STDERR_FILENO}) dup2(nothing.get(), inherited);
}

std::unique_ptr<LogServer> Standby::serve(const Secret& secret) {
  return std::make_unique<LogServer>(std::move(listener_), secret, [this](EventLog::Listener listener) {
    return make_tapped_log(std::move(listener), std::bind_front(&Standby::record, this));
  });
}

// A standby that lacks an event must never serve, so it is killed before anybody sees that event.
void Standby::record(std::span<const Event> events) {
  const Bytes bytes = std::as_bytes(events);
  if (!is_whole_ || write(file_.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) return;
  is_whole_ = false;
  kill(pid_, SIGKILL);
  spdlog::warn("no room for the standby's copy of the event log, so the job would end with this agent");
}

// If the agent was killed in the midst of an event, nobody has seen that one.
std::vector<Event> Standby::recorded() const {
  std::vector<Event> events;
  for (Event event;;) {
    const auto offset = static_cast<off_t>(events.size() * sizeof event);
    const auto count = static_cast<int>(pread(file_.get(), &event, sizeof event, offset));
    if (or_throw(count, "cannot read the event log") != sizeof event) return events;
    events.push_back(event);
  }
}

void Standby::share_tether(NodeId node, const Fd& tether) const {
  send_with_descriptors(line_.get(), bytes_of(node), std::array{tether.get()});
}

void Standby::dismiss() const {
  kill(pid_, SIGKILL);  // Nobody else reaps it, so this is still its number.
  waitpid(pid_, nullptr, 0);
}

void Standby::stand_by(const AgentConfig& config, const Secret& secret) {
  Watch watch(config, secret);
  watch.await_end_of_agent(line_);
  watch.serve(std::move(listener_), recorded());
}

}  // namespace ferry
