// All that the library can ask of the world outside its process and its node's memory. system_calls.cpp asks, and
// Threads answers.
#pragma once

#include "base/data/bytes.h"
#include "base/time/clock.h"
#include "memory/node/welcome.h"

namespace ferry::sim {

class Kernel {
 public:
  // ---- Others may run during any of these three. ----

  // Before each basic block of the library. `place` says which, and does not depend on where the library is loaded.
  virtual void on_block(std::uint64_t place) = 0;
  virtual void on_lock_or_unlock() = 0;
  // Until then, or until somebody wakes those who wait for that address.
  virtual void wait(const void* address, Instant until) = 0;

  virtual void wake(const void* address) = 0;
  virtual Instant now() = 0;

  // ---- The node ----

  virtual Welcome welcome() = 0;
  virtual std::byte* node_memory() = 0;
  virtual void discard(MutableBytes pages) = 0;
  virtual void ring(std::uint32_t channel) = 0;
  virtual bool has_agent() = 0;

 protected:
  ~Kernel() = default;
};

}  // namespace ferry::sim

// What the simulator's build of the library exports besides ferry.h. Each is for the process or thread that is running.
extern "C" {
[[gnu::visibility("default")]] void ferry_sim_begin_process(ferry::sim::Kernel* kernel, char** environment);
[[gnu::visibility("default")]] void ferry_sim_end_thread();
}
