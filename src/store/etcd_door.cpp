#include "store/etcd_door.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <deque>
#include <list>
#include <thread>

#include "base/sys/wakeup.h"
#include "net/poller.h"
#include "net/socket.h"
#include "net/sources.h"
#include "net/strangers.h"

namespace ferry {
namespace {

constexpr Duration kHandshakeLimit = 10s, kRetryDelay = 50ms;
constexpr int kStepsPerTurn = 8;  // Of handshakes. A turn takes one new caller, and an honest one needs three.
constexpr std::uint32_t kAnyChange = EPOLLIN | EPOLLOUT | EPOLLET;

using Context = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;
using Session = std::unique_ptr<SSL, decltype(&SSL_free)>;

// No session is resumed, so every caller shows the key itself.
Context make_context(const EtcdAccess& access) {
  Context context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* tls = context.get();
  if (!tls || SSL_CTX_use_certificate_file(tls, access.cert_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_use_PrivateKey_file(tls, access.key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_load_verify_locations(tls, access.ca_file.c_str(), nullptr) != 1)
    throw std::runtime_error("OpenSSL cannot use the key for the job's etcd");
  SSL_CTX_set_verify(tls, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_min_proto_version(tls, TLS1_2_VERSION);
  // A stranger would choose the group that takes longest. FIPS mode refuses a list of names that has the first.
  std::array groups{NID_X25519, NID_X9_62_prime256v1};
  SSL_CTX_set1_groups(tls, groups.data(), groups.size());
  SSL_CTX_set_session_cache_mode(tls, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(tls, SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(tls, 0);
  SSL_CTX_set_mode(tls, SSL_MODE_RELEASE_BUFFERS);
  return context;
}

// Empty if the member does not listen yet, or its queue is full.
Fd call_socket(const std::string& path) {
  Fd fd(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  return fd && connect(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 ? std::move(fd)
                                                                                                   : Fd();
}

// Each way holds one piece at most, and reads no more until that has gone.
struct Call {
  Fd outer, inner;  // The first is empty once the call has ended, and the second until the caller has shown the key.
  Session tls;
  Instant overdue = Clock::now() + kHandshakeLimit;
  bool is_waiting = false;  // For the next step of its handshake.
  std::string inwards, outwards;
  Poller::Handler handler;
  Sources::Source source;  // While it is a stranger.

  bool must_wait(int result) const {
    const int error = SSL_get_error(tls.get(), result);
    return error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE;
  }

  // Both move all that they can, and return whether the call goes on.
  bool pass_inwards() {
    for (char piece[16 * KiB];;) {
      if (inwards.empty()) {
        const int size = SSL_read(tls.get(), piece, sizeof piece);
        if (size <= 0) return must_wait(size);
        inwards.assign(piece, size);
      }
      const ssize_t sent = send(inner.get(), inwards.data(), inwards.size(), MSG_NOSIGNAL);
      if (sent < 0) return errno == EAGAIN;
      inwards.erase(0, sent);
    }
  }
  bool pass_outwards() {
    for (char piece[16 * KiB];; outwards.clear()) {
      if (outwards.empty()) {
        const ssize_t size = recv(inner.get(), piece, sizeof piece, 0);
        if (size < 0) return errno == EAGAIN;
        if (size == 0) return SSL_shutdown(tls.get()), false;
        outwards.assign(piece, size);
      }
      if (const int sent = SSL_write(tls.get(), outwards.data(), outwards.size()); sent <= 0) return must_wait(sent);
    }
  }
};

}  // namespace

class EtcdDoor::Loop {
 public:
  Loop(Endpoint at, const std::string& members_socket, const EtcdAccess& access)
      : members_socket_(members_socket), context_(make_context(access)), listener_(listen_on_held_port(at)) {}

 private:
  using Calls = std::list<Call>;

  void run(std::stop_token stop) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);  // OpenSSL's writes raise SIGPIPE.
    const std::stop_callback wake(stop, [this] { wakeup_.signal(); });
    Poller::Handler on_wakeup = [](std::uint32_t) {}, on_listener = [this](std::uint32_t) { accept_at_ = {}; };
    poller_.add(wakeup_.fd(), on_wakeup);
    poller_.add(listener_.get(), on_listener, EPOLLIN | EPOLLET);
    while (!stop.stop_requested()) {
      const Instant until = std::min(accept_at_, strangers_.empty() ? kNever : strangers_.front().overdue);
      poller_.wait(waiting_.empty() ? until - Clock::now() : 0s, [] {});
      for (int steps = 0; steps < kStepsPerTurn && !waiting_.empty(); ++steps) shake_hands_with_next();
      if (Clock::now() >= accept_at_) accept_one();
      const std::size_t most = most_strangers(kSharesOfOtherPort);
      while (strangers_.size() > most) end(strangers_, Sources::first_to_go(strangers_, &Call::source));
      while (!strangers_.empty() && Clock::now() >= strangers_.front().overdue) end(strangers_, strangers_.begin());
      ended_.clear();
    }
  }

  // One at a time, so that newcomers cannot push out a caller whose answer has come.
  void accept_one() {
    Fd socket = accept_tcp(listener_.get());
    if (!socket) {
      accept_at_ = errno == EAGAIN ? kNever : Clock::now() + kRetryDelay;
      return;
    }
    const int on = 1;
    setsockopt(socket.get(), SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
    Session tls(SSL_new(context_.get()), SSL_free);
    if (!tls || SSL_set_fd(tls.get(), socket.get()) != 1) return;
    const auto call = strangers_.insert(strangers_.end(), Call{std::move(socket), {}, std::move(tls)});
    call->source = sources_.of(call->outer);
    call->handler = [this, call](std::uint32_t) { serve(call); };
    poller_.add(call->outer.get(), call->handler, kAnyChange);
  }

  void serve(Calls::iterator call) {
    if (call->inner) {
      ERR_clear_error();
      if (!call->pass_outwards() || !call->pass_inwards()) end(admitted_, call);
    } else if (call->outer && !std::exchange(call->is_waiting, true)) {
      waiting_.push_back(call);
    }
  }

  void shake_hands_with_next() {
    const Calls::iterator call = waiting_.front();
    waiting_.pop_front();
    call->is_waiting = false;
    ERR_clear_error();
    const int result = SSL_accept(call->tls.get());
    if (result != 1 && call->must_wait(result)) return;
    if (result != 1 || !(call->inner = call_member())) return end(strangers_, call);
    call->source.reset();
    admitted_.splice(admitted_.end(), strangers_, call);
    poller_.add(call->inner.get(), call->handler, kAnyChange);
    serve(call);
  }

  // If the member's folder is emptied, the log can leave it only while it is reached. A descriptor outlasts the name.
  Fd call_member() {
    if (!socket_file_) socket_file_ = Fd(open(members_socket_.c_str(), O_PATH | O_CLOEXEC));
    Fd inner = call_socket(members_socket_);
    if (!inner && socket_file_) inner = call_socket("/proc/self/fd/" + std::to_string(socket_file_.get()));
    return inner;
  }

  void end(Calls& from, Calls::iterator call) {
    if (call->is_waiting) std::erase(waiting_, call);
    poller_.close(call->outer);
    poller_.close(call->inner);
    ended_.splice(ended_.end(), from, call);
  }

  const std::string members_socket_;
  Fd socket_file_;
  const Context context_;
  const Fd listener_;
  const Wakeup wakeup_;
  Poller poller_;
  Sources sources_;
  Calls strangers_, admitted_;  // Oldest first.
  Calls ended_;                 // The poller may still call their handlers.
  // Handshakes take time, so they take turns. Those who have been admitted wait only for a few.
  std::deque<Calls::iterator> waiting_;
  Instant accept_at_ = kNever;
  std::jthread thread_{[this](std::stop_token stop) { run(stop); }};
};

EtcdDoor::EtcdDoor(Endpoint at, const std::string& members_socket, const EtcdAccess& access)
    : loop_(std::make_unique<Loop>(at, members_socket, access)) {}
EtcdDoor::~EtcdDoor() = default;

}  // namespace ferry
