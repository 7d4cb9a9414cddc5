#include "holder.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

namespace check {
namespace {

const std::size_t kPageBytes = sysconf(_SC_PAGESIZE);

std::atomic<char*> trapped_page;

void stop_at_trap(int, siginfo_t* info, void*) {
  char* const page = trapped_page;
  char* const at = static_cast<char*>(info->si_addr);
  if (page == nullptr || at < page || at >= page + kPageBytes) {
    std::signal(SIGSEGV, SIG_DFL);  // A real one, which strikes again on return.
    return;
  }
  mprotect(page, kPageBytes, PROT_READ | PROT_WRITE);
  std::raise(SIGSTOP);
}

// Where this node keeps the bytes, or null. Two overlapping accesses overlap in memory only if both are in place.
char* place_of(ferry_address at) {
  constexpr std::size_t kBytes = 256, kShift = 8;
  void *first = nullptr, *second = nullptr;
  if (!done(ferry_access_begin(at, kBytes, FERRY_READ, &first))) return nullptr;
  at.offset += kShift;
  if (done(ferry_access_begin(at, kBytes, FERRY_READ, &second))) ferry_access_end(second);
  ferry_access_end(first);
  return second == static_cast<char*>(first) + kShift ? static_cast<char*>(first) : nullptr;
}

}  // namespace

void stop_inside_write_if_asked(Worker& worker, const Memory& memory, const std::filesystem::path& request) {
  if (!std::filesystem::remove(request)) return;
  const Block& block = memory.named(worker.one_in(2) ? "held" : "held-int64");
  ferry_address middle = Range{&block, ferry_rank(), ferry_rank()}.address();
  middle.offset += block.words() / 2 * sizeof(Word);
  char* const place = place_of(middle);
  if (place == nullptr) return;

  struct sigaction action {};
  action.sa_sigaction = stop_at_trap;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSEGV, &action, nullptr);
  trapped_page = place - reinterpret_cast<std::uintptr_t>(place) % kPageBytes;
  mprotect(trapped_page, kPageBytes, PROT_READ);
  worker.write(block, ferry_rank());
  mprotect(trapped_page, kPageBytes, PROT_READ | PROT_WRITE);
}

}  // namespace check
