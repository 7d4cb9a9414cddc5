// The bytes that a connection has yet to send. It owns them all: what the socket does not take at once is copied.
#pragma once

#include <list>
#include <vector>

#include "base/data/bytes.h"
#include "memory/node/node_file.h"

namespace ferry {

class SendQueue {
 public:
  void append(Bytes bytes);
  // Moves all of `other`, none of which has been sent, to the end of this.
  void take(SendQueue& other);
  // Sends what is queued and then `tail`, as far as the socket takes them, and queues the rest.
  // Returns false if the connection is broken.
  // A `tail` that lies in `lender` is sent from there, and the kernel may read it at any later time.
  [[nodiscard]] bool flush(int fd, Bytes tail = {}, const NodeFile* lender = nullptr);
  std::size_t size() const { return size_; }

  // For a caller that sends them in another way.
  Bytes front() const { return Bytes(chunks_.front()).subspan(sent_); }
  void pop(std::size_t bytes);

 private:
  bool send(int fd, Bytes tail, int flags);

  std::list<std::vector<std::byte>> chunks_;
  std::size_t sent_ = 0;  // Of the first chunk.
  std::size_t size_ = 0;
};

}  // namespace ferry
