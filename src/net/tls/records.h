// The records of TLS 1.3 (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3), from the end of the handshake on. OpenSSL's own
// code for them takes longer than the cipher does, and copies each byte twice. See journal/records.md.
//
// There is no I/O here, and no padding, alert or ticket. After a failure, a writer or reader fails for good.
#pragma once

#include <vector>

#include "net/byte_reader.h"
#include "net/tls/checked_length.h"
#include "net/tls/cipher.h"

namespace ferry {

// The key of one direction. Invariant: each record under it has another nonce.
class TrafficKey {
 public:
  // This and `renew` throw as Cipher::make.
  TrafficKey(const TrafficSecret& secret, Cipher::Use use);
  TrafficKey(const TrafficKey&) = delete;
  ~TrafficKey();

  void renew();
  Cipher& begin_record(Bytes header);
  std::uint64_t records() const { return records_; }

 private:
  void derive();

  TrafficSecret secret_;
  const Cipher::Use use_;
  Cipher::Nonce first_nonce_{};
  std::unique_ptr<Cipher> cipher_;
  std::uint64_t records_ = 0;
};

inline constexpr std::size_t kRecordBytes = 16 * KiB;  // The most that one holds.

class RecordWriter {
 public:
  static constexpr std::uint64_t kRecordsPerKey = 1 << 22;  // AES-GCM allows five times as many.
  static constexpr std::size_t kMostAround = 64;            // A record's content, with a change of key before it.

  explicit RecordWriter(const TrafficSecret& secret, std::uint64_t records_per_key = kRecordsPerKey)
      : key_(secret, Cipher::Use::encrypt), records_per_key_(records_per_key) {}

  // Encrypts the front of `content`, from where it lies, into the front of `room`, and takes both off. It stops when
  // the content is used up, or the room has no space for its next record. The content must not change meanwhile.
  [[nodiscard]] bool write(Bytes& content, MutableBytes& room);

 private:
  void write_record(std::byte type, Bytes content, MutableBytes& room);

  TrafficKey key_;
  const std::uint64_t records_per_key_;
  bool has_failed_ = false;
};

// Invariant: no byte is given to the reader before the whole of its record has been verified. After a record that was
// changed, repeated, left out or put in the wrong order, none is given ever again.
class RecordReader {
 public:
  explicit RecordReader(const TrafficSecret& secret) : key_(secret, Cipher::Use::decrypt) {}

  // A record is decrypted into the reader's window if it fits there, and otherwise into `room`, of kRecordBytes.
  [[nodiscard]] bool read(Bytes arrived, MutableBytes room, ByteReader& reader);
  bool found_damage() const { return found_damage_; }

 private:
  std::size_t size_of_record(Bytes start);
  bool open(Bytes record, MutableBytes room, ByteReader& reader);

  TrafficKey key_;
  std::vector<std::byte> partial_;  // The start of a record. It has no memory while it is empty.
  bool has_failed_ = false, found_damage_ = false;
};

}  // namespace ferry
