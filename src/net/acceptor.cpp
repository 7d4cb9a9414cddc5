#include "net/acceptor.h"

#include <sys/socket.h>

#include "net/socket.h"
#include "net/strangers.h"

namespace ferry {
namespace {

constexpr Duration kPatience = 20s;

}  // namespace

Acceptor::Acceptor(Poller& poller, const Secret& secret, Endpoint at, Deliver deliver)
    : poller_(poller), secret_(secret), listener_(listen_tcp(at)), deliver_(std::move(deliver)) {}

Endpoint Acceptor::endpoint() const { return local_endpoint(listener_.get()); }

void Acceptor::start(NodeId self, Incarnation incarnation) {
  self_ = self;
  incarnation_ = incarnation;
  poller_.add(listener_.get(), on_listener_);
}

void Acceptor::accept_some() {
  for (int turn = 0; turn < 64; ++turn) {
    Fd socket = accept_tcp(listener_.get());
    if (!socket && (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM)) {
      poller_.remove(listener_.get());  // It would stay ready, and we would spin.
      resume_at_ = Clock::now() + 50ms;
    }
    if (!socket) return;
    const Nonce challenge = random_nonce();
    if (send(socket.get(), &challenge, sizeof challenge, MSG_NOSIGNAL) != sizeof challenge) continue;
    const auto caller = callers_.insert(callers_.end(), Caller{std::move(socket), Clock::now(), challenge});
    caller->handler = [this, caller](std::uint32_t) { listen_to(caller); };
    caller->source = sources_.of(caller->socket);
    poller_.add(caller->socket.get(), caller->handler);
    if (callers_.size() > most_strangers(kSharesOfAgentPort)) dismiss(Sources::first_to_go(callers_, &Caller::source));
  }
}

Fd Acceptor::dismiss(Callers::iterator caller) {
  poller_.remove(caller->socket.get());
  caller->source.reset();
  dismissed_.splice(dismissed_.end(), callers_, caller);
  return std::move(caller->socket);
}

void Acceptor::listen_to(Callers::iterator place) {
  Caller& caller = *place;
  if (!caller.socket) return;
  const Hello& hello = caller.hello;
  const ssize_t count = recv(caller.socket.get(), reinterpret_cast<char*>(&caller.hello) + caller.received,
                             sizeof hello - caller.received, 0);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (count > 0) {
    caller.received += count;
    if (caller.received < sizeof hello) return;
  }

  Fd socket = dismiss(place);
  const bool proved = count > 0 && hello.version == kProtocolVersion && hello.challenge == caller.challenge &&
                      secret_.verify(hello.signed_part(), hello.signature) && is_agreed(hello.protection, secret_);
  if (!proved || hello.to != AgentName{self_, hello.from.channel, incarnation_}) return;
  if (hello.only_from != Endpoint{} && hello.only_from != peer_endpoint(socket.get())) return;
  const Signature proof = secret_.sign(bytes_of(hello));
  if (send(socket.get(), &proof, sizeof proof, MSG_NOSIGNAL) == sizeof proof) deliver_(std::move(socket), hello);
}

void Acceptor::tidy(Instant now) {
  if (now >= resume_at_) {
    resume_at_ = kNever;
    poller_.add(listener_.get(), on_listener_);
  }
  while (!callers_.empty() && now - callers_.front().since > kPatience) dismiss(callers_.begin());
  dismissed_.clear();
}

}  // namespace ferry
