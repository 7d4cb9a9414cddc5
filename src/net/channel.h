// The bytes of one connection, plain or encrypted: for agents, ranks and the event log alike. Nothing here blocks.
//
// Whoever owns channels lends them room for the length of a call, so an idle one holds no buffer.
#pragma once

#include <optional>

#include "base/sys/fd.h"
#include "net/send_queue.h"
#include "net/tls/records.h"
#include "net/tls/tls.h"

namespace ferry {

struct Reception {
  bool has_ended = false;  // The connection is closed, broken or damaged.
  bool may_have_more = false;
  std::size_t bytes = 0;
};

class Channel {
 public:
  // Room in which `flush` encrypts so many bytes for each system call, and `receive` takes so many with one.
  static constexpr std::size_t room_to_send(std::size_t bytes) {
    return bytes + (bytes / kRecordBytes + 8) * RecordWriter::kMostAround;
  }
  static constexpr std::size_t room_to_receive(std::size_t bytes) { return kRecordBytes + bytes; }

  Channel() = default;
  explicit Channel(Fd socket) : socket(std::move(socket)) {}

  // Begins TLS, if there is a key. What is queued will be encrypted too. Until `secure` has given `done`, that is to be
  // called whenever the socket is readable, and neither `flush` nor `receive` may be.
  void protect(Tls::Side side, const std::optional<ConnectionKey>& key);
  Tls::Step secure();
  bool is_securing() const { return handshake_ != nullptr; }
  bool is_encrypted() const { return handshake_ || records_; }
  std::string failure_to_secure() const { return handshake_ ? handshake_->failure() : ""; }  // As Tls::failure.

  void append(Bytes bytes) { queue_.append(bytes); }
  // Moves what `other` has queued, none of which has been flushed, to the end of this.
  void take(Channel& other) { queue_.take(other.queue_); }
  // As SendQueue::flush, but encrypted bytes are not lent. The room is for a whole record at least, or for all of them.
  [[nodiscard]] bool flush(MutableBytes room, Bytes tail = {}, const NodeFile* lender = nullptr);
  std::size_t unsent() const { return queue_.size() + (records_ ? records_->refused.size() : 0); }

  // Reads the socket once.
  Reception receive(MutableBytes room, ByteReader& reader);
  bool found_damaged_record() const { return records_ && records_->reader.found_damage(); }

  Fd socket;

 private:
  struct Records {
    explicit Records(const Tls::Secrets& secrets) : writer(secrets.sending), reader(secrets.receiving) {}
    RecordWriter writer;
    RecordReader reader;
    SendQueue refused;  // By the socket. No more is encrypted until it has gone.
  };

  bool encrypt(Bytes& tail, MutableBytes& room);

  SendQueue queue_;
  std::unique_ptr<Tls> handshake_;
  std::unique_ptr<Records> records_;
};

}  // namespace ferry
