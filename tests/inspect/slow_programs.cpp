// slow_programs NAME: programs whose profiles are known.
#include <ferry.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace {

ferry_segment segment;

void insist(auto call) {
  ferry_status status = call();
  while (status == FERRY_ERR_TIMEOUT || status == FERRY_ERR_UNREACHABLE) status = call();
  if (status == FERRY_OK || status == FERRY_ERR_UNPROTECTED) return;
  std::printf("gives up: %s\n", ferry_last_error());
  std::exit(7);
}

void get(int times) {
  for (long word = 0; times > 0; --times) insist([&] { return ferry_get(&word, {segment, 0, 0}, 8, nullptr); });
}

// It sleeps for far longer than the others have waited anywhere else, however busy the machine is.
void make_rank_1_late() {
  const auto began = std::chrono::steady_clock::now();
  for (int i = 0; i < 3; ++i) insist(ferry_barrier);
  const auto pace = std::chrono::steady_clock::now() - began;
  if (ferry_rank() == 1) std::this_thread::sleep_for(std::chrono::seconds(2) + 10 * pace);
  insist(ferry_barrier);
}

void run_40_tasks() {
  ferry_tasks pool;
  insist([&] { return ferry_tasks_begin(40, nullptr, 0, &pool); });
  for (std::int64_t task = 0; insist([&] { return ferry_tasks_next(pool, &task); }), task >= 0;) get(2);
  insist([&] { return ferry_tasks_end(pool); });
}

// More threads than a profile has books for, more calls than it has spans for, and children that end in between.
void make_20000_gets() {
  std::vector<std::jthread> threads;
  threads.reserve(20);
  for (int i = 0; i < 20; ++i) threads.emplace_back(get, 1000);
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)  // A child may find their heaps locked.
  for (int i = 0; i < 5; ++i) {
    const pid_t child = fork();
    if (child == 0) _exit(ferry_barrier() == FERRY_ERR_STATE ? 0 : 1);
    if (int status = 1; waitpid(child, &status, 0) != child || status != 0) std::exit(8);
  }
#endif
}

void exit_early() {
  get(7);
  std::exit(3);
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::map<std::string, void (*)()> programs{
      {"late", make_rank_1_late}, {"tasks", run_40_tasks}, {"threads", make_20000_gets}, {"exit", exit_early}};
  if (chdir("/") != 0) return 9;
  insist(ferry_init);
  insist([] { return ferry_alloc(4096, nullptr, &segment); });
  insist([] { return ferry_segment_name(segment, "ψ \"{}\"\x1b\xff"); });
  programs.at(arguments[1])();
  insist(ferry_finalize);
}
