// As mremap to a fixed address. It goes straight to the kernel, since UCX's hook on that function drops the address.
#pragma once

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstddef>

namespace ferry {

[[nodiscard]] inline bool remap(void* from, std::size_t from_bytes, void* to, std::size_t bytes) {
  return syscall(SYS_mremap, from, from_bytes, bytes, long{MREMAP_MAYMOVE | MREMAP_FIXED}, to) != -1;
}

}  // namespace ferry
