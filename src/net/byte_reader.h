#pragma once

#include "base/data/bytes.h"

namespace ferry {

// Takes the bytes of a connection, in order. `feed` and `filled` return false to end the connection.
class ByteReader {
 public:
  [[nodiscard]] virtual bool feed(Bytes bytes) = 0;

  // Where the next bytes may be put, which saves a copy. What is there counts only once `filled` has told of it.
  virtual MutableBytes window() { return {}; }
  [[nodiscard]] virtual bool filled(std::size_t /*bytes*/) { return true; }
  virtual bool expects_windows() const { return false; }  // If so, to read far ahead would only copy bytes twice.

 protected:
  ~ByteReader() = default;
};

}  // namespace ferry
