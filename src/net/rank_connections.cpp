#include "net/rank_connections.h"

#include <sys/socket.h>

namespace ferry {

struct Guests::Guest final : Decoder::Sink {
  Guest(Guests& host, Fd socket, const Hello& hello, std::uint32_t number)
      : host(host), hello(hello), number(number), socket(std::move(socket)) {}

  MutableBytes landing(const Message&) override { return {}; }
  void deliver(const Message& message, Payload payload) override {
    if (message.kind != Kind::get) host.drop(*this);
    if (!socket) return;
    Message get = message;
    get.guest = number;
    host.listener_.on_message(hello.from.node, get, std::move(payload));
  }

  Guests& host;
  const Hello hello;
  const std::uint32_t number;
  Fd socket;  // Empty once it is dropped.
  Poller::Handler handler = [this](std::uint32_t events) {
    if (socket && (events & EPOLLOUT) != 0) host.transmit(*this);
    if (socket && (events & ~EPOLLOUT) != 0) host.receive(*this);
  };
  Decoder decoder;
  SendQueue queue;
  bool full = false;  // Waiting for the socket to take more.
};

Guests::Guests(Poller& poller, const NodeFile& file, Links::Listener& listener)
    : poller_(poller), file_(file), listener_(listener) {}

Guests::~Guests() = default;

void Guests::on_view(const View& view) {
  view_ = &view;
  for (auto& [number, guest] : guests_)
    if (!view.is_live(guest->hello.from.node, guest->hello.from.incarnation)) drop(*guest);
}

void Guests::adopt(Fd socket, const Hello& hello) {
  if (!view_->is_live(hello.from.node, hello.from.incarnation)) return;
  for (auto& [number, other] : guests_) {
    if (other->hello.guest != hello.guest) continue;
    if (other->hello.dial > hello.dial) return;
    drop(*other);
  }
  const std::uint32_t number = ++last_number_;
  const auto& guest = guests_[number] = std::make_unique<Guest>(*this, std::move(socket), hello, number);
  poller_.add(guest->socket.get(), guest->handler);
}

// One read in a turn, so that the other connections get theirs.
void Guests::receive(Guest& guest) {
  std::byte bytes[4 * KiB];
  const ssize_t count = recv(guest.socket.get(), bytes, sizeof bytes, MSG_DONTWAIT);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
  if (count > 0 && guest.decoder.feed({bytes, std::size_t(count)}, guest)) return;
  if (guest.decoder.found_damage()) ++file_.memory().entry(guest.hello.from.node).damaged;
  drop(guest);
}

void Guests::send(const Message& reply, Bytes bytes) {
  const auto found = guests_.find(reply.guest);
  if (found == guests_.end() || !found->second->socket) return;
  Guest& guest = *found->second;
  if (guest.queue.size() + sizeof reply + bytes.size() > kGuestWindow) return drop(guest);
  const auto [header, payload] = framer_.frame(reply, bytes);
  guest.queue.append(bytes_of(header));
  guest.full ? guest.queue.append(payload) : transmit(guest, payload);
}

void Guests::transmit(Guest& guest, Bytes tail) {
  if (!guest.queue.flush(guest.socket.get(), tail)) return drop(guest);
  const bool full = guest.queue.size() > 0;
  if (std::exchange(guest.full, full) != full)
    poller_.change(guest.socket.get(), guest.handler, full ? EPOLLIN | EPOLLOUT : EPOLLIN);
}

void Guests::drop(Guest& guest) {
  poller_.close(guest.socket);
  untidy_ = true;
}

void Guests::tidy() {
  if (std::exchange(untidy_, false)) std::erase_if(guests_, [](const auto& entry) { return !entry.second->socket; });
}

}  // namespace ferry
