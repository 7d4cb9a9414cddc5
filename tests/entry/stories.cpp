// Programs with entry points, of which `ferry run --survive` runs one at a time. Ranks kill themselves, or their node,
// and are started again. Nothing here waits for a time: a program goes on with its steps until they are back.
#include <ferry.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

namespace {

std::string variant;

void expect(bool holds, int line = __builtin_LINE()) {
  if (holds) return;
  std::printf("WRONG in line %d on rank %d: %s\n", line, ferry_rank(), ferry_last_error());
  std::exit(1);
}
void ok(ferry_status status, int line = __builtin_LINE()) { expect(status == FERRY_OK, line); }
bool have_ranks_failed(ferry_status status, int line = __builtin_LINE()) {
  expect(status == FERRY_OK || status == FERRY_ERR_RANKS_FAILED, line);
  return status != FERRY_OK;
}

void die() { kill(variant == "node" ? 0 : getpid(), SIGKILL); }
void nap() { usleep(5000); }

int living() {
  int count = 0;
  for (int rank = 0; rank < ferry_size(); ++rank) count += ferry_rank_failed(rank) == 0 ? 1 : 0;
  return count;
}

std::int64_t word_at(ferry_address at) {
  std::int64_t word = -1;
  ok(ferry_get(&word, at, sizeof word, nullptr));
  return word;
}
void put_word(ferry_address at, std::int64_t word) { ok(ferry_put(at, &word, sizeof word, nullptr)); }
void add(ferry_address at, double term) {
  ok(ferry_accumulate(at, &term, sizeof term, FERRY_DOUBLE, nullptr, nullptr));
}
double sum_at(ferry_address at) {
  double sum = -1;
  ok(ferry_get(&sum, at, sizeof sum, nullptr));
  return sum;
}

ferry_segment allocate(ferry_alloc_options options = {}) {
  ferry_segment segment{};
  ok(ferry_alloc(4096, &options, &segment));
  return segment;
}
ferry_segment allocate_halves() { return allocate({.sums = FERRY_SUMS_EXACT, .quantum = 0.5}); }

struct Program {
  explicit Program(const char* path = nullptr) {
    const ferry_saved* saved = nullptr;
    ok(ferry_catch_up(path, &saved));
    is_first = saved == nullptr;
    if (is_first) return;
    std::memcpy(&step, saved->state, sizeof step);
    for (int index = 0; ferry_segment & segment : segments) ok(ferry_saved_restore(saved, index++, &segment));
    ferry_saved_close(saved);
  }

  ferry_status admit() const { return ferry_admit(segments.data(), segments.size(), &step, sizeof step); }

  // The others hear of the death once, while the rank is still failed. Its successor never does.
  void replace(int rank) const {
    if (ferry_is_newcomer() != 0) return ok(admit());
    ok(admit());
    if (ferry_rank() == rank) die();
    expect(admit() == FERRY_ERR_RANKS_FAILED && ferry_rank_failed(rank) != 0);
    while (living() < ferry_size()) nap(), ok(admit());
  }

