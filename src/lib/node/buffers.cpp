#include "lib/node/buffers.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <tuple>
#include <utility>

#include "memory/node/surplus.h"

namespace ferry {
namespace {

void* map_private(std::size_t bytes) {
  return mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

}  // namespace

struct Buffers::LeftOver {
  std::mutex mutex;
  Map buffers;
  Buffers* of_job = nullptr;    // Those that are not left over yet.
  bool has_lost_track = false;  // Of some that a fork has handed down.
};

// It takes no heap, and is never destroyed, since an exit handler may free a buffer.
Buffers::LeftOver& Buffers::left_over() {
  alignas(LeftOver) static std::byte room[sizeof(LeftOver)];
  static LeftOver& all = *new (room) LeftOver;
  return all;
}

Buffers::Buffers(const Attachment& attachment)
    : memory_(attachment.memory()),
      file_(attachment.memory_file()),
      place_(attachment.memory().buffers(attachment.local_rank())),
      bytes_(attachment.memory().shape().buffer_bytes),
      window_(file_, raw(place_), bytes_, AddressRange::Access::write),
      free_(0, bytes_),
      shared_(memory_, window_.base(), bytes_) {
  // Those that an earlier process of this rank has left.
  if (attachment.incarnation() != 0) fallocate(file_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, raw(place_), bytes_);
  const std::lock_guard lock(left_over().mutex);
  left_over().of_job = this;
}

// Where a copy is refused the shared pages stay, and with them the whole of the node's memory.
Buffers::~Buffers() {
  const std::lock_guard lock(left_over().mutex);
  for (const auto& [start, buffer] : buffers_)
    if (buffer.kind != Buffer::private_memory) shared_.make_private(start, buffer.bytes);
  left_over().buffers.merge(buffers_);
  left_over().of_job = nullptr;
}

// As early as can be. The program's own handlers then run first, and its threads are at rest when the copies are made.
void Buffers::watch_forks() {
  left_over();  // So that no child finds it half made.
  pthread_atfork(SharedBuffers::before_fork, SharedBuffers::after_fork_in_parent, after_fork_in_child);
}

// A map whose mutex is held may be half changed, and nobody will finish that. The child does without it.
void Buffers::after_fork_in_child() noexcept {
  SharedBuffers::after_fork_in_child();
  LeftOver& all = left_over();
  if (!all.mutex.try_lock()) return void(new (&all) LeftOver{.has_lost_track = true});
  const std::lock_guard lock(all.mutex, std::adopt_lock);
  Buffers* const self = std::exchange(all.of_job, nullptr);
  if (self == nullptr) return;
  if (const std::unique_lock of_job(self->mutex_, std::try_to_lock); of_job)
    all.buffers.merge(self->buffers_);
  else
    all.has_lost_track = true;
}

bool Buffers::free_if_left_over(void* buffer) {
  const std::lock_guard lock(left_over().mutex);
  const auto entry = left_over().buffers.extract(static_cast<std::byte*>(buffer));
  if (entry) munmap(buffer, entry.mapped().bytes);
  return entry || (left_over().has_lost_track && left_over().of_job == nullptr);  // Then its pages stay until the exit.
}

Status Buffers::allocate(std::size_t bytes, void** buffer) {
  if (!make_room(memory_, bytes)) return explain(FERRY_ERR_NO_MEMORY, "the machine is too full");
  bytes = round_up(std::max<std::size_t>(bytes, 1), kPageBytes);
  decltype(buffers_) entry{{nullptr, {}}};  // Nothing may throw once the pages have been taken.
  const std::lock_guard lock(mutex_);
  // Beyond its window a rank gets ordinary memory, which works as well but for a copy.
  const auto offset = free_.take(bytes, kPageBytes);
  auto* start = offset ? window_.base() + *offset : static_cast<std::byte*>(map_private(bytes));
  if (start == MAP_FAILED) return explain(FERRY_ERR_NO_MEMORY, why_mapping_failed());
  if (const Status status = offset ? back(*offset, bytes) : FERRY_OK) {
    free_.give(*offset, bytes);
    return status;
  }
  auto node = entry.extract(nullptr);
  node.key() = start;
  node.mapped() = {bytes, offset ? Buffer::shared : Buffer::private_memory};
  buffers_.insert(std::move(node));
  if (offset) shared_.list(start, bytes);
  *buffer = start;
  return FERRY_OK;
}

Status Buffers::back(std::uint64_t offset, std::size_t bytes) {
  if (!window_.map(offset, bytes)) return explain_if_possible(FERRY_ERR_NO_MEMORY, why_mapping_failed);
  if (reserve_pages(window_.base() + offset, bytes)) return FERRY_OK;
  window_.unmap(offset, bytes);
  return FERRY_ERR_NO_MEMORY;
}

Status Buffers::free(void* buffer) {
  const std::lock_guard lock(mutex_);
  const auto entry = buffers_.extract(static_cast<std::byte*>(buffer));
  if (!entry) return explain(FERRY_ERR_ARGUMENT, "that is not from ferry_buffer_alloc, or was freed already");
  const std::size_t bytes = entry.mapped().bytes;
  if (entry.mapped().kind != Buffer::private_memory) shared_.unlist(entry.key());
  // A late reply may yet land in one that was withdrawn, so that is never reused.
  if (entry.mapped().kind == Buffer::shared) {
    discard_pages(entry.key(), bytes);
    try {
      free_.give(entry.key() - window_.base(), bytes);
    } catch (const std::bad_alloc&) {
      // Then only its place in the window is not used again.
    }
  }
  munmap(buffer, bytes);
  return FERRY_OK;
}

Place Buffers::place_of(const std::byte* start, std::size_t bytes) const {
  const std::size_t offset = reinterpret_cast<std::uintptr_t>(start) - reinterpret_cast<std::uintptr_t>(window_.base());
  if (offset >= bytes_ || (offset | bytes) % kPageBytes != 0) return {};
  const std::lock_guard lock(mutex_);
  const auto buffer = buffers_.lower_bound(start);
  const bool inside = buffer != buffers_.end() && start + bytes <= buffer->first + buffer->second.bytes;
  return inside && buffer->second.kind == Buffer::shared ? Place{raw(place_) + offset} : Place{};
}

// To replace the middle of a mapping makes three of it, and a process may be one over its limit to begin with.
bool Buffers::prepare_to_withdraw(std::size_t gets) {
  const std::lock_guard lock(mutex_);
  return spares_.keep_at_least(2 * gets + 2);
}

// The new pages are shared like the old ones, if with nobody, since private ones would count against `ulimit -d`.
// The old bytes may be another get's data. They come from the file, since that takes no further mapping.
bool Buffers::withdraw(std::byte* start, std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  while (mmap(start, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != start)
    if (!spares_.give_up_one()) return false;
  madvise(start, bytes, MADV_DONTFORK);  // As for any shared buffer.
  std::ignore = pread(file_, start, bytes, raw(place_) + (start - window_.base()));
  if (const auto buffer = buffers_.lower_bound(start); buffer != buffers_.end())
    buffer->second.kind = Buffer::withdrawn;
  return true;
}

}  // namespace ferry
