// A function with a stack of its own, which can be suspended however deep it has called.
#pragma once

#include <ucontext.h>

#include <functional>
#include <memory>

namespace ferry::sim {

class Fiber {
 public:
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;

  void resume();   // From outside. Returns when the body suspends itself or ends.
  void suspend();  // From inside.
  bool has_ended() const { return has_ended_; }

 private:
  static void start();

  const std::function<void()> body_;
  const std::unique_ptr<std::byte[]> stack_;
  ucontext_t inside_, outside_;
  const void* outer_stack_ = nullptr;  // These two are for AddressSanitizer.
  std::size_t outer_stack_bytes_ = 0;
  bool has_ended_ = false;
};

}  // namespace ferry::sim
