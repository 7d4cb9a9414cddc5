// The handshake of TLS 1.3 on a socket that never blocks, between two ends that share a key for this one connection
// (net/protection.h). There are no certificates or tickets. It takes from the socket only its own bytes, and gives the
// secrets for the records that follow (records.h). See journal/encryption.md.
#pragma once

#include <sys/types.h>

#include <cstring>
#include <memory>
#include <string>

#include "base/job/connection_key.h"
#include "net/tls/checked_length.h"
#include "net/tls/cipher.h"

struct ssl_st;

namespace ferry {

class Tls {
 public:
  enum class Side { dialler, acceptor };
  enum class Step { waiting, done, failed };
  struct Secrets {
    ~Secrets() { explicit_bzero(this, sizeof *this); }
    TrafficSecret sending{}, receiving{};
  };

  // Loads OpenSSL, which otherwise the first connection does, and tries a handshake. Throws std::runtime_error with a
  // message for the user.
  static void prepare();
  // The same, for a process whose only use of OpenSSL this is. That then meets a lack of memory as `new` does.
  static void prepare_with_new_handler();

  // It does not own the socket. If OpenSSL or its memory cannot be had, the handshake fails.
  Tls(int socket, Side side, const ConnectionKey& key);
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;

  // A dialler may begin with this, while the socket has yet to bring something that comes before TLS.
  void send_first_step();
  // At first, and then whenever the socket is readable.
  Step shake_hands();

  const Secrets& secrets() const { return secrets_; }      // Once it is done.
  const std::string& failure() const { return failure_; }  // OpenSSL's reason, if it has given one.

 private:
  struct Library;
  struct Release {
    void operator()(ssl_st* ssl) const;
  };

  Step take_step();
  bool send_step();
  ssize_t pull(MutableBytes into);
  ssize_t pull_within_length(MutableBytes into);

  const int socket_;
  const Side side_;
  const ConnectionKey key_;
  std::unique_ptr<ssl_st, Release> ssl_;
  Secrets secrets_;
  std::string step_;  // What OpenSSL has written.
  std::string failure_;
  std::array<std::byte, sizeof(CheckedLength)> length_{};
  std::size_t length_bytes_ = 0, left_ = 0;  // What has come of that, and what has yet to come behind it.
  bool is_starved_ = false;                  // OpenSSL last asked for bytes that have yet to come.
  bool has_whole_step_ = false, reads_socket_ = false, has_failed_ = false;
};

}  // namespace ferry
