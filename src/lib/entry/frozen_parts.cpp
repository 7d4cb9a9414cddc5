#include "lib/entry/frozen_parts.h"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <string_view>
#include <tuple>

#include "memory/pages/address_range.h"

namespace ferry {
namespace {

std::atomic<const void*> frozen_begin, frozen_end;
struct sigaction earlier_action;

// The fault then happens again, and meets the program's own handler, if it has one.
void explain_fault(int signal, siginfo_t* info, void* /*context*/) {
  constexpr std::string_view kWords =
      "ferry: a newcomer may not store through a pointer before ferry_admit. Skip that while ferry_is_newcomer()\n";
  if (info->si_code == SEGV_ACCERR && info->si_addr >= frozen_begin && info->si_addr < frozen_end)
    std::ignore = write(STDERR_FILENO, kWords.data(), kWords.size());
  sigaction(signal, &earlier_action, nullptr);
  if (info->si_code <= 0) std::ignore = raise(signal);  // It was sent, and is no fault.
}

Status protect(std::byte* part, std::size_t bytes, int access) {
  return mprotect(part, bytes, access) == 0 ? FERRY_OK : explain(FERRY_ERR_NO_MEMORY, why_mapping_failed());
}

}  // namespace

Status FrozenParts::freeze(std::byte* part, std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  if (has_thawed_) return FERRY_OK;
  parts_[part] = bytes;
  frozen_end = parts_.rbegin()->first + parts_.rbegin()->second;
  if (frozen_begin.exchange(parts_.begin()->first) == nullptr) {
    struct sigaction action {};
    action.sa_sigaction = explain_fault;
    action.sa_flags = SA_SIGINFO | SA_ONSTACK;
    sigaction(SIGSEGV, &action, &earlier_action);
  }
  return protect(part, bytes, PROT_READ);
}

Status FrozenParts::thaw() {
  const std::scoped_lock lock(mutex_);
  has_thawed_ = true;
  if (struct sigaction action{}; sigaction(SIGSEGV, nullptr, &action) == 0 && action.sa_sigaction == explain_fault)
    sigaction(SIGSEGV, &earlier_action, nullptr);
  for (const auto& [part, bytes] : parts_)
    if (const Status status = protect(part, bytes, PROT_READ | PROT_WRITE)) return status;
  return FERRY_OK;
}

}  // namespace ferry
