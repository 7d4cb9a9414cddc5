#include "net/channel.h"

#include <sys/socket.h>

#include <cerrno>

#include "base/debug/check.h"

namespace ferry {
namespace {

constexpr std::size_t kLookAhead = 1 * KiB;  // Among large payloads, which would be copied twice.

}  // namespace

void Channel::protect(Tls::Side side, const std::optional<ConnectionKey>& key) {
  if (!key) return;
  handshake_ = std::make_unique<Tls>(socket.get(), side, *key);
  if (side == Tls::Side::dialler) handshake_->send_first_step();
}

Tls::Step Channel::secure() try {
  if (!handshake_) return Tls::Step::done;
  const Tls::Step step = handshake_->shake_hands();
  if (step != Tls::Step::done) return step;
  records_ = std::make_unique<Records>(handshake_->secrets());
  handshake_.reset();
  return step;
} catch (const std::exception&) {
  return Tls::Step::failed;
}

bool Channel::flush(MutableBytes room, Bytes tail, const NodeFile* lender) {
  FERRY_CHECK(!handshake_);
  if (!records_) return queue_.flush(socket.get(), tail, lender);
  SendQueue& refused = records_->refused;
  if (!refused.flush(socket.get())) return false;
  while (refused.size() == 0 && queue_.size() + tail.size() > 0) {
    MutableBytes left = room;
    if (!encrypt(tail, left)) return false;
    FERRY_CHECK(left.size() < room.size());
    if (!refused.flush(socket.get(), room.first(room.size() - left.size()))) return false;
  }
  queue_.append(tail);
  return true;
}

// As much of the queue, and then of the tail, as there is room for.
bool Channel::encrypt(Bytes& tail, MutableBytes& room) {
  while (queue_.size() > 0) {
    Bytes rest = queue_.front();
    const std::size_t bytes = rest.size();
    if (!records_->writer.write(rest, room)) return false;
    queue_.pop(bytes - rest.size());
    if (!rest.empty()) return true;
  }
  return records_->writer.write(tail, room);
}

Reception Channel::receive(MutableBytes room, ByteReader& reader) {
  FERRY_CHECK(!handshake_);
  MutableBytes ahead = room.subspan(kRecordBytes);
  if (!records_ && reader.expects_windows()) ahead = ahead.first(kLookAhead);
  const MutableBytes window = records_ ? MutableBytes() : reader.window();
  std::array parts{iovec{window.data(), window.size()}, iovec{ahead.data(), ahead.size()}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t count = recvmsg(socket.get(), &message, MSG_DONTWAIT);
  if (count <= 0) return {.has_ended = count == 0 || (errno != EAGAIN && errno != EINTR)};

  const std::size_t bytes = count, in_place = std::min(bytes, window.size());
  const Bytes arrived = ahead.first(bytes - in_place);
  const bool is_intact = records_ ? records_->reader.read(arrived, room.first(kRecordBytes), reader)
                                  : (in_place == 0 || reader.filled(in_place)) && reader.feed(arrived);
  return {!is_intact, is_intact && bytes == window.size() + ahead.size(), bytes};
}

}  // namespace ferry
