// In place of tls.cpp and cipher.cpp, in a build without OpenSSL. No handshake succeeds, so nothing is ever sent.
#include <stdexcept>

#include "net/tls/tls.h"

namespace ferry {
namespace {

[[noreturn]] void refuse() {
  throw std::runtime_error(
      "this ferry was built without OpenSSL (libssl and libcrypto), so it cannot encrypt what it sends between "
      "machines. Build it with them, or set FERRY_ENCRYPT=off if you trust the network");
}

}  // namespace

void Tls::prepare() { refuse(); }
void Tls::prepare_with_new_handler() { refuse(); }

void Tls::Release::operator()(ssl_st* /*ssl*/) const {}

Tls::Tls(int socket, Side side, const ConnectionKey& key) : socket_(socket), side_(side), key_(key) {}

// NOLINTBEGIN(readability-convert-member-functions-to-static)
void Tls::send_first_step() {}
Tls::Step Tls::shake_hands() { return Step::failed; }
// NOLINTEND(readability-convert-member-functions-to-static)

std::unique_ptr<Cipher> Cipher::make(const Key& /*key*/, Use /*use*/) { refuse(); }
std::string Cipher::source() { refuse(); }
void expand_secret(const TrafficSecret& /*secret*/, std::string_view /*label*/, MutableBytes /*into*/) { refuse(); }

}  // namespace ferry
