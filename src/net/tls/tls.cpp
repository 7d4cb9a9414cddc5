#include "net/tls/tls.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <cstdlib>
#include <cstring>
#include <new>
#include <utility>

#include "base/sys/fd.h"
#include "net/tls/libssl.h"
#include "net/tls/records.h"

namespace ferry {
namespace {

void* allocate_as_new(void* old, std::size_t bytes, const char* /*file*/, int /*line*/) {
  for (;;) {
    void* const memory = std::realloc(old, std::max<std::size_t>(bytes, 1));
    if (memory != nullptr || std::get_new_handler() == nullptr) return memory;
    std::get_new_handler()();
  }
}

[[noreturn]] void refuse(const std::string& reason) {
  throw std::runtime_error("this machine's OpenSSL refuses TLS 1.3 with AES-128-GCM and X25519 or P-256 (" + reason +
                           "). Allow those in its configuration, or set FERRY_ENCRYPT=off if you trust the network");
}

// OpenSSL applies most of a system's policy only in a handshake.
void rehearse() {
  std::array<int, 2> ends{};
  or_throw(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  const Fd first(ends[0]), second(ends[1]);
  Tls dialler(first.get(), Tls::Side::dialler, {}), acceptor(second.get(), Tls::Side::acceptor, {});
  for (Tls* end : {&dialler, &acceptor, &dialler, &acceptor, &dialler, &acceptor})
    if (end->shake_hands() == Tls::Step::failed) refuse(end->failure());
  const TrafficKey key(acceptor.secrets().sending, Cipher::Use::encrypt);
}

}  // namespace

// What all connections of the process share. It is never freed, since threads may use it while the process exits.
struct Tls::Library {
  static const Library& get(bool has_new_handler = false) {
    static const Library library(has_new_handler);
    return library;
  }

  SSL_CTX* context = nullptr;
  BIO_METHOD* method = nullptr;

 private:
  explicit Library(bool has_new_handler) {
    libssl::load();
    if (has_new_handler)
      libssl::CRYPTO_set_mem_functions(
          [](std::size_t bytes, const char* file, int line) { return allocate_as_new(nullptr, bytes, file, line); },
          allocate_as_new, [](void* memory, const char*, int) { std::free(memory); });
    libssl::OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
    context = libssl::SSL_CTX_new(libssl::TLS_method());
    if (context != nullptr && choose_protocol()) method = libssl::BIO_meth_new(BIO_TYPE_SOURCE_SINK, "ferry");
    if (method == nullptr) {
      libssl::SSL_CTX_free(context);
      refuse(libssl::take_error());
    }
    libssl::BIO_meth_set_read(method, give);
    libssl::BIO_meth_set_write(method, take);
    libssl::BIO_meth_set_ctrl(method, [](BIO*, int what, long, void*) { return what == BIO_CTRL_FLUSH ? 1L : 0L; });
  }

  bool choose_protocol() const {
    const auto set = [this](int what, long value, void* list = nullptr) {
      return libssl::SSL_CTX_ctrl(context, what, value, list) != 0;
    };
    libssl::SSL_CTX_set_psk_server_callback(context, find_key);
    libssl::SSL_CTX_set_psk_client_callback(
        context, [](SSL* ssl, const char*, char* name, unsigned, unsigned char* key, unsigned room) {
          std::memcpy(name, "ferry", sizeof "ferry");
          return find_key(ssl, name, key, room);
        });
    libssl::SSL_CTX_set_keylog_callback(context, take_secret);
    libssl::SSL_CTX_set_num_tickets(context, 0);
    libssl::SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    set(SSL_CTRL_SET_SESS_CACHE_MODE, SSL_SESS_CACHE_OFF);
    set(SSL_CTRL_MODE, SSL_MODE_RELEASE_BUFFERS);
    std::array groups{NID_X25519, NID_X9_62_prime256v1};  // FIPS mode has only the second.
    return set(SSL_CTRL_SET_MIN_PROTO_VERSION, TLS1_3_VERSION) && set(SSL_CTRL_SET_MAX_PROTO_VERSION, TLS1_3_VERSION) &&
           set(SSL_CTRL_SET_GROUPS, groups.size(), groups.data()) &&
           libssl::SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 0;
  }

  static Tls& owner_of(BIO* bio) { return *static_cast<Tls*>(libssl::BIO_get_data(bio)); }

  static unsigned find_key(SSL* ssl, const char* /*name*/, unsigned char* key, unsigned /*room*/) {
    static_assert(sizeof(ConnectionKey) <= PSK_MAX_PSK_LEN);
    std::memcpy(key, owner_of(libssl::SSL_get_rbio(ssl)).key_.data(), sizeof(ConnectionKey));
    return sizeof(ConnectionKey);
  }

