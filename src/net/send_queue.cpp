#include "net/send_queue.h"

#include <sys/sendfile.h>
#include <sys/socket.h>

#include <cerrno>

#include "base/debug/check.h"

namespace ferry {

void SendQueue::append(Bytes bytes) {
  if (bytes.empty()) return;
  if (chunks_.empty() || chunks_.back().capacity() - chunks_.back().size() < bytes.size())
    chunks_.emplace_back().reserve(std::max(bytes.size() + 512, std::min(2 * size_, 64 * KiB)));
  chunks_.back().insert(chunks_.back().end(), bytes.begin(), bytes.end());
  size_ += bytes.size();
}

void SendQueue::take(SendQueue& other) {
  FERRY_CHECK(other.sent_ == 0);
  chunks_.splice(chunks_.end(), other.chunks_);
  size_ += std::exchange(other.size_, 0);
}

void SendQueue::pop(std::size_t bytes) {
  size_ -= bytes;
  sent_ += bytes;
  while (!chunks_.empty() && sent_ >= chunks_.front().size()) {
    sent_ -= chunks_.front().size();
    chunks_.pop_front();
  }
}

bool SendQueue::flush(int fd, Bytes tail, const NodeFile* lender) {
  if (const auto place = lender ? lender->offset_of(tail.data()) : std::nullopt) {
    if (!send(fd, {}, MSG_MORE)) return false;
    off_t offset = *place;
    const ssize_t taken = size_ == 0 ? sendfile(fd, lender->fd(), &offset, tail.size()) : 0;
    tail = tail.subspan(std::max<ssize_t>(taken, 0));  // Whatever stopped it, a plain send will meet again.
  }
  return send(fd, tail, 0);
}

bool SendQueue::send(int fd, Bytes tail, int flags) {
  for (bool room = true; room && size_ + tail.size() > 0;) {
    iovec parts[32];
    std::size_t count = 0, offered = 0, skip = sent_;
    const auto offer = [&](Bytes bytes) {
      parts[count++] = {const_cast<std::byte*>(bytes.data()), bytes.size()};
      offered += bytes.size();
    };
    for (auto chunk = chunks_.begin(); chunk != chunks_.end() && count < std::size(parts) - 1; ++chunk, skip = 0)
      offer(Bytes(*chunk).subspan(skip));
    if (offered == size_ && !tail.empty()) offer(tail);

    const msghdr message{.msg_iov = parts, .msg_iovlen = count};
    const ssize_t taken = sendmsg(fd, &message, flags | MSG_NOSIGNAL | MSG_DONTWAIT);
    if (taken < 0 && errno != EAGAIN && errno != EINTR) return false;
    if (taken < 0) break;
    room = std::size_t(taken) == offered;
    const std::size_t from_queue = std::min<std::size_t>(taken, size_);
    tail = tail.subspan(taken - from_queue);
    pop(from_queue);
  }
  append(tail);
  return true;
}

}  // namespace ferry
