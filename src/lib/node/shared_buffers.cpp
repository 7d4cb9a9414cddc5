#include "lib/node/shared_buffers.h"

#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <span>
#include <thread>
#include <tuple>
#include <utility>

#include "memory/node/cache.h"
#include "memory/pages/pages.h"
#include "memory/pages/remap.h"

namespace ferry {
namespace {

constinit std::atomic<SharedBuffers*> current = nullptr;
constinit std::atomic<int> readers = 0;  // Counts only within before_fork, so never across the program's handlers.

void wait_for_readers() {
  while (readers != 0) std::this_thread::sleep_for(std::chrono::microseconds(100));
}

// Null if it is refused.
void* map_private(std::size_t bytes) {
  void* pages = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return pages == MAP_FAILED ? nullptr : pages;
}

struct Copy {
  std::byte* start;
  std::size_t bytes;
  void* pages;  // Null if they were refused.

  static Copy of(std::byte* start, std::size_t bytes) {
    void* pages = map_private(bytes);
    return {start, bytes, pages ? std::memcpy(pages, start, bytes) : nullptr};
  }
  bool put_in_place() const { return pages && remap(pages, bytes, start, bytes); }
  void drop() const {
    if (pages) munmap(pages, bytes);
  }
};

// Those of one fork, in the order of their addresses. They lie in a mapping of their own.
struct Copies {
  Copy* first = nullptr;
  std::size_t count = 0, room = 0;

  void drop() {
    for (const Copy& copy : std::span(first, count)) copy.drop();
    if (first) munmap(first, room * sizeof(Copy));
    *this = {};
  }
};

// A signal handler may fork between the handlers of another fork, so each depth has its own. Deeper ones get none.
constexpr int kDeepestFork = 3;
[[gnu::tls_model("initial-exec")]] constinit thread_local Copies copies_by_depth[kDeepestFork + 1];
[[gnu::tls_model("initial-exec")]] constinit thread_local int forks_under_way = 0;

Copies& innermost_copies() { return copies_by_depth[std::min(forks_under_way - 1, kDeepestFork)]; }

void end_fork() {
  innermost_copies().drop();
  --forks_under_way;
}

// So that no handler forks within ours. They wait for nobody, so no signal is kept waiting for long. Faults cannot
// wait.
class HeldSignals {
 public:
  HeldSignals() {
    sigset_t held;
    sigfillset(&held);
    for (const int fault : {SIGSEGV, SIGBUS, SIGSYS}) sigdelset(&held, fault);
    pthread_sigmask(SIG_BLOCK, &held, &before_);
  }
  HeldSignals(const HeldSignals&) = delete;
  ~HeldSignals() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_;
};

}  // namespace

// With calloc, only the part of the table that is used takes memory.
SharedBuffers::SharedBuffers(const NodeMemory& memory, std::byte* window, std::size_t bytes)
    : memory_(memory),
      owner_(static_cast<pid_t*>(map_private(kPageBytes)), [](pid_t* page) { munmap(page, kPageBytes); }),
      window_(window),
      lengths_(static_cast<std::uint32_t*>(std::calloc(bytes / kPageBytes + 1, sizeof(std::uint32_t))), std::free) {
  if (!owner_ || !lengths_) throw std::bad_alloc();
  madvise(owner_.get(), kPageBytes, MADV_WIPEONFORK);
  *owner_ = getpid();
  current = this;
}

SharedBuffers::~SharedBuffers() {
  current = nullptr;
  wait_for_readers();
}

std::atomic_ref<std::uint32_t> SharedBuffers::length_at(const std::byte* start) const {
  return std::atomic_ref(lengths_[(start - window_) / kPageBytes]);
}

template <class Visit>
void SharedBuffers::for_each(Visit visit) const {
  for (std::byte *start = window_, *end = start + bytes_ever_used_; start < end; start += kPageBytes)
    if (const std::size_t bytes = length_at(start)) visit(start, bytes);
}

void SharedBuffers::list(std::byte* start, std::size_t bytes) {
  bytes_ever_used_ = std::max<std::size_t>(bytes_ever_used_, start - window_ + kPageBytes);
  madvise(start, bytes, MADV_DONTFORK);  // A child may handle a signal before its copies are in place.
  length_at(start) = bytes;
}

void SharedBuffers::unlist(std::byte* start) {
  length_at(start) = 0;
  wait_for_readers();
}

void SharedBuffers::make_private(std::byte* start, std::size_t bytes) {
  const Copy copy = Copy::of(start, bytes);
  // Shared pages keep their bytes through this. It tells an MPI that has registered them that they are going.
  if (copy.pages) madvise(start, bytes, MADV_DONTNEED);
  if (!copy.put_in_place()) copy.drop();
  unlist(start);
}

// Shrinking the cache may take a lock. So that is left to the agent, as for the memory of any other program.
void SharedBuffers::copy_all() const {
  std::size_t total = 0;
  for_each([&](std::byte*, std::size_t bytes) { total += bytes; });
  if (total == 0 || forks_under_way > kDeepestFork) return;
  if (!can_spare(total) && total > spare_memory(Cache(memory_, {}).bytes())) return;
  Copies& copies = innermost_copies();
  copies.room = bytes_ever_used_ / kPageBytes;  // Other threads may list more meanwhile.
  copies.first = static_cast<Copy*>(map_private(copies.room * sizeof(Copy)));
  for_each([&](std::byte* start, std::size_t bytes) {
    if (copies.first && copies.count < copies.room) copies.first[copies.count++] = Copy::of(start, bytes);
  });
}

// The parent makes the copies, since it may change or free a buffer before the child has run.
void SharedBuffers::before_fork() noexcept {
  const HeldSignals held;
  ++forks_under_way;
  ++readers;
  if (const SharedBuffers* const self = current; self && *self->owner_ == getpid()) self->copy_all();
  --readers;
}

void SharedBuffers::after_fork_in_parent() noexcept {
  const HeldSignals held;
  end_fork();
}

// A child that lacks a copy may still run another program. But nothing else must come to lie at that address.
void SharedBuffers::after_fork_in_child() noexcept {
  const HeldSignals held;
  readers = 0;
  if (const SharedBuffers* const self = current.exchange(nullptr)) {
    const std::span all(innermost_copies().first, innermost_copies().count);
    self->for_each([&](std::byte* start, std::size_t bytes) {
      const auto copy = std::ranges::lower_bound(all, start, {}, &Copy::start);
      if (copy != all.end() && copy->start == start && copy->bytes == bytes && copy->put_in_place())
        copy->pages = nullptr;
      else
        std::ignore = mmap(start, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    });
  }
  end_fork();
}

}  // namespace ferry