  // The line is a name, the client's random number, and the secret in hexadecimal.
  static void take_secret(const SSL* ssl, const char* line) {
    Tls& self = owner_of(libssl::SSL_get_rbio(ssl));
    const std::string_view text(line);
    const bool is_diallers = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    const std::string_view digits = text.substr(text.rfind(' ') + 1);
    if ((!is_diallers && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) || digits.size() != 2 * sizeof(TrafficSecret))
      return;
    TrafficSecret& secret =
        is_diallers == (self.side_ == Side::dialler) ? self.secrets_.sending : self.secrets_.receiving;
    for (std::size_t at = 0; at < secret.size(); ++at)
      std::from_chars(&digits[2 * at], &digits[2 * at] + 2, libssl::octets(secret.data())[at], 16);
  }

  static int give(BIO* bio, char* into, int room) {
    Tls& self = owner_of(bio);
    self.is_starved_ = false;
    const ssize_t count = self.pull_within_length(std::as_writable_bytes(std::span(into, room)));
    (self.is_starved_ ? libssl::BIO_set_flags : libssl::BIO_clear_flags)(bio, BIO_FLAGS_READ | BIO_FLAGS_SHOULD_RETRY);
    return int(count);
  }

  static int take(BIO* bio, const char* from, int count) try {
    owner_of(bio).step_.append(from, count);
    return count;
  } catch (const std::bad_alloc&) {
    return -1;
  }
};

void Tls::prepare() {
  Library::get();
  rehearse();
}

void Tls::prepare_with_new_handler() {
  Library::get(true);
  rehearse();
}

void Tls::Release::operator()(ssl_st* ssl) const { libssl::SSL_free(ssl); }

Tls::Tls(int socket, Side side, const ConnectionKey& key) : socket_(socket), side_(side), key_(key) {
  BIO* bio = nullptr;
  try {
    const Library& library = Library::get();
    ssl_.reset(libssl::SSL_new(library.context));
    if (ssl_) bio = libssl::BIO_new(library.method);
    if (bio == nullptr) failure_ = libssl::take_error();
  } catch (const std::exception&) {
    // Only a rank has not prepared, and its gets can go through its agent.
  }
  has_failed_ = bio == nullptr;
  if (has_failed_) return;
  libssl::BIO_set_data(bio, this);
  libssl::SSL_set_bio(ssl_.get(), bio, bio);
  (side == Side::dialler ? libssl::SSL_set_connect_state : libssl::SSL_set_accept_state)(ssl_.get());
  // No authority is trusted, so whoever shows a certificate in place of the key is refused.
  if (side == Side::dialler) libssl::SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
}

void Tls::send_first_step() { take_step(); }

Tls::Step Tls::shake_hands() {
  reads_socket_ = true;
  return take_step();
}

Tls::Step Tls::take_step() {
  if (has_failed_) return Step::failed;
  has_whole_step_ = false;
  const bool is_done = libssl::SSL_do_handshake(ssl_.get()) == 1;
  has_failed_ = !is_done && !(libssl::SSL_want(ssl_.get()) == SSL_READING && is_starved_);
  if (has_failed_) failure_ = libssl::take_error();
  const bool is_stuck = has_whole_step_ && !is_done && step_.empty();
  const bool lacks_secret = is_done && (secrets_.sending == TrafficSecret{} || secrets_.receiving == TrafficSecret{});
  has_failed_ = !send_step() || is_stuck || lacks_secret || has_failed_;
  if (has_failed_) return Step::failed;
  return is_done ? Step::done : Step::waiting;
}

// A fresh socket has room for all that a handshake sends.
bool Tls::send_step() {
  std::string step = std::exchange(step_, {});
  CheckedLength length = CheckedLength::of(step.size());
  std::array parts{iovec{&length, sizeof length}, iovec{step.data(), step.size()}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return step.empty() ||
         sendmsg(socket_, &message, MSG_NOSIGNAL | MSG_DONTWAIT) == ssize_t(sizeof length + step.size());
}

ssize_t Tls::pull(MutableBytes into) {
  const ssize_t count = reads_socket_ ? recv(socket_, into.data(), into.size(), MSG_DONTWAIT) : -1;
  is_starved_ = count < 0 && (!reads_socket_ || errno == EAGAIN || errno == EINTR);
  return count;
}

// OpenSSL asks for no more than a record's header says is left of it.
ssize_t Tls::pull_within_length(MutableBytes into) {
  while (left_ == 0) {
    const ssize_t count = pull(MutableBytes(length_).subspan(length_bytes_));
    if (count <= 0) return count;
    length_bytes_ = (length_bytes_ + count) % sizeof(CheckedLength);
    if (length_bytes_ > 0) continue;
    const auto length = load<CheckedLength>(length_.data());
    if (!length.is_intact()) return -1;
    left_ = length.bytes;
  }
  const ssize_t count = into.size() <= left_ ? pull(into) : -1;
  left_ -= std::max<ssize_t>(count, 0);
  has_whole_step_ |= left_ == 0;
  return count;
}

}  // namespace ferry
