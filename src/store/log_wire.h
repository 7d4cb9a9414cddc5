// What a LogServer and its clients say to each other. Every record has a fixed size, so there is nothing to parse.
//
//   server: Challenge    client: Hello    server: Signature    then both: any number of Message
//
// The first three are covered by the signatures. Each Message is followed by its checksum. Between machines, TLS
// begins after the three.
#pragma once

#include <sys/socket.h>

#include <optional>
#include <string>

#include "base/data/checksum.h"
#include "base/job/endpoint.h"
#include "base/sys/fd.h"
#include "core/view/event.h"
#include "net/protection.h"
#include "net/tls.h"

namespace ferry::log_wire {

using Challenge = Nonce;

struct Hello {
  Nonce challenge;
  std::uint64_t next_event;  // How many events the client has already.
  Signature signature;
  Protection protection;
};

// What each side signs. It names the signer, so that a signature can be neither reflected nor used on an agent's port.
// And it names the server, so that whoever listens at the port of one that has gone cannot pass a call on to another.
struct Transcript {
  enum class Signer : std::uint64_t { client = 0x31'63'67'6f'6c'79'72'66, server = 0x31'73'67'6f'6c'79'72'66 } signer;
  Nonce from_server, from_client;
  std::uint64_t next_event;
  Endpoint called;
  Protection protection;
};
static_assert(std::has_unique_object_representations_v<Transcript>);

// From a client it is a request to append or to confirm; from the server, the next event or an answer.
// With `damage` the server says that a request failed its checksum. It ignores all later ones, and the client calls
// again.
struct Message {
  enum class Kind : std::uint64_t { event, confirm, damage } kind;
  Instant asked;
  Event event;
};

static_assert(std::has_unique_object_representations_v<Message>);

struct CheckedMessage {
  Message message;
  std::uint64_t checksum = checksum_of(bytes_of(message));

  bool is_intact() const { return checksum == checksum_of(bytes_of(message)); }
};

// A non-blocking socket that carries records.
class Stream {
 public:
  explicit Stream(Fd fd) : fd_(std::move(fd)) {}
  int fd() const { return fd_.get(); }

  // After the signatures, of which this end has sent its own. Nothing that has come behind the other's counts.
  void protect(const Transcript& opening, const Secret& secret, Tls::Side side) {
    const auto key = key_for(opening.protection, bytes_of(opening), secret);
    if (!key) return;
    in_.resize(taken_);
    tls_ = std::make_unique<Tls>(fd(), side, *key);
    if (side == Tls::Side::dialler) tls_->send_first_step();
    is_securing_ = true;
  }
  bool is_securing() const { return is_securing_; }  // Until `receive` has ended that, nothing may be put.

  template <class Record>
  void put(const Record& record) {
    out_.append(reinterpret_cast<const char*>(bytes_of(record).data()), sizeof record);
  }
  void put(const Message& message) { put(CheckedMessage{message}); }
  std::size_t unsent() const { return out_.size() + (tls_ ? tls_->unsent() : 0); }
  bool has_unsent() const { return unsent() > 0; }
  // A failure is left for receive() to find, after whatever the peer sent before it.
  // After damage, TLS sends at most an alert that tells of it, and then the end.
  void send() {
    if (tls_ && tls_->has_failed()) {
      out_.clear();
      tls_->send({});
      return void(shutdown(fd(), SHUT_RDWR));
    }
    if (!has_unsent()) return;
    const iovec all{out_.data(), out_.size()};
    const ssize_t sent = tls_ ? tls_->send({&all, 1}) : ::send(fd(), out_.data(), out_.size(), MSG_NOSIGNAL);
    if (sent > 0) out_.erase(0, sent);
  }

  // Reads once. False when the connection has ended.
  bool receive() {
    if (is_securing_) {
      const Tls::Step step = tls_->shake_hands();
      is_securing_ = step != Tls::Step::done;
      return step != Tls::Step::failed;
    }
    in_.erase(0, std::exchange(taken_, 0));
    char buffer[32 * KiB], plain[Tls::kRecordBytes];
    const ssize_t got =
        tls_ ? tls_->receive(std::as_writable_bytes(std::span(buffer))) : recv(fd(), buffer, sizeof buffer, 0);
    if (got <= 0) return got < 0 && (errno == EAGAIN || errno == EINTR);
    if (!tls_) return in_.append(buffer, got), true;
    while (const std::size_t count = tls_->read(std::as_writable_bytes(std::span(plain)))) in_.append(plain, count);
    return !tls_->has_failed() || tls_->found_damage();
  }
  template <class Record>
  std::optional<Record> take() {
    if (in_.size() - taken_ < sizeof(Record)) return {};
    return load<Record>(&in_[std::exchange(taken_, taken_ + sizeof(Record))]);
  }
  // Gives nothing from the first damaged message on, since messages must keep their order.
  std::optional<Message> take_message() {
    while (const auto checked = take<CheckedMessage>()) {
      found_damage_ |= !checked->is_intact();
      if (!found_damage_) return checked->message;
    }
    return {};
  }
  bool found_damage() const { return found_damage_ || (tls_ && tls_->found_damage()); }

 private:
  Fd fd_;
  std::unique_ptr<Tls> tls_;  // Unless the connection is plain.
  std::string in_, out_;
  std::size_t taken_ = 0;
  bool is_securing_ = false, found_damage_ = false;
};

}  // namespace ferry::log_wire
