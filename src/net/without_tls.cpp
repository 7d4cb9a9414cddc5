// In place of tls.cpp, in a build without OpenSSL. No handshake succeeds, so nothing is ever sent.
#include <cerrno>
#include <stdexcept>

#include "net/tls.h"

namespace ferry {

void Tls::prepare() {
  throw std::runtime_error(
      "this ferry was built without OpenSSL (libssl and libcrypto), so it cannot encrypt what it sends between "
      "machines. Build it with them, or set FERRY_ENCRYPT=off if you trust the network");
}
void Tls::prepare_with_new_handler() { prepare(); }

void Tls::Release::operator()(ssl_st* /*ssl*/) const {}

Tls::Tls(int socket, Side /*side*/, const ConnectionKey& key, std::uint64_t records_per_key)
    : socket_(socket), key_(key), records_per_key_(records_per_key), has_failed_(true) {}

// NOLINTBEGIN(readability-convert-member-functions-to-static)
void Tls::send_first_step() {}
Tls::Step Tls::shake_hands() { return Step::failed; }
ssize_t Tls::send(std::span<const iovec> /*parts*/) { return errno = EPROTO, -1; }
ssize_t Tls::receive(MutableBytes /*room*/) { return errno = EPROTO, -1; }
std::size_t Tls::read(MutableBytes /*into*/) { return 0; }
// NOLINTEND(readability-convert-member-functions-to-static)

}  // namespace ferry
