#include "net/tls.h"

#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <new>
#include <utility>

#include "net/libssl.h"

namespace ferry {
namespace {

int trial(const char* name, int usual) { return getenv(name) ? atoi(getenv(name)) : usual; }
const bool kGathers = trial("X_G", 1);
const std::size_t kSendTogether = trial("X_T", 8) * Tls::kRecordBytes;  // And so the most that is unsent, but for one record.
constexpr std::size_t kAroundARecord = 26;                    // Its length, its header, its type and its tag.

void* allocate_as_new(void* old, std::size_t bytes, const char* /*file*/, int /*line*/) {
  for (;;) {
    void* const memory = std::realloc(old, std::max<std::size_t>(bytes, 1));
    if (memory != nullptr || std::get_new_handler() == nullptr) return memory;
    std::get_new_handler()();
  }
}

// A record costs OpenSSL as much as some KiB of its contents do. So where a part would need a short record besides its
// full ones, those odd bytes share one with what comes before them.
class RecordCutter {
 public:
  explicit RecordCutter(std::span<const iovec> parts) : parts_(parts) {}

  // Valid until the next call.
  Bytes next() {
    const Bytes first = take(piece_bytes());
    std::size_t size = first.size();
    for (std::size_t more = 0; kGathers && (more = piece_bytes()) > 0 && size + more <= shared_.size(); size += more)
      std::memcpy(&shared_[size], take(more).data(), more);
    if (size == first.size()) return first;
    std::memcpy(shared_.data(), first.data(), first.size());
    return Bytes(shared_).first(size);
  }

 private:
  std::size_t piece_bytes() {
    for (; rest_.empty() && !parts_.empty(); parts_ = parts_.subspan(1))
      rest_ = {static_cast<const std::byte*>(parts_[0].iov_base), parts_[0].iov_len};
    return rest_.empty() ? 0 : (rest_.size() - 1) % Tls::kRecordBytes + 1;
  }
  Bytes take(std::size_t bytes) { return std::exchange(rest_, rest_.subspan(bytes)).first(bytes); }

  std::span<const iovec> parts_;
  Bytes rest_;  // Of the part before those.
  std::array<std::byte, Tls::kRecordBytes> shared_;
};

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
      throw std::runtime_error("OpenSSL has no memory, or is set up to refuse TLS 1.3 with X25519 and AES-128-GCM");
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
    libssl::SSL_CTX_set_num_tickets(context, 0);
    libssl::SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    set(SSL_CTRL_SET_SESS_CACHE_MODE, SSL_SESS_CACHE_OFF);
    if (!trial("X_K", 0)) set(SSL_CTRL_MODE, SSL_MODE_RELEASE_BUFFERS);
    int group = NID_X25519;
    return set(SSL_CTRL_SET_MIN_PROTO_VERSION, TLS1_3_VERSION) && set(SSL_CTRL_SET_MAX_PROTO_VERSION, TLS1_3_VERSION) &&
           set(SSL_CTRL_SET_GROUPS, 1, &group) &&
           libssl::SSL_CTX_set_ciphersuites(context, trial("X_CHA", 0) ? "TLS_CHACHA20_POLY1305_SHA256" : "TLS_AES_128_GCM_SHA256") != 0;
  }

  static Tls& owner_of(BIO* bio) { return *static_cast<Tls*>(libssl::BIO_get_data(bio)); }

  static unsigned find_key(SSL* ssl, const char* /*name*/, unsigned char* key, unsigned /*room*/) {
    static_assert(sizeof(ConnectionKey) <= PSK_MAX_PSK_LEN);
    std::memcpy(key, owner_of(libssl::SSL_get_rbio(ssl)).key_.data(), sizeof(ConnectionKey));
    return sizeof(ConnectionKey);
  }

  static int give(BIO* bio, char* into, int room) {
    Tls& self = owner_of(bio);
    self.is_starved_ = false;
    const ssize_t count = self.pull_within_length(std::as_writable_bytes(std::span(into, room)));
    (self.is_starved_ ? libssl::BIO_set_flags : libssl::BIO_clear_flags)(bio, BIO_FLAGS_READ | BIO_FLAGS_SHOULD_RETRY);
    return int(count);
  }

  static int take(BIO* bio, const char* from, int count) try {
    owner_of(bio).push(std::as_bytes(std::span(from, count)));
    return count;
  } catch (const std::bad_alloc&) {
    return -1;
  }
};

void Tls::prepare() { Library::get(); }
void Tls::prepare_with_new_handler() { Library::get(true); }

void Tls::Release::operator()(ssl_st* ssl) const { libssl::SSL_free(ssl); }

