#include "sim/library/threads.h"

#include "base/debug/check.h"
#include "ferry.h"

namespace ferry::sim {
namespace {

// The later a rank first comes to some code, the rarer that is. After this many blocks it counts as rare every other
// time.
constexpr std::uint64_t kBlocksOfLongRun = 4'000'000;
constexpr std::uint64_t kBlocksBetweenStretches = 16;  // New blocks that are closer are one stretch of new code.
constexpr std::uint64_t kBlocksSpared = 2000;          // So that the rest of the rare code runs while the moment lasts.
constexpr char kAnotherWaits{};                        // Only its address matters.

}  // namespace

Threads::Threads(Agent& agent, Process& process, std::vector<std::string> settings, std::function<void()> main)
    : agent_(agent),
      process_(process),
      world_(agent.around.world),
      settings_(std::move(settings)),
      longest_slice_(world_.random.one_of({4096, 65536})),
      lock_odds_(world_.random.one_of({3, 20, 200})),
      nap_odds_(world_.random.one_of({0, 300, 3000})),
      fateful_block_(world_.random.below(2 * kBlocksOfLongRun)) {
  settings_.push_back(fmt::format("FERRY_CONNECT={}@agent", raw(process.rank)));
  settings_.push_back("FERRY_DIRECT_GETS=0");  // The simulated network has no sockets for ranks.
  for (std::string& setting : settings_) environment_.push_back(setting.data());
  environment_.push_back(nullptr);
  for (Inbox& inbox : agent.memory.header().inboxes) inbox.asleep = true;  // An agent's threads never poll here.

  spawn([this, main = std::move(main)] {
    ferry_sim_begin_process(this, environment_.data());
    FERRY_CHECK(ferry_init() == FERRY_OK);
    main();
    main_has_returned_ = true;
    while (!is_run_over_) suspend(nullptr, kForever);
    FERRY_CHECK(ferry_finalize() == FERRY_ERR_EXPELLED);
  });
  process.program = this;
}

Welcome Threads::welcome() {
  while (agent_.memory.header().lanes == 0 && !is_run_over_) sleep(kLease / 16);
  return {.memory_bytes = NodeMemory::bytes_needed(agent_.memory.shape()), .local_rank = process_.local_rank};
}

// ---- The lives of threads ----

void Threads::spawn(std::function<void()> body) {
  Thread& thread = threads_.emplace_back([body = std::move(body)] {
    body();
    ferry_sim_end_thread();
  });
  thread.due = time() + reaction();
}

void Threads::run_together(const std::vector<std::function<void()>>& bodies) {
  for (const auto& body : bodies) spawn(body);
  while (threads_.size() > 1) suspend(&threads_, kForever);
}

MutableBytes Threads::bounce_buffers() const {
  const NodeMemory& memory = agent_.memory;
  return {memory.at(memory.staging(process_.local_rank)), kHugePageBytes + memory.shape().staging_bytes};
}

// Unlike a real process, it runs again in `expel`. A get that was done by now must not give it a newcomer's bytes then.
void Threads::on_death() {
  const MutableBytes buffers = bounce_buffers();
  if (agent_.around.config.ranks_return) bounce_buffers_at_death_.assign(buffers.begin(), buffers.end());
}

void Threads::expel() {
  is_run_over_ = true;
  std::ranges::copy(bounce_buffers_at_death_, bounce_buffers().begin());
  agent_.memory.header().expelled = true;
  for (Op& op : std::span(agent_.memory.ops(process_.local_rank), agent_.memory.shape().ops_per_rank))
    op.result = {0, FERRY_ERR_EXPELLED};  // A later process of the rank may have used it.
  for (Thread& thread : threads_) thread.due = time();
  for (int steps = 0; !threads_.empty(); ++steps) {
    FERRY_CHECK(next_thread().due != kForever && steps < 1'000'000);
    overtime_ = std::max(overtime_, next_thread().due - world_.now());
    step();
  }
}

std::string Threads::what_it_waits_for() const {
  std::string calls;
  for (const Thread& thread : threads_) calls += fmt::format("{}{}", calls.empty() ? "" : ", ", thread.call);
  return calls;
}

// ---- Whose turn it is ----

Threads::Thread& Threads::next_thread() { return *std::ranges::min_element(threads_, {}, &Thread::due); }

Time Threads::step() {
  Thread& thread = next_thread();
  if (thread.due > time()) return thread.due;
  blocks_left_ = 1 + world_.random.below(longest_slice_ >> world_.random.below(8));
  running_ = &thread;
  variables_.swap(), thread.variables.swap();
  thread.fiber.resume();
  variables_.swap(), thread.variables.swap();
  if (thread.fiber.has_ended()) {
    threads_.remove_if([](const Thread& some) { return some.fiber.has_ended(); });
    wake(&threads_);
  }
  return threads_.empty() ? kForever : next_thread().due;
}

void Threads::suspend(const void* awaited, Time until) {
  Thread& thread = *running_;
  thread.awaited = awaited;
  thread.due = until;
  thread.fiber.suspend();
  thread.awaited = nullptr;
}

void Threads::wait(const void* address, Instant until) {
  wake(&kAnotherWaits);
  const Time end = agent_.machine().watch.when(until);
  suspend(address, end == kForever ? kForever : std::max(end, time()) + reaction());
}

void Threads::wake(const void* address) {
  for (Thread& thread : threads_) {
    if (thread.awaited != address) continue;
    thread.due = std::min(thread.due, time() + reaction());
    process_.wake_at(thread.due);
  }
}

// ---- Where a thread loses its turn ----

void Threads::on_block(std::uint64_t place) {
  // Faults should also come in proportion to work, since a long task may take little time.
  if (++blocks_ == fateful_block_ && !is_run_over_) process_.on_point(Point::rare_code);
  if (auto seen = seen_[place % seen_.size()]; !seen) {
    seen = true;
    if (blocks_ - std::exchange(last_new_block_, blocks_) > kBlocksBetweenStretches) on_new_code();
  }
  if (--blocks_left_ == 0) preempt();
}

void Threads::on_lock_or_unlock() {
  if (world_.random.one_in(lock_odds_)) preempt();
}

// Faults spread evenly over time would nearly all land in the few loops that run most. So a thread that comes to rare
// code lets another get as far as it can, which leaves that one in the middle of something, and then invites a fault.
void Threads::on_new_code() {
  if (world_.random.below(2 * kBlocksOfLongRun) < std::min(blocks_, kBlocksOfLongRun) && blocks_ >= spared_until_) {
    spared_until_ = blocks_ + kBlocksSpared;
    suspend(&kAnotherWaits, time() + world_.random.up_to(kLease / 4));
    if (!is_run_over_) process_.on_point(Point::rare_code);
  } else if (world_.random.one_in(8)) {
    preempt();
  }
}

// Mostly for an instant, but now and then the thread is off its core for long, while the rank's others go on.
void Threads::preempt() {
  if (world_.random.one_in(16) && !is_run_over_) {
    process_.on_point(Point::any_block);
    world_.on_moment(Moment::inside_direct_path);
  }
  if (!world_.random.one_in(nap_odds_)) return sleep(world_.random.any_scale_up_to(agent_.around.config.reaction));
  const Duration nap = world_.random.any_scale_up_to(2 * kLease);
  world_.note_thinking(nap);
  sleep(nap);
}

}  // namespace ferry::sim
