#include "net/handshake.h"

#include <sys/socket.h>

#include <cerrno>

namespace ferry {

Handshake::Step Handshake::advance(int socket, const Secret& secret) {
  const std::size_t wanted = challenged_ ? sizeof(Signature) : sizeof(Nonce);
  const ssize_t count = recv(socket, answer_.data() + received_, wanted - received_, 0);
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return Step::waiting;
  if (count <= 0) return Step::failed;
  received_ += count;
  if (received_ < wanted) return Step::waiting;
  if (challenged_) return secret.verify(bytes_of(hello_), answer_) ? Step::done : Step::failed;

  challenged_ = true;
  received_ = 0;
  hello_.challenge = load<Nonce>(answer_.data());
  hello_.counter_challenge = random_nonce();
  hello_.protection = protection_for(socket, secret);
  hello_.signature = secret.sign(hello_.signed_part());
  return send(socket, &hello_, sizeof hello_, MSG_NOSIGNAL) == sizeof hello_ ? Step::waiting : Step::failed;
}

}  // namespace ferry
