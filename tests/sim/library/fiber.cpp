#include "sim/library/fiber.h"

#include "base/data/bytes.h"
#include "base/debug/check.h"

// AddressSanitizer must be told when the stack changes. In any other build these are null.
extern "C" {
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** kept, const void* stack, std::size_t bytes);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* kept, const void** old_stack, std::size_t* old_bytes);
}

namespace ferry::sim {
namespace {

constexpr std::size_t kStackBytes = 256 * KiB;

Fiber* resumed;

void start_switch(void** kept, const void* stack, std::size_t bytes) {
  if (__sanitizer_start_switch_fiber) __sanitizer_start_switch_fiber(kept, stack, bytes);
}

void finish_switch(void* kept, const void** old_stack, std::size_t* old_bytes) {
  if (__sanitizer_finish_switch_fiber) __sanitizer_finish_switch_fiber(kept, old_stack, old_bytes);
}

}  // namespace

Fiber::Fiber(std::function<void()> body) : body_(std::move(body)), stack_(new std::byte[kStackBytes]) {
  FERRY_CHECK(getcontext(&inside_) == 0);
  inside_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
  makecontext(&inside_, start, 0);
  // The sanitizer's swapcontext would forget all that it knows about the stack that a context names.
  inside_.uc_stack = outside_.uc_stack = {};
}

void Fiber::start() {
  Fiber& fiber = *resumed;
  finish_switch(nullptr, &fiber.outer_stack_, &fiber.outer_stack_bytes_);
  fiber.body_();
  fiber.has_ended_ = true;
  fiber.suspend();
}

void Fiber::resume() {
  FERRY_CHECK(!has_ended_);
  resumed = this;
  void* kept = nullptr;
  start_switch(&kept, stack_.get(), kStackBytes);
  swapcontext(&outside_, &inside_);
  finish_switch(kept, nullptr, nullptr);
}

void Fiber::suspend() {
  void* kept = nullptr;
  start_switch(has_ended_ ? nullptr : &kept, outer_stack_, outer_stack_bytes_);
  swapcontext(&inside_, &outside_);
  finish_switch(kept, &outer_stack_, &outer_stack_bytes_);
}

}  // namespace ferry::sim
