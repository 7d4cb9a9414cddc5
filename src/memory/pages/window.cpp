#include "memory/pages/window.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstdio>

#include "base/debug/check.h"

namespace ferry {
namespace {

// The rank carries on through its agent, which is right but so much slower that its user should know.
void warn_once() {
  static std::atomic<bool> warned = false;
  if (warned.exchange(true)) return;
  const int error = errno;
  std::fprintf(stderr, "ferry: a rank reaches memory of its own node slowly, through the agent: %s\n",
               why_mapping_failed().c_str());
  errno = error;
}

}  // namespace

Window::Window(int fd, std::uint64_t file_bytes, AddressRange::Access access)
    : file_bytes_(file_bytes), range_(fd, 0, file_bytes, access), kept_(file_bytes / kHugePageBytes / 64 + 1) {
  FERRY_CHECK(chunks_of(0, file_bytes).end < 1 << 25);
}

Window::~Window() {
  idle_.clear();
  for (const auto& [chunk, users] : users_) idle_.push_back(chunk);
  unmap_idle(0);
}

bool Window::keep_slowly(std::uint64_t offset, std::uint64_t bytes) {
  const Chunks chunks = chunks_of(offset, bytes);
  const std::lock_guard lock(mutex_);
  if (!acquire(chunks)) return false;
  for (std::uint64_t chunk = chunks.first; chunk < chunks.end; ++chunk)
    kept_[chunk / 64] |= std::uint64_t{1} << chunk % 64;
  return true;
}

bool Window::borrow_slowly(std::uint64_t offset, std::uint64_t bytes, SegmentId segment, Rank owner,
                           std::uint64_t reach) try {
  if (!is_in_file(offset, bytes)) return false;
  const std::lock_guard lock(mutex_);
  if (in_pieces_[slot_of(segment)]) {
    bytes = std::min(reach, kPieceBytes);
    offset += reach - bytes;
  }
  const Borrowed part{chunks_of(offset, bytes), slot_of(segment), owner};
  std::set<Borrowed>& borrowed = borrowed_[part.slot];
  if (borrowed.insert(part).second && !acquire(part.chunks)) {
    borrowed.erase(part);
    warn_once();
    return false;
  }
  recent_entry(part).store(part.word(), std::memory_order_release);
  return true;
} catch (const std::bad_alloc&) {
  errno = ENOMEM;
  return false;
}

void Window::borrow_in_pieces(SegmentId segment) {
  const std::lock_guard lock(mutex_);
  in_pieces_[slot_of(segment)] = true;
}

void Window::give_back(SegmentId segment) {
  const std::lock_guard lock(mutex_);
  in_pieces_[slot_of(segment)] = false;
  const auto borrowed = borrowed_.extract(slot_of(segment));
  if (!borrowed) return;
  for (const Borrowed& part : borrowed.mapped()) {
    if (recent_entry(part) == part.word()) recent_entry(part) = 0;
    for (std::uint64_t chunk = part.chunks.first; chunk < part.chunks.end; ++chunk)
      if (--users_.at(chunk) == 0) idle_.push_back(chunk);
  }
  unmap_idle(kIdleChunks);
}

bool Window::shed_some() {
  constexpr std::uint64_t kChunksPerStep = 32;
  if (shed_from_.load(std::memory_order_relaxed) == UINT64_MAX) return false;
  const std::lock_guard lock(mutex_);
  auto chunk = users_.lower_bound(shed_from_);
  for (std::uint64_t step = 0; step < kChunksPerStep && chunk != users_.end(); ++step, ++chunk)
    madvise(base() + chunk->first * kHugePageBytes, kHugePageBytes, MADV_DONTNEED);
  shed_from_ = chunk == users_.end() ? UINT64_MAX : chunk->first;
  return chunk != users_.end();
}

bool Window::acquire(Chunks chunks) {
  if (!map_missing(chunks)) {
    unmap_idle(0);
    if (!map_missing(chunks)) return false;
  }
  std::erase_if(idle_, [&](std::uint64_t chunk) { return chunk >= chunks.first && chunk < chunks.end; });
  for (std::uint64_t chunk = chunks.first; chunk < chunks.end; ++chunk) ++users_.at(chunk);
  return true;
}

// All or none, so the heap is asked first.
bool Window::map_missing(Chunks chunks) try {
  std::vector<Chunks> missing;
  std::uint64_t next = chunks.first;
  for (auto mapped = users_.lower_bound(next); mapped != users_.end() && mapped->first < chunks.end; ++mapped) {
    if (next < mapped->first) missing.push_back({next, mapped->first});
    next = mapped->first + 1;
  }
  if (next < chunks.end) missing.push_back({next, chunks.end});
  std::map<std::uint64_t, std::uint32_t> entries;
  for (const Chunks run : missing)
    for (std::uint64_t chunk = run.first; chunk < run.end; ++chunk) entries[chunk] = 0;
  idle_.reserve(std::bit_ceil(users_.size() + entries.size()));

  const auto bytes_in = [](Chunks run) { return (run.end - run.first) * kHugePageBytes; };
  for (auto run = missing.begin(); run != missing.end(); ++run) {
    if (range_.map(run->first * kHugePageBytes, bytes_in(*run))) continue;
    for (auto done = missing.begin(); done != run; ++done) range_.unmap(done->first * kHugePageBytes, bytes_in(*done));
    return false;
  }
  users_.merge(entries);
  return true;
} catch (const std::bad_alloc&) {
  errno = ENOMEM;
  return false;
}

void Window::unmap_idle(std::size_t most) {
  if (idle_.size() <= most) return;
  const auto first_to_stay = idle_.end() - most;
  unmap({idle_.begin(), first_to_stay});
  idle_.erase(idle_.begin(), first_to_stay);
}

// With one system call for each run of neighbours.
void Window::unmap(std::span<std::uint64_t> chunks) {
  std::ranges::sort(chunks);
  for (const std::uint64_t chunk : chunks) users_.erase(chunk);
  for (std::size_t first = 0, end = 0; first < chunks.size(); first = end) {
    while (end < chunks.size() && chunks[end] - chunks[first] == end - first) ++end;
    range_.unmap(chunks[first] * kHugePageBytes, (end - first) * kHugePageBytes);
  }
}

}  // namespace ferry
