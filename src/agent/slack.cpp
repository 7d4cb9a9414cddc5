#include "agent/slack.h"

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "base/data/bytes.h"
#include "base/sys/wait_for_memory.h"
#include "memory/pages/process_limits.h"

namespace ferry {
namespace {

constexpr std::size_t kBlockBytes = MiB;  // Small enough to be found again in a heap that is in pieces.

std::atomic<Slack*> in_force;

// This leaves no core file, as an exception would.
[[noreturn]] void leave() {
  const bool limited = limit_on(kAddressSpace) != kNoLimit;
  std::fputs(limited ? "ferry-agent: out of memory; raise ulimit -v\n" : "ferry-agent: out of memory\n", stderr);
  std::quick_exit(1);
}

}  // namespace

Slack::Slack(std::size_t bytes, std::atomic<bool>& is_short)
    : wanted_(std::min(bytes / kBlockBytes, std::tuple_size_v<decltype(blocks_)>)), is_short_(is_short) {
  refill();
  in_force = this;
}

Slack::~Slack() {
  in_force = nullptr;
  while (held_ > 0) std::free(blocks_[--held_]);
}

// The blocks are never touched, so they take addresses and hardly any memory.
void Slack::refill() {
  const std::lock_guard lock(mutex_);
  if (held_ == wanted_) return;
  while (held_ < wanted_ && (blocks_[held_] = std::malloc(kBlockBytes)) != nullptr) ++held_;
  is_short_ = is_low();
}

bool Slack::give_some() {
  const std::lock_guard lock(mutex_);
  if (held_ == 0) return false;
  std::free(blocks_[--held_]);
  is_short_ = is_low();
  return true;
}

// Without a Slack the agent is starting or ending, and holds nothing.
void Slack::on_failed_allocation() {
  Slack* const slack = in_force;
  if (slack == nullptr || !(slack->give_some() || wait_for_memory())) leave();
}

}  // namespace ferry
