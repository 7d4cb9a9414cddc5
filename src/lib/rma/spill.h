// Room for bytes that will probably never need it. It is promised when it is made, and takes memory only when filled.
//
// That is untouched private memory if the process may have more, and otherwise a file in memory, which neither
// `ulimit -d` nor `ulimit -v` counts. Bytes are appended, and then read back in the same order.
#pragma once

#include <memory>

#include "base/data/bytes.h"
#include "base/sys/fd.h"

namespace ferry {

class Spill {
 public:
  // No read is longer than `longest_read`. Throws std::bad_alloc if there is no room of either kind.
  Spill(std::uint64_t capacity, std::size_t longest_read);
  Spill(const Spill&) = delete;
  ~Spill();

  std::uint64_t capacity() const { return capacity_; }
  std::uint64_t size() const { return size_; }
  bool may_be_shared() const { return memory_ != nullptr; }  // Whether several threads can read it at once.

  void append(Bytes bytes);
  // The bytes at that position. They are valid until the next call, and are aligned to 8 if the position is.
  MutableBytes read(std::uint64_t position, std::size_t bytes);

 private:
  void write_window();

  const std::uint64_t capacity_;
  std::uint64_t size_ = 0;
  std::byte* memory_ = nullptr;  // Either this, or the rest.
  Fd file_;
  std::unique_ptr<std::byte[]> window_;  // Gathers short appends, and receives reads.
  std::size_t window_bytes_ = 0, unwritten_ = 0;
};

}  // namespace ferry
