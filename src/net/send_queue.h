// The bytes that a connection has yet to send. It owns them all: what the socket does not take at once is copied.
#pragma once

#include <sys/types.h>

#include <list>
#include <vector>

#include "base/bytes.h"

namespace ferry {

class SendQueue {
 public:
  void append(Bytes bytes);
  // Sends what is queued and then `tail`, as far as the socket takes them, and queues the rest.
  // Returns false if the connection is broken.
  [[nodiscard]] bool flush(int fd, Bytes tail = {});
  // The same, but the kernel sends `tail` from where it lies in `file`, and may read it at any later time.
  [[nodiscard]] bool lend(int fd, Bytes tail, int file, off_t offset);
  std::size_t size() const { return size_; }

 private:
  bool send(int fd, Bytes tail, int flags);

  std::list<std::vector<std::byte>> chunks_;
  std::size_t sent_ = 0;  // Of the first chunk.
  std::size_t size_ = 0;
};

}  // namespace ferry
