// The threads of one rank that runs the shipped library. The seed decides when each runs, and may stop it before any
// basic block. The rank is paused and killed as a whole, wherever its threads are.
#pragma once

#include <bitset>
#include <list>

#include "sim/library/fiber.h"
#include "sim/library/kernel.h"
#include "sim/library/variables.h"
#include "sim/process.h"

namespace ferry::sim {

class Threads final : public Process::Program, public Kernel {
 public:
  // `main` runs between ferry_init and ferry_finalize. `settings` are like "FERRY_SPIN=0".
  Threads(Agent& agent, Process& process, std::vector<std::string> settings, std::function<void()> main);

  // ---- For the thread that is running ----

  // Runs each on a new thread, and returns when all have ended.
  void run_together(const std::vector<std::function<void()>>& bodies);
  void sleep(Duration duration) { suspend(nullptr, time() + duration); }
  void note_call(const char* name) { running_->call = name; }
  // What a rank gets back after `expel` counts for nothing.
  bool is_run_over() const { return is_run_over_; }

  // For the end of the run, whether the rank lives or not. It is told that it is expelled, which must end every call,
  // and it finalises. So the library frees its memory.
  void expel();

  // ---- Process::Program ----

  Time step() override;
  void wake(const void* address) override;
  void on_death() override;
  bool has_ended() const override { return main_has_returned_; }
  std::string what_it_waits_for() const override;

 private:
  struct Thread {
    explicit Thread(std::function<void()> body) : fiber(std::move(body)) {}
    Fiber fiber;
    Variables variables = Variables::of_thread();
    Time due{};
    const void* awaited = nullptr;
    const char* call = "ferry_init";  // Its last.
  };

  // ---- Kernel ----

  void on_block(std::uint64_t place) override;
  void on_lock_or_unlock() override;
  void wait(const void* address, Instant until) override;
  Instant now() override { return agent_.machine().watch.read(time()); }
  Welcome welcome() override;
  std::byte* node_memory() override { return agent_.mapping.base(); }
  void discard(MutableBytes pages) override { discard_pages(pages.data(), pages.size()); }
  void ring(std::uint32_t channel) override { agent_.thread(channel).ring(); }
  bool has_agent() override { return agent_.is_running(); }

  void spawn(std::function<void()> body);
  MutableBytes bounce_buffers() const;
  Thread& next_thread();
  void suspend(const void* awaited, Time until);
  void preempt();
  void on_new_code();
  Time time() const { return world_.now() + overtime_; }
  Duration reaction() { return world_.random.up_to(agent_.around.config.reaction); }

  Agent& agent_;
  Process& process_;
  World& world_;
  std::vector<std::string> settings_;
  std::vector<char*> environment_;
  Variables variables_ = Variables::of_process();
  std::list<Thread> threads_;  // The first is the main thread, and the last to end.
  Thread* running_ = nullptr;

  const std::uint32_t longest_slice_, lock_odds_, nap_odds_, fateful_block_;
  std::uint32_t blocks_left_ = 0;
  std::bitset<1 << 20> seen_;  // Blocks, by their place.
  std::uint64_t blocks_ = 0, last_new_block_ = 0, spared_until_ = 0;

  bool main_has_returned_ = false, is_run_over_ = false;
  std::vector<std::byte> bounce_buffers_at_death_;
  Duration overtime_{};  // The world stands still once the run is over.
};

}  // namespace ferry::sim