  bool is_first;
  std::int64_t step = 0;
  std::array<ferry_segment, 3> segments{};
};

// Every rank is replaced in turn, during one phase with partial sums, and there is no pool.
void steps() {
  constexpr int kTerms = 8;
  Program program;
  auto& [input, output, unused] = program.segments;
  if (program.is_first) {
    allocate();  // Newcomers must keep off its slot, though it is never named.
    input = allocate(), output = allocate_halves();
    put_word({input, ferry_rank(), 0}, 100 + ferry_rank());
  }
  ok(ferry_barrier()), ok(ferry_seal(input)), ok(ferry_accumulate_begin(output));
  for (; program.step < ferry_size(); ++program.step) {
    program.replace(static_cast<int>(program.step));
    expect(ferry_is_newcomer() == 0 && living() == ferry_size());
    expect(ferry_fill({input, 0, 0}, 8, FERRY_INT64, nullptr, nullptr) == FERRY_ERR_STATE);
    for (int rank = 0; rank < ferry_size(); ++rank) {
      expect(word_at({input, rank, 0}) == 100 + rank);
      for (int term = 0; term < kTerms; ++term) add({output, rank, 0}, 1.1);
    }
  }
  ok(ferry_accumulate_end(output));
  for (int rank = 0; rank < ferry_size(); ++rank)
    expect(sum_at({output, rank, 0}) == kTerms * ferry_size() * ferry_size());

  ferry_segment later = allocate();
  put_word({later, (ferry_rank() + 1) % ferry_size(), 0}, 7);
  ok(ferry_save(later, "save")), ok(ferry_free(later)), ok(ferry_restore("save", &later));
  expect(word_at({later, ferry_rank(), 0}) == 7);
}

// Every rank is replaced within one pool: each dies in a task, once the one before is back at work.
void pool() {
  constexpr std::int64_t kTasks = 200;
  Program program;
  auto& [input, output, at_work] = program.segments;
  if (program.is_first) {
    input = allocate(), output = allocate_halves(), at_work = allocate();
    put_word({input, ferry_rank(), 0}, 2);
    ok(ferry_seal(input));
  }
  for (; program.step < 2; ++program.step) {
    if (ferry_is_newcomer() == 0) ok(ferry_fill({output, ferry_rank(), 0}, 8, FERRY_DOUBLE, nullptr, nullptr));
    ferry_tasks tasks{};
    ok(program.admit());
    bool has_heard = have_ranks_failed(ferry_tasks_begin(kTasks, &output, 1, &tasks));
    for (std::int64_t task = 0; ferry_tasks_next(tasks, &task) == FERRY_OK && task >= 0;) {
      for (int term = 0; term < 4; ++term) add({output, 0, 0}, static_cast<double>(word_at({input, 1, 0})));
      put_word({at_work, ferry_rank(), 0}, program.is_first ? 1 : 2);
      ok(ferry_fence());
      for (int rank = 0; rank < ferry_size(); ++rank)
        while (word_at({at_work, rank, 0}) < (program.is_first && rank >= ferry_rank() ? 1 : 2)) nap();
      if (program.is_first) die();
      add({output, 1, 0}, static_cast<double>(task));
    }
    has_heard |= have_ranks_failed(ferry_tasks_end(tasks));
    expect(has_heard == (program.step == 0) && living() == ferry_size());
    expect(sum_at({output, 0, 0}) == 8 * kTasks && 2 * sum_at({output, 1, 0}) == kTasks * (kTasks - 1));
    ok(ferry_barrier());
  }
}

// A newcomer that joined this pool would repeat the write before it, or be turned away. So it must wait for a step.
void write_before_pool() {
  Program program;
  auto& [counter, unused, unused_too] = program.segments;
  const bool is_direct = variant == "pointer";
  if (program.is_first) counter = allocate({.unmirrored = is_direct ? 1 : 0});
  void* mine = nullptr;
  if (is_direct) ok(ferry_pointer({counter, ferry_rank(), 0}, &mine));
  for (; program.step == 0 || living() < ferry_size(); ++program.step) {
    ok(program.admit());
    if (is_direct) ++*static_cast<double*>(mine);
    if (!is_direct) add({counter, ferry_rank(), 0}, 1);
    ferry_tasks tasks{};
    have_ranks_failed(ferry_tasks_begin(40, nullptr, 0, &tasks));
    if (program.is_first && ferry_rank() == 1) die();
    for (std::int64_t task = 0; ferry_tasks_next(tasks, &task) == FERRY_OK && task >= 0;) nap();
    have_ranks_failed(ferry_tasks_end(tasks));
  }
  expect(sum_at({counter, 1, 0}) == 2 && program.step >= 2);
}

void mutexes() {
  Program program;
  ferry_segment& words = program.segments[0];
  if (program.is_first) words = allocate();
  const ferry_address first{words, 0, 0}, second{words, 0, 8}, guarded{words, 0, 16};
  if (program.is_first && ferry_rank() == 1) ok(ferry_lock(first)), ok(ferry_lock(second));
  program.replace(1);
  if (ferry_rank() == 1) expect(ferry_unlock(first) == FERRY_ERR_STATE && ferry_lock(second) == FERRY_ERR_RANKS_FAILED);
  ok(ferry_barrier());
  if (ferry_rank() == 0) {
    expect(ferry_lock(first) == FERRY_ERR_RANKS_FAILED);
    put_word(guarded, 1);
    ok(ferry_lock(second));
    expect(word_at(guarded) == 2);
  }
  if (ferry_rank() != 1) return;
  while (word_at(guarded) == 0) nap();
  nap(), put_word(guarded, 2);
  ok(ferry_unlock(second));
}

// Rank 0 writes the record, and is in no group.
void groups() {
  Program program;
  ferry_segment& ours = program.segments[1];
  const int first = ferry_rank() < 3 ? 1 : 3;
  const std::array members{first, first + 1};
  if (program.is_first && ferry_rank() > 0) {
    ok(ferry_alloc_group(members.data(), 2, 8, nullptr, &ours));
    put_word({ours, ferry_rank(), 0}, ferry_rank());
    ok(ferry_seal(ours));
  }
  for (; program.step < 2; ++program.step) program.replace(program.step == 0 ? 3 : 0);
  if (ferry_rank() == 0) return expect(ours.id == 0);
  for (const int member : members) expect(word_at({ours, member, 0}) == member);
  expect(ferry_fill({ours, first, 0}, 8, FERRY_INT64, nullptr, nullptr) == FERRY_ERR_STATE);
  ferry_segment later{};
  ok(ferry_alloc_group(members.data(), 2, 8, nullptr, &later)), ok(ferry_free(ours));
  for (const int member : members) expect(word_at({later, member, 0}) == 0);
}

// The newcomer skips a group's barrier that the others have passed, and is then a root and a member like any other.
void vectors() {
  const Program program;
  const std::array pair{2, 1};
  const int me = ferry_rank();
  if (me > 0) ok(ferry_barrier_group(pair.data(), 2));
  program.replace(1);
  for (const std::size_t length : {1, 200'000}) {
    std::vector<int> data(length, me + 10), all(3 * length);
    const std::size_t bytes = length * sizeof(int);
    ok(ferry_allgather(data.data(), all.data(), bytes));
    for (std::size_t i = 0; i < all.size(); ++i) expect(all[i] == static_cast<int>(10 + i / length));
    if (me > 0) ok(ferry_allreduce_group(pair.data(), 2, data.data(), length, FERRY_INT32, FERRY_SUM));
    ok(ferry_broadcast(data.data(), bytes, 1));
    expect(data == std::vector<int>(length, 23));
  }
}

// Such memory outlives a rank, but not its node.
void unmirrored() {
  Program program;
  ferry_segment& early = program.segments[0];
  if (program.is_first) early = allocate({.unmirrored = 1}), put_word({early, ferry_rank(), 0}, 5);
  program.replace(1);
  std::int64_t word = 0;
  void* pointer = nullptr;
  const ferry_status expected = variant == "node" ? FERRY_ERR_LOST : FERRY_OK;
  expect(ferry_get(&word, {early, 1, 0}, sizeof word, nullptr) == expected && (expected != FERRY_OK || word == 5));
  if (ferry_rank() == 1) expect(ferry_pointer({early, 1, 0}, &pointer) == expected);
  const ferry_segment later = allocate({.unmirrored = 1});
  add({later, 1, 0}, 1);
  ok(ferry_barrier());
  expect(sum_at({later, 1, 0}) == ferry_size());
}

// The newcomer makes a mistake, which fails it. That holds nobody up, though its process stays.
void mistake() {
  Program program;
  ferry_segment& data = program.segments[0];
  if (!program.is_first) {
    ferry_segment other{};
    if (variant == "write") expect(ferry_fill({data, 1, 0}, 8, FERRY_INT64, nullptr, nullptr) == FERRY_ERR_STATE);
    if (variant == "collective") expect(ferry_alloc(8, nullptr, &other) == FERRY_ERR_STATE);
    if (variant == "state") ++program.step, expect(program.admit() == FERRY_ERR_ARGUMENT);
    expect(std::strstr(ferry_last_error(), "the job goes on without this rank") != nullptr);
    expect(program.admit() == FERRY_ERR_EXPELLED);
    while (!std::filesystem::exists("gone-on")) nap();
    std::exit(3);
  }
  data = allocate();
  put_word({data, ferry_rank(), 0}, 5);
  ok(program.admit());
  if (ferry_rank() == 1) die();
  for (int deaths = 0; deaths < 2; nap()) deaths += have_ranks_failed(program.admit()) ? 1 : 0;
  expect(ferry_rank_failed(1) != 0 && word_at({data, 1, 0}) == 5);
  std::filesystem::create_directory("gone-on");
}

// The first newcomer clears the counter, as the others did long ago. The second stores only once it is in.
void early_store() {
  Program program;
  ferry_segment& counter = program.segments[0];
  if (program.is_first) counter = allocate({.unmirrored = 1});
  void* pointer = nullptr;
  ok(ferry_pointer({counter, ferry_rank(), 8}, &pointer));
  volatile std::int64_t& mine = *static_cast<std::int64_t*>(pointer);
  if (program.is_first) mine = 5;
  std::signal(SIGSEGV, [](int) { die(); });  // A sanitizer would exit instead.
  if (!program.is_first && std::filesystem::create_directory("tried")) mine = 0;
  ok(program.admit());
  if (program.is_first && ferry_rank() == 1) die();
  if (program.is_first)
    while (have_ranks_failed(program.admit()) || living() < ferry_size()) nap();
  mine = mine + 1;
  ok(ferry_barrier());
  expect(word_at({counter, 1, 8}) == 6);
}

// What could only go wrong once a machine has gone is refused on the first day.
void first_day() {
  if (variant == "unprepared") {
    const ferry_saved* saved = nullptr;
    expect(ferry_admit(nullptr, 0, nullptr, 0) == FERRY_ERR_STATE);
    return expect(ferry_catch_up(nullptr, &saved) == FERRY_ERR_STATE);
  }
  Program program;
  const int me = ferry_rank();
  const ferry_segment freed = allocate();
  ok(ferry_free(freed));
  expect(ferry_admit(&freed, 1, nullptr, 0) == FERRY_ERR_ARGUMENT);
  expect(ferry_admit(nullptr, me == 0 ? 1 : 0, nullptr, 0) == FERRY_ERR_ARGUMENT);
  expect(ferry_admit(nullptr, 0, &me, sizeof me) == FERRY_ERR_ARGUMENT);

  const std::array pair{0, 1};
  if (me < 2) ok(ferry_alloc_group(pair.data(), 2, 8, nullptr, &program.segments.at(me)));
  expect(program.admit() == FERRY_ERR_ARGUMENT);
  program.segments = {};

  ferry_tasks tasks{};
  ok(program.admit()), ok(ferry_tasks_begin(0, nullptr, 0, &tasks));
  expect(ferry_barrier() == FERRY_ERR_STATE && program.admit() == FERRY_ERR_STATE);
  ok(ferry_tasks_end(tasks));
}

// Every rank is replaced, so only newcomers know that the job's segment is sealed firmly. A group's never is.
void firm_seals() {
  Program program;
  auto& [input, ours, unused] = program.segments;
  const std::array members{0, 1};
  if (program.is_first) input = allocate(), put_word({input, ferry_rank(), 0}, 7);
  if (program.is_first && ferry_rank() < 2) ok(ferry_alloc_group(members.data(), 2, 8, nullptr, &ours));
  ok(ferry_seal_firmly(input));
  if (ferry_rank() < 2) ok(ferry_seal_firmly(ours));
  for (; program.step < ferry_size(); ++program.step) program.replace(static_cast<int>(program.step));
  expect(ferry_unseal(input) == FERRY_ERR_STATE && word_at({input, 0, 0}) == 7);
  if (ferry_rank() < 2) have_ranks_failed(ferry_unseal(ours)), put_word({ours, 0, 0}, 1);
  ok(ferry_save(input, "save")), ok(ferry_free(input)), ok(ferry_restore("save", &input));
  ok(ferry_seal_firmly(input)), ok(ferry_unseal(input));
  expect(word_at({input, 0, 0}) == 7);
}

// The job finds no save, as when the disk is not mounted. Then one appears, and none of the ranks that looked is left.
void missed_save() {
  if (variant == "elsewhere") return ok(ferry_save_all(nullptr, 0, "x", 1, "elsewhere"));
  Program program("save");
  for (; program.step < ferry_size(); ++program.step) program.replace(static_cast<int>(program.step));
  if (ferry_rank() == 0) std::filesystem::rename("elsewhere", "save");
  expect(ferry_save_all(nullptr, 0, "y", 1, "save") == FERRY_ERR_DISK);
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, std::function<void()>> stories{{"steps", steps},
                                                             {"pool", pool},
                                                             {"write_before_pool", write_before_pool},
                                                             {"mutexes", mutexes},
                                                             {"groups", groups},
                                                             {"firm_seals", firm_seals},
                                                             {"unmirrored", unmirrored},
                                                             {"mistake", mistake},
                                                             {"first_day", first_day},
                                                             {"missed_save", missed_save},
                                                             {"vectors", vectors},
                                                             {"early_store", early_store}};
  if (argc != 3) return 2;
  variant = argv[2];
  ok(ferry_init());
  stories.at(argv[1])();
  ok(ferry_finalize());
  std::puts("right");
}
