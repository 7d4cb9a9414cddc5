// The bytes that a connection has yet to send. It owns them all: what the socket does not take at once is copied.
#pragma once

#include <list>
#include <vector>

#include "base/data/bytes.h"
#include "memory/node/node_file.h"
#include "net/tls.h"

namespace ferry {

class SendQueue {
 public:
  // From now on all goes through `tls`, and nothing is lent.
  void encrypt_with(Tls& tls) { tls_ = &tls; }
  void append(Bytes bytes);
  // Moves all of `other`, none of which has been sent, to the end of this.
  void take(SendQueue& other);
  // Sends what is queued and then `tail`, as far as the socket takes them, and queues the rest.
  // Returns false if the connection is broken.
  // A `tail` that lies in `lender` is sent from there, and the kernel may read it at any later time.
  [[nodiscard]] bool flush(int fd, Bytes tail = {}, const NodeFile* lender = nullptr);
  std::size_t size() const { return size_ + encrypted_; }

 private:
  bool send(int fd, Bytes tail, int flags);

  std::list<std::vector<std::byte>> chunks_;
  std::size_t sent_ = 0;  // Of the first chunk.
  std::size_t size_ = 0;
  Tls* tls_ = nullptr;
  std::size_t encrypted_ = 0;  // What that had left unsent at the last flush.
};

}  // namespace ferry
