// A client is a position in the server's copy of the log, so a slow one costs no memory and delays nobody.
#include <linux/sockios.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/sys/wakeup.h"
#include "net/socket.h"
#include "net/sources.h"
#include "net/strangers.h"
#include "store/embedded.h"
#include "store/log_wire.h"

namespace ferry {
namespace {

using namespace log_wire;

constexpr auto kHandshakeLimit = 10s;
constexpr std::size_t kMostQuestions = 64, kEventsPerSend = 256;
// After telling n clients the news, the server gathers more for n times this. Otherwise n joins cost n * n wake-ups.
constexpr auto kGatherPerClient = 50us;
constexpr auto kFarewellPatience = 250ms;

using Key = std::uint64_t;  // Never reused, unlike a descriptor.
constexpr Key kWakeupKey = 0, kListenerKey = 1;

// Questions are answered in rounds: one call of the backing's confirm() answers all that came before it.
using Round = std::int64_t;
struct Question {
  Instant asked;
  Round round;
};

struct Client {
  Stream stream;
  Challenge challenge = random_nonce();
  std::uint64_t next_event = 0;
  std::deque<Question> questions;
  bool blocked = false;  // Its socket is full.
  bool has_signed = false;
};

struct Stranger {
  Instant overdue;
  Sources::Source source;
};

}  // namespace

class LogServer::Loop {
 public:
  Loop(Fd listener, const Secret& secret, const LogFactory& backing, OnAsker on_asker)
      : secret_(secret),
        on_asker_(std::move(on_asker)),
        listener_(std::move(listener)),
        endpoint_(local_endpoint(listener_.get())) {
    watch(EPOLL_CTL_ADD, wakeup_.fd(), kWakeupKey, EPOLLIN);
    watch(EPOLL_CTL_ADD, listener_.get(), kListenerKey, EPOLLIN | EPOLLET);
    backing_ = backing({.on_events = [this](std::span<const Event> events) { post(events, 0); },
                        .on_confirmed = [this](Instant round) { post({}, round.time_since_epoch().count()); }});
    thread_ = std::jthread([this](std::stop_token stop) { run(stop); });
  }

  ~Loop() {
    thread_.request_stop();
    wakeup_.signal();
    thread_.join();
    backing_.reset();
    say_farewell();
  }

  Endpoint endpoint() const { return endpoint_; }

 private:
  void post(std::span<const Event> events, Round confirmed) {
    const std::lock_guard lock(mutex_);
    posted_.insert(posted_.end(), events.begin(), events.end());
    posted_round_ = std::max(posted_round_, confirmed);
    wakeup_.signal();
  }

  void watch(int operation, int fd, Key key, std::uint32_t events) {
    epoll_event event{.events = events, .data = {.u64 = key}};
    epoll_ctl(epoll_.get(), operation, fd, &event);
  }

  void run(std::stop_token stop) {
    std::array<epoll_event, 256> ready;
    while (!stop.stop_requested()) {
      const int count = epoll_wait(epoll_.get(), ready.data(), ready.size(), timeout_ms());
      for (const epoll_event& event : std::span(ready.data(), std::max(count, 0))) {
        if (event.data.u64 == kWakeupKey) {
          wakeup_.clear();
          has_news_ = true;
        } else if (event.data.u64 == kListenerKey) {
          has_callers_ = true;
        } else {
          serve(event.data.u64);
        }
      }
      if (has_callers_) accept_callers();
      while (!strangers_.empty() && strangers_.begin()->second.overdue < Clock::now()) drop(strangers_.begin()->first);
      if (std::exchange(has_questions_, false)) backing_->confirm(Instant{Duration{open_round_++}});
      if (has_news_ && Clock::now() >= gather_until_) spread_news();
    }
  }

  int timeout_ms() const {
    if (!has_news_) return has_callers_ ? 10 : strangers_.empty() ? -1 : 1000;
    return std::chrono::ceil<std::chrono::milliseconds>(std::max<Duration>(gather_until_ - Clock::now(), 0s)).count();
  }

  void accept_callers() {
    for (int i = 0; i < 64; ++i) {
      Fd fd = accept_tcp(listener_.get());
      if (!fd && errno == EAGAIN) {
        has_callers_ = false;
        return;
      }
      const bool crowded = !fd || strangers_.size() >= most_strangers(kSharesOfLogPort);
      const auto source_of = [](const auto& entry) -> const Sources::Source& { return entry.second.source; };
      if (crowded && !strangers_.empty()) drop(Sources::first_to_go(strangers_, source_of)->first);
      if (!fd) return;
      const Key key = next_key_++;
      watch(EPOLL_CTL_ADD, fd.get(), key, EPOLLIN);
      strangers_[key] = {Clock::now() + kHandshakeLimit, sources_.of(fd)};
      Client& client = clients_.emplace(key, Client{Stream(std::move(fd))}).first->second;
      client.stream.put(client.challenge);
      client.stream.send();
    }
  }

  void drop(Key key) {
    // Closing is not enough while a child of this process, between fork and exec, shares the socket.
    watch(EPOLL_CTL_DEL, clients_.at(key).stream.fd(), key, 0);
    clients_.erase(key);
    strangers_.erase(key);
  }

