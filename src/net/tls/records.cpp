#include "net/tls/records.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace ferry {
namespace {

constexpr std::byte kHandshake{22}, kData{23};
constexpr std::array kKeyUpdate{std::byte{24}, std::byte{0}, std::byte{0}, std::byte{1}, std::byte{0}};

// A record is a checked length, a header, the encrypted content and type, and a tag.
using Header = std::array<std::byte, 5>;
constexpr std::size_t kBefore = sizeof(CheckedLength) + sizeof(Header), kAfter = 1 + Cipher::kTagBytes;
static_assert(2 * (kBefore + kAfter) + sizeof kKeyUpdate <= RecordWriter::kMostAround);

Header header_for(std::size_t content_bytes) {
  const std::size_t length = content_bytes + kAfter;
  return {kData, std::byte{3}, std::byte{3}, std::byte(length >> 8), std::byte(length)};
}

}  // namespace

TrafficKey::TrafficKey(const TrafficSecret& secret, Cipher::Use use) : secret_(secret), use_(use) { derive(); }

TrafficKey::~TrafficKey() { explicit_bzero(&secret_, sizeof secret_); }

void TrafficKey::derive() {
  Cipher::Key key;
  expand_secret(secret_, "key", key);
  expand_secret(secret_, "iv", first_nonce_);
  cipher_ = Cipher::make(key, use_);
  explicit_bzero(&key, sizeof key);
  records_ = 0;
}

void TrafficKey::renew() {
  expand_secret(secret_, "traffic upd", secret_);
  derive();
}

Cipher& TrafficKey::begin_record(Bytes header) {
  Cipher::Nonce nonce = first_nonce_;
  for (std::size_t byte = 0; byte < sizeof records_; ++byte)
    nonce[nonce.size() - 1 - byte] ^= std::byte(records_ >> 8 * byte);
  ++records_;
  cipher_->begin(nonce, header);
  return *cipher_;
}

// ---- Writing ----

bool RecordWriter::write(Bytes& content, MutableBytes& room) try {
  while (!has_failed_ && !content.empty()) {
    const std::size_t bytes = std::min(content.size(), kRecordBytes);
    if (room.size() < bytes + kMostAround) break;
    if (key_.records() >= records_per_key_) {
      write_record(kHandshake, kKeyUpdate, room);
      key_.renew();
    }
    write_record(kData, content.first(bytes), room);
    content = content.subspan(bytes);
  }
  return !has_failed_;
} catch (const std::exception&) {
  has_failed_ = true;
  return false;
}

void RecordWriter::write_record(std::byte type, Bytes content, MutableBytes& room) {
  const Header header = header_for(content.size());
  const std::size_t bytes = kBefore + content.size() + kAfter;
  std::byte* at = std::ranges::copy(bytes_of(CheckedLength::of(bytes - sizeof(CheckedLength))), room.data()).out;
  at = std::ranges::copy(header, at).out;
  Cipher& cipher = key_.begin_record(header);
  cipher.update(at, content);
  cipher.update(at + content.size(), {&type, 1});
  has_failed_ |= !cipher.seal(at + content.size() + 1);
  room = room.subspan(bytes);
}

// ---- Reading ----

bool RecordReader::read(Bytes arrived, MutableBytes room, ByteReader& reader) {
  if (std::exchange(has_failed_, true)) return false;  // So it stays if anything throws.
  while (!arrived.empty()) {
    const std::size_t size = size_of_record(partial_.empty() ? arrived : partial_);
    if (found_damage_) return false;
    const Bytes taken = arrived.first(std::min(arrived.size(), size - partial_.size()));
    arrived = arrived.subspan(taken.size());
    if (taken.size() == size) {
      if (!open(taken, room, reader)) return false;
      continue;
    }
    partial_.reserve(size);
    partial_.insert(partial_.end(), taken.begin(), taken.end());
    const bool is_whole = partial_.size() == size_of_record(partial_);
    if (found_damage_ || (is_whole && !open(std::exchange(partial_, {}), room, reader))) return false;
  }
  has_failed_ = false;
  return true;
}

// Until its length has come, that of the length.
std::size_t RecordReader::size_of_record(Bytes start) {
  if (start.size() < sizeof(CheckedLength)) return sizeof(CheckedLength);
  const auto length = load<CheckedLength>(start.data());
  const std::size_t size = sizeof length + length.bytes;
  found_damage_ = !length.is_intact() || size <= kBefore + kAfter || size > kBefore + kRecordBytes + kAfter;
  return size;
}

bool RecordReader::open(Bytes record, MutableBytes room, ByteReader& reader) {
  const std::size_t bytes = record.size() - kBefore - kAfter;
  const MutableBytes window = reader.window();
  const bool fits = bytes <= window.size();
  const MutableBytes content = (fits ? window : room).first(bytes);
  const Bytes header = record.subspan(sizeof(CheckedLength), sizeof(Header));
  std::byte type{};
  Cipher& cipher = key_.begin_record(header);
  cipher.update(content.data(), record.subspan(kBefore, bytes));
  cipher.update(&type, record.subspan(kBefore + bytes, 1));
  const bool is_verified = cipher.verify(record.last(Cipher::kTagBytes).data());
  if (is_verified && type == kData) return fits ? reader.filled(bytes) : reader.feed(content);

  found_damage_ = !is_verified || type != kHandshake || !std::ranges::equal(content, kKeyUpdate);
  std::ranges::fill(content, std::byte{});
  try {
    if (!found_damage_) key_.renew();
  } catch (const std::exception&) {
    return false;
  }
  return !found_damage_;
}

}  // namespace ferry
