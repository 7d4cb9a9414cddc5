// Addresses for a shared file, so that byte n of it always appears at base() + n, though only parts are ever mapped.
//
// The addresses are not reserved, since a reservation counts against ulimit -v and ulimit -l like real memory. They lie
// in the middle of the largest gap in the address space, terabytes from where the kernel puts anything. Should
// something else turn up there all the same, it is left alone and `map` fails.
#pragma once

#include <string>

#include "base/data/bytes.h"

namespace ferry {

inline constexpr std::size_t kHugePageBytes = 2 * MiB;

class AddressRange {
 public:
  enum class Access { read, write };

  // The range shows `bytes` of the file from `file_offset`, a multiple of the huge page size. The file must stay open.
  // Throws.
  AddressRange(int fd, std::uint64_t file_offset, std::uint64_t bytes, Access access);
  AddressRange(const AddressRange&) = delete;
  ~AddressRange();  // Its owner must have unmapped what it mapped.

  std::byte* base() const { return base_; }

  // Whole pages that are not mapped yet. This takes no memory, even after mlockall. On failure errno says why.
  [[nodiscard]] bool map(std::uint64_t offset, std::uint64_t bytes) const;
  void unmap(std::uint64_t offset, std::uint64_t bytes) const;

 private:
  int fd_;
  std::uint64_t file_offset_, bytes_;
  Access access_;
  std::byte* base_;
};

// Why `map` has just failed on this thread, with the name of the limit to raise.
std::string why_mapping_failed();

}  // namespace ferry
