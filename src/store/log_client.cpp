#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <thread>

#include "base/sys/wakeup.h"
#include "net/socket.h"
#include "store/embedded.h"
#include "store/log_wire.h"

namespace ferry {
namespace {

using namespace log_wire;

constexpr auto kHandshakeLimit = 5s;
constexpr auto kFirstPause = 10ms, kLongestPause = 500ms;
constexpr std::size_t kMostQuestions = 64;

// TCP backs off for minutes after a cut. A fresh connection is back as soon as the network is.
void give_up_on_silence(int fd) {
  const int on = 1, idle_s = 5, interval_s = 1, unacknowledged_ms = 8000;
  setsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
  setsockopt(fd, IPPROTO_TCP, TCP_KEEPIDLE, &idle_s, sizeof idle_s);
  setsockopt(fd, IPPROTO_TCP, TCP_KEEPINTVL, &interval_s, sizeof interval_s);
  setsockopt(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, &unacknowledged_ms, sizeof unacknowledged_ms);
}

class LogClient final : public EventLog {
 public:
  LogClient(Endpoint server, const Secret& secret, Listener listener, std::uint64_t known, NodeId asker)
      : server_(server), secret_(secret), listener_(std::move(listener)), asker_(asker), delivered_(known) {}

  void append(const Event& event) override {
    const std::lock_guard lock(mutex_);
    unlanded_.push_back(event);
    wakeup_.signal();
  }

  void confirm(Instant asked) override {
    const std::lock_guard lock(mutex_);
    if (questions_.size() == kMostQuestions) questions_.pop_front();
    questions_.push_back(asked);
    wakeup_.signal();
  }

 private:
  void run(std::stop_token stop) {
    const std::stop_callback wake(stop, [this] { wakeup_.signal(); });
    for (auto pause = kFirstPause; !stop.stop_requested(); pause = std::min(2 * pause, kLongestPause)) {
      if (Fd fd = dial_tcp(server_)) {
        give_up_on_silence(fd.get());
        Stream stream(std::move(fd));
        if (shake_hands(stream, stop)) {
          const std::uint64_t before = delivered_;
          const bool intact = converse(stream, stop);
          if (!intact) listener_.on_damage();
          if (intact || delivered_ > before) pause = kFirstPause;
        }
      }
      for (const Instant until = Clock::now() + pause; Clock::now() < until && !stop.stop_requested();)
        wait(nullptr, until);
    }
  }

  // The stream's events, which are 0 unless it has something to read.
  int wait(Stream* stream, Instant until) {
    pollfd fds[] = {{.fd = wakeup_.fd(), .events = POLLIN}, {.fd = stream ? stream->fd() : -1, .events = POLLIN}};
    if (stream && stream->has_unsent()) fds[1].events |= POLLOUT;
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(std::max<Duration>(until - Clock::now(), 0s));
    poll(fds, 2, until == kNever ? -1 : static_cast<int>(left.count()));
    if (fds[0].revents) wakeup_.clear();
    return fds[1].revents & ~POLLOUT;
  }

  // Returns what `look` finds, as soon as that is something.
  template <class Look>
  std::invoke_result_t<Look> await(Stream& stream, std::stop_token stop, Look look) {
    for (const Instant until = Clock::now() + kHandshakeLimit; Clock::now() < until && !stop.stop_requested();) {
      stream.send();
      const int events = wait(&stream, until);
      if ((events & POLLERR) != 0 || (events != 0 && !stream.receive())) break;  // As in Links::on_ready.
      if (auto found = look()) return found;
    }
    return {};
  }

  bool shake_hands(Stream& stream, std::stop_token stop) {
    const auto challenge = await(stream, stop, [&] { return stream.take<Challenge>(); });
    if (!challenge) return false;
    const Protection protection = protection_for(stream.fd(), secret_);
    Transcript transcript{Transcript::Signer::client, *challenge, random_nonce(), delivered_, server_, protection};
    stream.put(Hello{transcript.from_client, delivered_, secret_.sign(bytes_of(transcript)), protection});
    const auto signature = await(stream, stop, [&] { return stream.take<Signature>(); });
    transcript.signer = Transcript::Signer::server;
    if (!signature || !secret_.verify(bytes_of(transcript), *signature)) return false;
    stream.protect(transcript, secret_, Tls::Side::dialler);
    return !stream.is_securing() || await(stream, stop, [&] { return !stream.is_securing(); });
  }

  // Returns false if it ended because a message was damaged.
  bool converse(Stream& stream, std::stop_token stop) {
    sent_ = 0;
    do {
      if (!deliver(stream)) return false;
      const bool last_turn = stop.stop_requested();
      if (!stream.has_unsent()) put_requests(stream);
      stream.send();
      if (last_turn) return true;
    } while (!wait(&stream, stop.stop_requested() || has_requests_for(stream) ? Clock::now() : kNever) ||
             stream.receive());
    return true;
  }

  bool has_requests_for(const Stream& stream) {
    const std::lock_guard lock(mutex_);
    return !stream.has_unsent() && (sent_ < unlanded_.size() || !questions_.empty());
  }

  void put_requests(Stream& stream) {
    const std::lock_guard lock(mutex_);
    for (; sent_ < unlanded_.size(); ++sent_) stream.put(Message{Message::Kind::event, {}, unlanded_[sent_]});
    for (Instant asked : std::exchange(questions_, {}))
      stream.put(Message{Message::Kind::confirm, asked, {.author = asker_}});
  }

  // Returns false if either end has found damage.
  bool deliver(Stream& stream) {
    std::vector<Event> events;
    std::vector<Instant> answers;
    bool server_found_damage = false;
    while (const auto message = stream.take_message()) {
      if (message->kind == Message::Kind::event)
        events.push_back(message->event);
      else if (message->kind == Message::Kind::damage)
        server_found_damage = true;
      else
        answers.push_back(message->asked);
      if (server_found_damage) break;
    }
    delivered_ += events.size();
    forget_landed(events);
    if (!events.empty()) listener_.on_events(events);
    for (Instant asked : answers) listener_.on_confirmed(asked);
    return !server_found_damage && !stream.found_damage();
  }

  void forget_landed(std::span<const Event> events) {
    const std::lock_guard lock(mutex_);
    for (const Event& event : events) {
      if (unlanded_.empty() || unlanded_.front() != event) continue;
      unlanded_.pop_front();
      if (sent_ > 0) --sent_;
    }
  }

  const Endpoint server_;
  const Secret secret_;
  const Listener listener_;
  const NodeId asker_;
  const Wakeup wakeup_;
  std::uint64_t delivered_;
  std::size_t sent_ = 0;  // How many of unlanded_ went out on this connection.

  std::mutex mutex_;
  std::deque<Event> unlanded_;  // Appended, but not yet seen in the log.
  std::deque<Instant> questions_;

  std::jthread thread_{[this](std::stop_token stop) { run(stop); }};
};

}  // namespace

std::unique_ptr<EventLog> connect_to_log(Endpoint server, const Secret& secret, EventLog::Listener listener,
                                         std::uint64_t known, NodeId asker) {
  return std::make_unique<LogClient>(server, secret, std::move(listener), known, asker);
}

}  // namespace ferry
