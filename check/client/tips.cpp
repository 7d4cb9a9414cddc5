#include "tips.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <system_error>

namespace check {

Tips::Tips(const Memory& memory, const std::filesystem::path& records) : memory_(memory) {
  const std::filesystem::path path = records / "tips";
  const std::size_t ranks = ferry_size(), bytes = ranks * sizeof words_[0];
  const int file = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  const bool is_ready = file >= 0 && ftruncate(file, off_t(bytes)) == 0;
  void* const words = is_ready ? mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) : MAP_FAILED;
  if (words == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path);
  close(file);
  words_ = {static_cast<std::atomic<std::uint32_t>*>(words), ranks};
}

Tips::~Tips() { munmap(words_.data(), words_.size_bytes()); }

void Tips::give(const Block& block, int target) {
  if (target == ferry_rank()) return;
  words_[target] = 1 + (&block - memory_.blocks.data()) * words_.size() + ferry_rank();
  syscall(SYS_futex, &words_[target], FUTEX_WAKE, 1);
}

std::optional<Range> Tips::take() {
  std::atomic<std::uint32_t>& mine = words_[ferry_rank()];
  const timespec moment{.tv_nsec = 20'000'000};
  syscall(SYS_futex, &mine, FUTEX_WAIT, 0, &moment);
  const std::uint32_t tip = mine.exchange(0);
  if (tip == 0) return std::nullopt;
  return Range{&memory_.blocks.at((tip - 1) / words_.size()), ferry_rank(), int((tip - 1) % words_.size())};
}

}  // namespace check
