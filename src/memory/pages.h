// What ferry asks of the kernel's memory management.
#pragma once

#include "base/bytes.h"

namespace ferry {

// Maps a whole shared file at an address that suits huge pages.
class Mapping {
 public:
  Mapping(int fd, std::size_t bytes, std::size_t offset = 0);  // Throws. An fd of -1 gives anonymous shared memory.
  Mapping(const Mapping&) = delete;
  ~Mapping();
  std::byte* base() const { return base_; }

 private:
  std::byte* base_;
  std::size_t bytes_;
};

// Backs a range of a Mapping with memory now, so that touching it later cannot fail. Its contents stay.
[[nodiscard]] bool reserve_pages(std::byte* start, std::size_t bytes);
// Gives the memory back. The range reads as zeros afterwards.
void discard_pages(std::byte* start, std::size_t bytes);

// What this process could still take without waking the OOM killer, by the machine's and its control group's books.
std::uint64_t spare_memory();
std::uint64_t installed_memory();

}  // namespace ferry
