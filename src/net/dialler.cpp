#include "net/dialler.h"

#include "net/socket.h"

namespace ferry {
namespace {

constexpr Duration kPatience = 5s;

}  // namespace

void Dialler::dial(Endpoint endpoint, AgentName from, AgentName to, Rank rank, DeliverWithKey deliver) {
  begin(dial_tcp(endpoint), {.from = from, .to = to, .rank_connection = raw(rank) + 1}, std::move(deliver));
}

void Dialler::dial_directly(Endpoint endpoint, AgentName from, AgentName to, Deliver deliver) {
  Fd socket = dial_tcp(endpoint);
  const Hello hello{.from = from, .to = to, .only_from = local_endpoint(socket.get())};
  begin(std::move(socket), hello, [=](Fd connected, const auto& /*key*/) { deliver(std::move(connected)); });
}

void Dialler::begin(Fd socket, Hello hello, DeliverWithKey deliver) {
  if (!socket) return deliver({}, {});
  hello.dial = ++dials_;
  Call& call = calls_.emplace_back(Call{std::move(socket), Clock::now(), Handshake(hello), std::move(deliver)});
  call.handler = [this, &call](std::uint32_t events) {
    if ((events & EPOLLERR) != 0) return end(call, false);  // As in Links::on_ready.
    const Handshake::Step step = call.handshake.advance(call.socket.get(), secret_);
    if (step != Handshake::Step::waiting) end(call, step == Handshake::Step::done);
  };
  poller_.add(call.socket.get(), call.handler);
}

void Dialler::end(Call& call, bool succeeded) {
  Fd socket = std::move(call.socket);
  poller_.remove(socket.get());
  call.deliver(succeeded ? std::move(socket) : Fd(), call.handshake.key(secret_));
}

void Dialler::tidy(Instant now) {
  for (Call& call : calls_)
    if (call.socket && now - call.since > kPatience) end(call, false);
  calls_.remove_if([](const Call& call) { return !call.socket; });
}

}  // namespace ferry
