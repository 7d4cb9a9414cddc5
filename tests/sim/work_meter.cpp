// The calls that -fsanitize-coverage=trace-pc inserts, and those that the linker's --wrap diverts.
#include "sim/work_meter.h"

#include <cstddef>

using ferry::sim::count_bytes;

[[maybe_unused]] static const bool kIsLinked = ferry::sim::counts_blocks = true;

extern "C" {

void __sanitizer_cov_trace_pc() { ++ferry::sim::work_done; }

void* __real_memcpy(void*, const void*, std::size_t);
void* __real_memmove(void*, const void*, std::size_t);
void* __real_memset(void*, int, std::size_t);
int __real_memcmp(const void*, const void*, std::size_t);

void* __wrap_memcpy(void* to, const void* from, std::size_t bytes) {
  count_bytes(bytes);
  return __real_memcpy(to, from, bytes);
}

void* __wrap_memmove(void* to, const void* from, std::size_t bytes) {
  count_bytes(bytes);
  return __real_memmove(to, from, bytes);
}

void* __wrap_memset(void* to, int value, std::size_t bytes) {
  count_bytes(bytes);
  return __real_memset(to, value, bytes);
}

int __wrap_memcmp(const void* one, const void* other, std::size_t bytes) {
  count_bytes(bytes);
  return __real_memcmp(one, other, bytes);
}
}
