// scenes SCENE FILE: brings a job into a state worth looking at, and stays in it until FILE exists.
#include <ferry.h>
#include <signal.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
#include <thread>
#include <vector>

namespace {

const char* finish_file;
int me;
ferry_segment mirrored, unmirrored;

bool is_over() { return usleep(200), access(finish_file, F_OK) == 0; }
void idle() {
  while (!is_over()) usleep(10'000);
}

template <class Call>
void insist(Call call) {
  ferry_status status;
  while ((status = call()) == FERRY_ERR_TIMEOUT || status == FERRY_ERR_UNREACHABLE) continue;
  if (status == FERRY_OK || status == FERRY_ERR_UNPROTECTED || status == FERRY_ERR_RANKS_FAILED) return;
  std::printf("gives up: %s\n", ferry_last_error());
  std::exit(7);
}

void read_from_rank_1() {
  for (char block[512]; !is_over();)
    insist([&] { return ferry_get(block, {mirrored, 1, 4096}, sizeof block, nullptr); });
}

void read_under_odd_names() {
  ferry_segment freed;
  insist([&] { return ferry_alloc(8, nullptr, &freed); });
  insist([&] { return ferry_segment_name(freed, "freed"); });
  insist([&] { return ferry_segment_name(mirrored, "replaced"); });
  insist([&] { return ferry_segment_name(mirrored, "ψ \"{}\" %s\\\n\x1b[2J\xff"); });
  insist([&] { return ferry_segment_name(unmirrored, std::string(64, 'n').c_str()); });
  if (ferry_segment_name(unmirrored, std::string(65, 'm').c_str()) != FERRY_ERR_ARGUMENT) std::exit(8);
  insist([&] { return ferry_free(freed); });
  insist(ferry_barrier);
  std::printf("rank %d has named\n", me);
  read_from_rank_1();
}

void write_to_rank_0() {
  for (const char block[512] = {}; !is_over(); insist(ferry_fence))
    insist([&] { return ferry_put({mirrored, 0, 0}, block, sizeof block, nullptr); });
}

void keep_rank_2_from_a_barrier() {
  if (me == 2) idle();
  insist(ferry_barrier);
}

void let_rank_1_keep_a_mutex() {
  const ferry_address mutex{mirrored, 0, 0};
  const auto lock = [&] { return ferry_lock(mutex); };
  if (me == 1) insist(lock);
  insist(ferry_barrier);
  me == 1 ? idle() : insist(lock);
  insist([&] { return ferry_unlock(mutex); });
}

// Rank 0 faults on its own buffer in the middle of a put, and stops there.
void stop_rank_0_inside_a_put() {
  static void* page = mmap(nullptr, 4096, me == 0 ? PROT_NONE : PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  signal(SIGSEGV, [](int) { raise(SIGSTOP), mprotect(page, 4096, PROT_READ); });
  do insist([] { return ferry_put({unmirrored, 1, 0}, page, 4096, nullptr); });
  while (!is_over());
}

// Far more threads than a rank has ThreadStats, four at a time.
void make_80000_gets() {
  for (int round = 0; round < 20; ++round) {
    std::vector<std::jthread> threads;
    for (int i = 0; i < 4; ++i)
      threads.emplace_back([] {
        for (long word, n = 0; n < 1000; ++n) insist([&] { return ferry_get(&word, {unmirrored, me, 0}, 8, nullptr); });
      });
  }
  std::printf("rank %d has counted\n", me);
  idle();
}

const std::map<std::string, void (*)()> kScenes{{"read", read_from_rank_1},
                                                {"names", read_under_odd_names},
                                                {"write", write_to_rank_0},
                                                {"late", keep_rank_2_from_a_barrier},
                                                {"mutex", let_rank_1_keep_a_mutex},
                                                {"stripes", stop_rank_0_inside_a_put},
                                                {"unmirrored", idle},
                                                {"count", make_80000_gets}};

}  // namespace

int main(int, char** argv) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  finish_file = argv[2];
  insist(ferry_init);
  me = ferry_rank();
  const ferry_alloc_options one_copy{.size = sizeof one_copy, .unmirrored = 1};
  if (argv[1] != std::string("unmirrored")) insist([] { return ferry_alloc(16 << 20, nullptr, &mirrored); });
  insist([&] { return ferry_alloc(4096, &one_copy, &unmirrored); });
  std::printf("rank %d of %d is ready\n", me, ferry_size());
  kScenes.at(argv[1])();
  insist(ferry_finalize);
}
