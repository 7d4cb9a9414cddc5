// TLS 1.3 on a socket that never blocks, between two ends that share a key for this one connection (protection.h).
// There are no certificates, tickets or alerts of closing. See journal/encryption.md.
//
// Invariant: no byte is given to the caller before the whole of its record has been verified. After a record that was
// changed, repeated, left out or put in the wrong order, none is given ever again.
//
// After a length that has grown by damage, TLS would wait for bytes that may never come. So each record, and each step
// of the handshake, travels behind a length that checks itself.
#pragma once

#include <sys/uio.h>

#include <memory>
#include <vector>

#include "base/data/bytes.h"
#include "base/job/connection_key.h"

struct ssl_st;

namespace ferry {

class Tls {
 public:
  enum class Side { dialler, acceptor };
  enum class Step { waiting, done, failed };
  static constexpr std::size_t kRecordBytes = 16 * KiB;     // The most that one holds.
  static constexpr std::uint64_t kRecordsPerKey = 1 << 22;  // AES-GCM allows five times as many.

  // Loads OpenSSL, which otherwise the first connection does. Throws std::runtime_error with a message for the user.
  static void prepare();
  // The same, for a process whose only use of OpenSSL this is. That then meets a lack of memory as `new` does.
  static void prepare_with_new_handler();

  // It does not own the socket. If OpenSSL or its memory cannot be had, the handshake fails.
  Tls(int socket, Side side, const ConnectionKey& key, std::uint64_t records_per_key = kRecordsPerKey);
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;

  // A dialler may begin with this, while the socket has yet to bring something that comes before TLS.
  void send_first_step();
  // At first, and then whenever the socket is readable. Nothing else may be called until it is done.
  Step shake_hands();

  // As sendmsg, but gives 0 if the socket is full. Some of what it has taken may be `unsent`, and goes with the next
  // call, which needs no parts.
  ssize_t send(std::span<const iovec> parts);
  std::size_t unsent() const { return out_.size() - sent_; }

  // As recv. The bytes must stay in `room` until `read` has given 0, so that nothing waits unseen by a poll.
  ssize_t receive(MutableBytes room);
  std::size_t read(MutableBytes into);

  bool has_failed() const { return has_failed_; }
  bool found_damage() const { return found_damage_; }  // Or the other end has said that it did.

 private:
  struct Library;
  struct Release {
    void operator()(ssl_st* ssl) const;
  };
  struct Length {
    std::uint16_t bytes, inverse;
  };

  ssize_t pull(MutableBytes into);
  ssize_t pull_within_length(MutableBytes into);
  void push(Bytes bytes);
  Step take_step();
  bool encrypt(Bytes record);
  bool flush();
  void note_failure();

  const int socket_;
  const ConnectionKey key_;
  const std::uint64_t records_per_key_;
  std::unique_ptr<ssl_st, Release> ssl_;
  std::uint64_t records_ = 0;
  Bytes in_;                    // Received, and not yet shown to OpenSSL.
  std::vector<std::byte> out_;  // Encrypted. It has no memory while it is empty.
  std::size_t sent_ = 0;        // Of that.
  bool is_starved_ = false;     // OpenSSL last asked for bytes that have yet to come.
  std::array<std::byte, sizeof(Length)> length_{};
  std::size_t length_bytes_ = 0, left_ = 0;  // What has come of that, and what has yet to come behind it.
  bool has_whole_step_ = false;
  bool is_open_ = false, reads_socket_ = false, has_failed_ = false, found_damage_ = false;
};

}  // namespace ferry
