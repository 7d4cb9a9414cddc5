// To be preloaded. It makes the allocations of one thread fail, as that thread asks.
#include <cerrno>
#include <cstddef>
#include <utility>

namespace {

[[gnu::tls_model("initial-exec")]] thread_local long left = -1;
[[gnu::tls_model("initial-exec")]] thread_local bool stays_full = false;

bool fails() {
  if (left < 0) return false;
  if (left > 0) return --left, false;
  left = stays_full ? 0 : -1;
  errno = ENOMEM;
  return true;
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void* __libc_malloc(std::size_t);
void* __libc_calloc(std::size_t, std::size_t);
void* __libc_realloc(void*, std::size_t);
void* __libc_memalign(std::size_t, std::size_t);

void* malloc(std::size_t bytes) { return fails() ? nullptr : __libc_malloc(bytes); }
void* calloc(std::size_t count, std::size_t bytes) { return fails() ? nullptr : __libc_calloc(count, bytes); }
void* realloc(void* old, std::size_t bytes) { return fails() ? nullptr : __libc_realloc(old, bytes); }
void* aligned_alloc(std::size_t unit, std::size_t bytes) { return fails() ? nullptr : __libc_memalign(unit, bytes); }

// Lets so many allocations succeed, or all if that is negative. Then one fails, or all. Gives what was left of the
// last.
long fail_allocations_after(long count, bool all) {
  stays_full = all;
  return std::exchange(left, count);
}
}
