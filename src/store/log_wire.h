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
#include "net/channel.h"
#include "net/protection.h"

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
  Event event;  // Of a request to confirm, only the author counts.
};

static_assert(std::has_unique_object_representations_v<Message>);

struct CheckedMessage {
  Message message;
  std::uint64_t checksum = checksum_of(bytes_of(message));

  bool is_intact() const { return checksum == checksum_of(bytes_of(message)); }
};

// A non-blocking socket that carries records.
class Stream final : ByteReader {
 public:
  explicit Stream(Fd fd) : channel_(std::move(fd)) {}
  int fd() const { return channel_.socket.get(); }

  // After the signatures, of which this end has sent its own. Nothing that has come behind the other's counts.
  void protect(const Transcript& opening, const Secret& secret, Tls::Side side) {
    channel_.protect(side, key_for(opening.protection, bytes_of(opening), secret));
    if (is_securing()) in_.resize(taken_);
  }
  bool is_securing() const { return channel_.is_securing(); }  // Until `receive` has ended that, nothing is sent.

  template <class Record>
  void put(const Record& record) {
    channel_.append(bytes_of(record));
  }
  void put(const Message& message) { put(CheckedMessage{message}); }
  bool has_unsent() const { return channel_.unsent() > 0; }
  // A failure is left for receive() to find, after whatever the peer sent before it.
  void send() {
    std::byte room[Channel::room_to_send(kRecordBytes)];
    if (!is_securing() && !channel_.flush(room)) shutdown(fd(), SHUT_RDWR);
  }

  // Reads once. False when the connection has ended, which damage does not do.
  bool receive() {
    if (is_securing()) return channel_.secure() != Tls::Step::failed;
    in_.erase(0, std::exchange(taken_, 0));
    std::byte room[Channel::room_to_receive(32 * KiB)];
    const Reception reception = channel_.receive(room, *this);
    return !reception.has_ended || (reception.bytes > 0 && channel_.found_damaged_record());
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
  bool found_damage() const { return found_damage_ || channel_.found_damaged_record(); }

 private:
  bool feed(Bytes bytes) override {
    in_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    return true;
  }

  Channel channel_;
  std::string in_;
  std::size_t taken_ = 0;
  bool found_damage_ = false;
};

}  // namespace ferry::log_wire
