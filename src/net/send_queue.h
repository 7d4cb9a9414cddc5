// The bytes that a connection has yet to send. It owns them all: what the socket does not take at once is copied.
#pragma once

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
  std::size_t size() const { return size_; }

 private:
  std::list<std::vector<std::byte>> chunks_;
  std::size_t sent_ = 0;  // Of the first chunk.
  std::size_t size_ = 0;
};

}  // namespace ferry
