#include "lib/rma/spill.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>

#include "base/debug/check.h"
#include "base/sys/standard_streams.h"

namespace ferry {
namespace {

// Writing to a file in memory fails in two cases: beyond `ulimit -f`, and if the kernel is set never to overcommit.
bool can_fill_file(std::uint64_t bytes) {
  constexpr int kNeverOvercommit = 2;
  int overcommit = 0;
  std::ifstream("/proc/sys/vm/overcommit_memory") >> overcommit;
  rlimit file_size{};
  getrlimit(RLIMIT_FSIZE, &file_size);
  return overcommit != kNeverOvercommit && bytes <= file_size.rlim_cur;
}

// Addresses that take memory only when they are written to, or null. After mlockall(MCL_FUTURE) the kernel fills in a
// private mapping as soon as it is writable, unless it has been unlocked first.
std::byte* map_untouched(std::uint64_t bytes) {
  void* memory = mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return nullptr;
  munlock(memory, bytes);
  if (mprotect(memory, bytes, PROT_READ | PROT_WRITE) == 0) return static_cast<std::byte*>(memory);
  munmap(memory, bytes);
  return nullptr;
}

}  // namespace

Spill::Spill(std::uint64_t capacity, std::size_t longest_read) : capacity_(capacity) {
  memory_ = map_untouched(capacity);
  if (memory_ != nullptr) return;
  fill_closed_standard_streams();
  if (can_fill_file(capacity)) file_ = Fd(memfd_create("ferry-spill", MFD_CLOEXEC));
  if (!file_) throw std::bad_alloc();
  window_ = std::make_unique_for_overwrite<std::byte[]>(longest_read);
  window_bytes_ = longest_read;
}

Spill::~Spill() {
  if (memory_ != nullptr) munmap(memory_, capacity_);
}

void Spill::append(Bytes bytes) {
  FERRY_CHECK(size_ + bytes.size() <= capacity_);
  if (memory_ != nullptr) {
    std::ranges::copy(bytes, memory_ + size_);
    size_ += bytes.size();
    return;
  }
  size_ += bytes.size();
  while (!bytes.empty()) {
    const std::size_t part = std::min(bytes.size(), window_bytes_ - unwritten_);
    std::memcpy(&window_[unwritten_], bytes.data(), part);
    unwritten_ += part;
    bytes = bytes.subspan(part);
    if (unwritten_ == window_bytes_) write_window();
  }
}

void Spill::write_window() {
  for (std::size_t written = 0; written < unwritten_;) {
    const ssize_t count = write(file_.get(), &window_[written], unwritten_ - written);
    FERRY_CHECK(count > 0 || errno == EINTR);
    if (count > 0) written += count;
  }
  unwritten_ = 0;
}

MutableBytes Spill::read(std::uint64_t position, std::size_t bytes) {
  FERRY_CHECK(position + bytes <= size_);
  if (memory_ != nullptr) return {memory_ + position, bytes};
  FERRY_CHECK(bytes <= window_bytes_);
  write_window();
  for (std::size_t done = 0; done < bytes;) {
    const ssize_t count = pread(file_.get(), &window_[done], bytes - done, position + done);
    FERRY_CHECK(count > 0 || errno == EINTR);
    if (count > 0) done += count;
  }
  return {window_.get(), bytes};
}

}  // namespace ferry