Tls::Tls(int socket, Side side, const ConnectionKey& key, std::uint64_t records_per_key)
    : socket_(socket), key_(key), records_per_key_(records_per_key) {
  BIO* bio = nullptr;
  try {
    const Library& library = Library::get();
    ssl_.reset(libssl::SSL_new(library.context));
    if (ssl_) bio = libssl::BIO_new(library.method);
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

// A rank's program may use OpenSSL too, so its thread's queue of errors proves nothing, and must keep none of these.
void Tls::note_failure() {
  if (libssl::SSL_want(ssl_.get()) == SSL_READING && is_starved_) return;
  has_failed_ = true;
  found_damage_ = ERR_GET_REASON(libssl::ERR_peek_error()) != ERR_R_MALLOC_FAILURE;
  libssl::ERR_clear_error();
}

void Tls::send_first_step() { take_step(); }

Tls::Step Tls::shake_hands() {
  reads_socket_ = true;
  const Step step = take_step();
  reads_socket_ = false;
  return step;
}

// A fresh socket has room for all that a handshake sends.
Tls::Step Tls::take_step() {
  if (has_failed_) return Step::failed;
  has_whole_step_ = false;
  is_open_ = libssl::SSL_do_handshake(ssl_.get()) == 1;
  if (!is_open_) note_failure();
  const bool is_stuck = has_whole_step_ && !is_open_ && out_.empty();
  has_failed_ = !flush() || unsent() > 0 || is_stuck || has_failed_;
  if (has_failed_) return Step::failed;
  return is_open_ ? Step::done : Step::waiting;
}

// ---- Sending ----

ssize_t Tls::send(std::span<const iovec> parts) {
  if (!flush()) return -1;
  if (unsent() > 0) return 0;
  std::size_t offered = 0, taken = 0;
  for (const iovec& part : parts) offered += part.iov_len;
  for (RecordCutter cutter(parts); taken < offered;) {
    if (out_.empty())
      out_.reserve(std::min(offered - taken, kSendTogether + kRecordBytes) +
                   (parts.size() + kSendTogether / kRecordBytes) * kAroundARecord);
    const Bytes record = cutter.next();
    if (!encrypt(record)) return errno = EPROTO, -1;
    taken += record.size();
    if (out_.size() < kSendTogether) continue;
    if (!flush()) return -1;
    if (unsent() > 0) return ssize_t(taken);
  }
  return flush() ? ssize_t(taken) : -1;
}

bool Tls::encrypt(Bytes record) {
  const bool is_worn = ++records_ % records_per_key_ == 0;
  has_failed_ = has_failed_ || (is_worn && libssl::SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 0) ||
                libssl::SSL_write(ssl_.get(), record.data(), int(record.size())) != std::ssize(record);
  if (has_failed_) libssl::ERR_clear_error();
  return !has_failed_;
}

void Tls::push(Bytes bytes) {
  const std::size_t start = is_open_ ? out_.size() : 0;
  if (start == out_.size()) out_.resize(start + sizeof(Length));
  out_.insert(out_.end(), bytes.begin(), bytes.end());
  const auto length = std::uint16_t(out_.size() - start - sizeof(Length));
  std::ranges::copy(bytes_of(Length{length, std::uint16_t(~length)}), &out_[start]);
}

// Returns false if the connection is broken.
bool Tls::flush() {
  if (unsent() == 0) return true;
  const ssize_t count = ::send(socket_, &out_[sent_], unsent(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (count < 0) return errno == EAGAIN || errno == EINTR;
  sent_ += count;
  if (unsent() == 0) out_ = std::vector<std::byte>(), sent_ = 0;
  return true;
}

// ---- Receiving ----

// The handshake takes from the socket only what it asks for, and so leaves the first records there.
ssize_t Tls::pull(MutableBytes into) {
  if (reads_socket_) {
    const ssize_t count = recv(socket_, into.data(), into.size(), MSG_DONTWAIT);
    is_starved_ = count < 0 && (errno == EAGAIN || errno == EINTR);
    return count;
  }
  is_starved_ = in_.empty();
  if (is_starved_) return -1;
  const std::size_t count = std::min(into.size(), in_.size());
  std::memcpy(into.data(), in_.data(), count);
  in_ = in_.subspan(count);
  return ssize_t(count);
}

// OpenSSL asks for no more than a record's header says is left of it.
ssize_t Tls::pull_within_length(MutableBytes into) {
  while (left_ == 0) {
    const ssize_t count = pull(MutableBytes(length_).subspan(length_bytes_));
    if (count <= 0) return count;
    length_bytes_ = (length_bytes_ + count) % sizeof(Length);
    if (length_bytes_ > 0) continue;
    const auto [bytes, inverse] = load<Length>(length_.data());
    if (bytes != std::uint16_t(~inverse)) return -1;
    left_ = bytes;
  }
  const ssize_t count = into.size() <= left_ ? pull(into) : -1;
  left_ -= std::max<ssize_t>(count, 0);
  has_whole_step_ |= left_ == 0;
  return count;
}

ssize_t Tls::receive(MutableBytes room) {
  const ssize_t count = recv(socket_, room.data(), room.size(), MSG_DONTWAIT);
  in_ = room.first(std::max<ssize_t>(count, 0));
  return count;
}

std::size_t Tls::read(MutableBytes into) {
  if (has_failed_ || (in_.empty() && libssl::SSL_pending(ssl_.get()) == 0)) return 0;
  const int count = libssl::SSL_read(ssl_.get(), into.data(), int(std::min(into.size(), kRecordBytes)));
  if (count <= 0) note_failure();
  return std::max(count, 0);
}

}  // namespace ferry