  void serve(Key key) {
    const auto found = clients_.find(key);
    if (found == clients_.end()) return;
    Client& client = found->second;
    const bool was_damaged = client.stream.found_damage();
    if (!client.stream.receive()) return drop(key);
    if (strangers_.contains(key)) {
      const auto hello = client.has_signed ? std::nullopt : client.stream.take<Hello>();
      if (hello && !welcome(client, *hello)) return drop(key);
      if (!client.has_signed || client.stream.is_securing()) return;
      strangers_.erase(key);
    }
    while (const auto message = client.stream.take_message()) {
      if (message->kind == Message::Kind::event) {
        backing_->append(message->event);
        continue;
      }
      if (on_asker_) on_asker_(message->event.author);
      // The oldest are kept because they are the next to be answered.
      if (client.questions.size() == kMostQuestions) client.questions.pop_back();
      client.questions.push_back({message->asked, open_round_});
      has_questions_ = true;
    }
    if (client.stream.found_damage() && !was_damaged) client.stream.put(Message{Message::Kind::damage});
    update(key, client);
  }

  bool welcome(Client& client, const Hello& hello) {
    Transcript transcript{Transcript::Signer::client, client.challenge, hello.challenge, hello.next_event, endpoint_};
    transcript.protection = hello.protection;
    if (!secret_.verify(bytes_of(transcript), hello.signature) || !is_agreed(hello.protection, secret_)) return false;
    transcript.signer = Transcript::Signer::server;
    client.stream.put(secret_.sign(bytes_of(transcript)));
    client.stream.send();
    client.stream.protect(transcript, secret_, Tls::Side::acceptor);
    client.has_signed = true;
    client.next_event = hello.next_event;
    return true;
  }

  void spread_news() {
    const std::size_t known = events_.size();
    {
      const std::lock_guard lock(mutex_);
      events_.insert(events_.end(), posted_.begin(), posted_.end());
      posted_.clear();
      confirmed_round_ = posted_round_;
    }
    for (auto& [key, client] : clients_)
      if (!client.blocked && !strangers_.contains(key)) update(key, client);
    has_news_ = false;
    gather_until_ = Clock::now() + (events_.size() > known ? kGatherPerClient : 1us) * clients_.size();
  }

  // Sends until the client is up to date or its socket is full. An answer follows all the events that it vouches for.
  void update(Key key, Client& client) {
    Stream& stream = client.stream;
    for (stream.send(); !stream.has_unsent(); stream.send()) {
      for (std::size_t n = 0; n < kEventsPerSend && client.next_event < events_.size(); ++n)
        stream.put(Message{Message::Kind::event, {}, events_[client.next_event++]});
      for (auto& questions = client.questions;
           client.next_event >= events_.size() && !questions.empty() && questions.front().round <= confirmed_round_;
           questions.pop_front())
        stream.put(Message{Message::Kind::confirm, questions.front().asked});
      if (!stream.has_unsent()) break;
    }
    if (std::exchange(client.blocked, stream.has_unsent()) != stream.has_unsent())
      watch(EPOLL_CTL_MOD, stream.fd(), key, client.blocked ? EPOLLIN | EPOLLOUT : EPOLLIN);
  }

  // Closing a socket may discard what it has not sent, so wait for as long as the clients' systems keep taking it.
  void say_farewell() {
    while (!strangers_.empty()) drop(strangers_.begin()->first);
    spread_news();
    std::size_t previous = 0;
    for (Instant until = kNever; Clock::now() < until; std::this_thread::sleep_for(1ms)) {
      std::size_t owed = 0;
      for (auto& [key, client] : clients_) {
        update(key, client);
        int queued = 0;
        if (!client.stream.receive() || ioctl(client.stream.fd(), SIOCOUTQ, &queued) < 0) continue;
        owed += queued + sizeof(CheckedMessage) * (events_.size() - std::min(client.next_event, events_.size()));
      }
      if (owed == 0) return;
      if (std::exchange(previous, owed) != owed) until = Clock::now() + kFarewellPatience;
    }
  }

  const Secret secret_;
  const OnAsker on_asker_;
  const Fd listener_;
  const Endpoint endpoint_;
  const Fd epoll_{or_throw(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  const Wakeup wakeup_;

  std::mutex mutex_;  // Guards what the backing's thread posts.
  std::vector<Event> posted_;
  Round posted_round_ = 0;

  std::vector<Event> events_;
  std::map<Key, Client> clients_;
  Sources sources_;
  std::map<Key, Stranger> strangers_;  // Clients that still shake hands, oldest first.
  Key next_key_ = kListenerKey + 1;
  Round open_round_ = 1, confirmed_round_ = 0;
  bool has_callers_ = false, has_questions_ = false, has_news_ = false;
  Instant gather_until_;

  std::unique_ptr<EventLog> backing_;
  std::jthread thread_;
};

LogServer::LogServer(Endpoint listen, const Secret& secret, const LogFactory& backing)
    : LogServer(listen_tcp(listen), secret, backing) {}
LogServer::LogServer(Fd listener, const Secret& secret, const LogFactory& backing, OnAsker on_asker)
    : loop_(std::make_unique<Loop>(std::move(listener), secret, backing, std::move(on_asker))) {}
LogServer::~LogServer() = default;
Endpoint LogServer::endpoint() const { return loop_->endpoint(); }

}  // namespace ferry
