// confined SCENE: a rank that runs under some limit on its memory. It prints "rank N: ..." and exits with 0 if all is
// as the scene expects.
#include <ferry.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <map>
#include <string>
#include <vector>

#include "scene.h"

namespace {

std::size_t address_space(const std::string& process = "self") {
  std::size_t pages = 0;
  std::ifstream("/proc/" + process + "/statm") >> pages;
  return pages * getpagesize();
}

// Every rank adds to the end of every part, and reads it back, unsealed and then through the cache.
void use(ferry_segment segment, std::size_t bytes) {
  constexpr std::size_t kBlock = 64 << 10, kWords = kBlock / 8;
  const std::vector<std::int64_t> ones(kWords, 1);
  for (int rank = 0; rank < ranks; ++rank)
    OK(ferry_accumulate({segment, rank, bytes - kBlock}, ones.data(), kBlock, FERRY_INT64, nullptr, nullptr));
  OK(ferry_barrier());
  void* buffer;
  OK(ferry_buffer_alloc(kBlock, &buffer));
  for (int round = 0; round < 4; ++round) {
    for (int rank = 0; rank < ranks; ++rank) {
      static_cast<std::int64_t*>(buffer)[kWords - 1] = 0;
      OK(ferry_get(buffer, {segment, rank, bytes - kBlock}, kBlock, nullptr));
      REQUIRE(static_cast<std::int64_t*>(buffer)[kWords - 1] == ranks);
    }
    if (round == 0) OK(ferry_seal(segment));
  }
  OK(ferry_buffer_free(buffer));
}

void use_and_free(std::size_t bytes) {
  ferry_segment segment;
  OK(ferry_alloc(bytes, nullptr, &segment));
  use(segment, bytes);
  OK(ferry_free(segment));
  OK(ferry_barrier());
}

// Together the segments are far beyond the limit, so freed room must be used again.
void fit() {
  join();
  for (std::size_t round = 0; round < 8; ++round) use_and_free((24 + round) * MiB);
}

void ask_for_too_much() {
  join();
  ferry_segment segment;
  REQUIRE(ferry_alloc(me == 0 ? 1024 * MiB : 8, &kUnmirrored, &segment) == FERRY_ERR_NO_MEMORY);
  std::printf("rank %d: %s\n", me, ferry_last_error());
  use_and_free(MiB);
}

void fail_to_join() {
  signal(SIGTERM, SIG_IGN);  // The launcher ends the job, and this rank is to be heard first.
  REQUIRE(ferry_init() != FERRY_OK);
  std::printf("refused: %s\n", ferry_last_error());
  std::exit(0);
}

void lock_before_joining() {
  REQUIRE(mlockall(MCL_CURRENT | MCL_FUTURE) == 0);
  join();
  use_and_free(8 * MiB);
  REQUIRE(node_memory() < 100 * MiB);
}

// The hole that a freed segment leaves must not be filled in either.
void lock_after_joining() {
  join();
  use_and_free(64 * MiB);
  ferry_segment segment;
  OK(ferry_alloc(MiB, nullptr, &segment));
  while (node_memory() > 64 * MiB) usleep(1000);
  OK(ferry_barrier());
  REQUIRE(mlockall(MCL_CURRENT | MCL_FUTURE) == 0);
  use(segment, MiB);
  REQUIRE(node_memory() < 100 * MiB);
}

// A large write reserves room for a copy of itself, which it needs only if it times out.
void lock_and_put() {
  constexpr std::size_t kBytes = 64 * MiB;
  const auto peak = [] {
    rusage usage;
    getrusage(RUSAGE_SELF, &usage);
    return std::size_t(usage.ru_maxrss) * 1024;
  };
  REQUIRE(mlockall(MCL_CURRENT | MCL_FUTURE) == 0);
  join();
  ferry_segment segment;
  OK(ferry_alloc(kBytes, &kUnmirrored, &segment));
  const std::vector<char> data(kBytes, 1);
  const std::size_t before = peak();
  OK(ferry_put({segment, (me + 1) % ranks, 0}, data.data(), kBytes, nullptr));
  REQUIRE(peak() < before + kBytes / 2);
}

void give_addresses_back() {
  join();
  const std::size_t before = address_space();
  REQUIRE(before < 256 * MiB);
  use_and_free(64 * MiB);
  REQUIRE(address_space() < before + 48 * MiB);
}

// The rank's own data has left it no addresses for its neighbour's memory.
void run_out_of_addresses() {
  join();
  rlimit limit;
  getrlimit(RLIMIT_AS, &limit);
  limit.rlim_cur = address_space() + 24 * MiB;
  REQUIRE(setrlimit(RLIMIT_AS, &limit) == 0);
  ferry_segment segment;
  OK(ferry_alloc(32 * MiB, &kUnmirrored, &segment));
  use(segment, 32 * MiB);
  void* pointer;
  REQUIRE(ferry_pointer({segment, me, 0}, &pointer) == FERRY_ERR_NO_MEMORY);
  std::printf("rank %d: %s\n", me, ferry_last_error());
  REQUIRE(ferry_buffer_alloc(32 * MiB, &pointer) == FERRY_ERR_NO_MEMORY);
  std::printf("rank %d: %s\n", me, ferry_last_error());
  use_and_free(32 * MiB);
}

// A survivor's node takes over a shard whose gate and memory the survivor has never mapped.
void outlive_a_node(int signal_for_launcher = 0) {
  join();
  ferry_segment segment;
  OK(ferry_alloc(16 * MiB, nullptr, &segment));
  const std::int64_t mark = me + 1;
  OK(ferry_put({segment, me, 16 * MiB - 8}, &mark, 8, nullptr));
  if (me == 0) REQUIRE(kill(getppid(), signal_for_launcher) == 0);
  OK(ferry_barrier());
  if (me == ranks - 1) kill(0, SIGKILL);
  REQUIRE(ferry_barrier() == FERRY_ERR_RANKS_FAILED);
  for (int rank = 0; rank < ranks; ++rank) {
    std::int64_t found = 0;
    OK(ferry_get(&found, {segment, rank, 16 * MiB - 8}, 8, nullptr));
    REQUIRE(found == rank + 1);
  }
}

// Takes segments for as long as they are granted. The first has a fenced mark.
std::vector<ferry_segment> fill_up(std::size_t bytes) {
  std::vector<ferry_segment> segments;
  ferry_segment segment;
  ferry_status status;
  while ((status = ferry_alloc(bytes, nullptr, &segment)) == FERRY_OK) segments.push_back(segment);
  REQUIRE(status == FERRY_ERR_NO_MEMORY && segments.size() > 1);
  OK(ferry_put({segments[0], me, 0}, &me, sizeof me, nullptr));
  OK(ferry_barrier());
  return segments;
}

void check_marks(ferry_segment segment) {
  OK(ferry_barrier());
  for (int rank = 0, mark; rank < ranks; ++rank) {
    OK(ferry_get(&mark, {segment, rank, 0}, sizeof mark, nullptr));
    REQUIRE(mark == rank);
  }
}

void fill_and_put() {
  join();
  const std::vector<char> data(3 * MiB, 1);
  const auto segments = fill_up(data.size());
  for (std::size_t i = 1; i < std::min<std::size_t>(segments.size(), 50); ++i)
    OK(ferry_put({segments[i], int(me + i) % ranks, 0}, data.data(), data.size(), nullptr));
  check_marks(segments[0]);
}

// Neighbours' parts differ, so every segment has a table of sizes on every node. On node 0 segments have taken all that
// they may, and only the tables go on growing.
void fill_with_tables() {
  join();
  std::vector<ferry_segment> segments;
  ferry_segment segment;
  ferry_status status;
  for (std::size_t bytes = 64 * MiB; bytes >= 4096; bytes /= 2)
    while (ferry_alloc(me == 0 ? bytes : 0, &kUnmirrored, &segment) == FERRY_OK) continue;
  while ((status = ferry_alloc(me < 2 ? 0 : me % 2 * 8, &kUnmirrored, &segment)) == FERRY_OK)
    segments.push_back(segment);
  REQUIRE(status == FERRY_ERR_NO_MEMORY && !segments.empty());
  OK(ferry_free(segments.back()));
  OK(ferry_barrier());
}

// The others write to node 0 while node 1, which mirrors it, stands still. An agent leads its node's process group.
void write_during_a_pause(bool takes_addresses) {
  join();
  ferry_segment segment;
  OK(ferry_alloc(MiB, nullptr, &segment));
  OK(ferry_put({segment, me, 0}, &me, sizeof me, nullptr));
  if (me == 0 && takes_addresses) {  // As if something that no quota counts had used up its agent's.
    const rlim_t used = address_space(std::to_string(getpgrp()));
    const rlimit no_more{used, used};
    REQUIRE(prlimit(getpgrp(), RLIMIT_AS, &no_more, nullptr) == 0);
  }
  OK(ferry_barrier());
  if (me == 4) {
    kill(getpgrp(), SIGSTOP);
    sleep(1);
    kill(getpgrp(), SIGCONT);
  }
  const std::vector<char> data(15 << 10, 1);
  for (std::size_t i = 0; me >= 8 && i < 600; ++i)
    OK(ferry_put({segment, me % 4, (1 + i % 32) << 14}, data.data(), data.size(), nullptr));
  check_marks(segment);
}

// Of three nodes, the second stands still, and the others write to every part.
void write_everywhere_during_a_pause() {
  join();
  ferry_segment segment;
  OK(ferry_alloc(MiB, nullptr, &segment));
  OK(ferry_put({segment, me, 0}, &me, sizeof me, nullptr));
  OK(ferry_barrier());
  if (me == ranks / 3) {
    kill(getpgrp(), SIGSTOP);
    sleep(2);
    kill(getpgrp(), SIGCONT);
  }
  const std::vector<char> data(MiB / 2, 1);
  for (int i = 0; me * 3 / ranks != 1 && i < ranks; ++i)
    OK(ferry_put({segment, (me + 7 * i) % ranks, MiB / 2}, data.data(), data.size(), nullptr));
  check_marks(segment);
}

// The mirror of rank 0 stands still, and the ranks of all other nodes write to it.
void measure_agent_during_a_pause(bool fills_group) {
  join();
  ferry_segment segment;
  OK(ferry_alloc(MiB, nullptr, &segment));
  if (fills_group && me == 0) pretend_group_uses(4000 * MiB);
  std::int64_t mirror = me == 1 ? getpgrp() : 0;
  OK(ferry_allreduce(&mirror, 1, FERRY_INT64, FERRY_SUM));
  sleep(1);  // So that the mirror has left the collective.
  if (me == 0) {
    const std::size_t before = kib_in_status(getpgrp(), "RssAnon:");
    kill(mirror, SIGSTOP);
    sleep(2);
    const std::size_t during = kib_in_status(getpgrp(), "RssAnon:");
    kill(mirror, SIGCONT);
    REQUIRE(during < before + (8 << 10));
  }
  if (me > 1) usleep(300'000);
  for (char i = 1; me > 1 && i <= 8; ++i)
    OK(ferry_put({segment, 0, 0}, std::vector<char>(MiB, i).data(), MiB, nullptr));
}

// Nodes 1 and 2 of four stand still, and rank 0 writes to them until its buffers are stuck.
void fill_bounce_buffers() {
  join();
  ferry_segment segment;
  OK(ferry_alloc(MiB, &kUnmirrored, &segment));
  std::int64_t agents[4]{};
  agents[me / 2] = getpgrp();
  OK(ferry_allreduce(agents, 4, FERRY_INT64, FERRY_MAX));
  if (me != 0) return;
  std::vector<char> data(MiB / 4);
  const auto put_until_stuck = [&] {
    for (int rank = 2; rank < 6; ++rank)
      while (ferry_put({segment, rank, 0}, data.data(), data.size(), nullptr) == FERRY_OK) continue;
  };
  pretend_group_uses(1000 * MiB);
  for (const int node : {1, 2}) kill(agents[node], SIGSTOP);
  const std::size_t before = node_memory() - MiB;  // Without the least buffers, which were taken at the start.
  put_until_stuck();
  const std::size_t when_full = node_memory();
  ferry_status of_healthy = FERRY_ERR_UNREACHABLE;
  for (int tries = 0; tries < 30 && of_healthy != FERRY_OK; ++tries)
    of_healthy = ferry_get(data.data(), {segment, 6, 0}, data.size(), nullptr);
  pretend_group_uses(0);
  const auto has_grown = [&] { return node_memory() > before + 4 * MiB; };
  for (int tries = 0; tries < 30 && !has_grown(); ++tries) put_until_stuck();
  const bool grows_with_room = has_grown();
  for (const int node : {1, 2}) kill(agents[node], SIGCONT);
  REQUIRE(when_full < before + 2 * MiB);
  OK(of_healthy);
  REQUIRE(grows_with_room);
  while (ferry_fence() == FERRY_ERR_TIMEOUT) continue;
}

// The group has only its slack left. Node 1 of six stands still, and with it the writes to all memory that it mirrors.
void reach_healthy_nodes_when_full() {
  join();
  ferry_segment mirrored, unmirrored;
  OK(ferry_alloc(MiB, nullptr, &mirrored));
  OK(ferry_alloc(MiB, &kUnmirrored, &unmirrored));
  std::int64_t agent = me == 4 ? getpgrp() : 0;
  OK(ferry_allreduce(&agent, 1, FERRY_INT64, FERRY_SUM));
  if (me != 0) return;
  std::vector<char> data(MiB / 4);
  pretend_group_uses(930 * MiB);
  kill(agent, SIGSTOP);
  for (int rank = 4; rank < ranks; ++rank)
    for (int i = 0; i < 8; ++i)
      if (ferry_put({mirrored, rank, 0}, data.data(), data.size(), nullptr) != FERRY_OK) break;
  ferry_status of_healthy = FERRY_ERR_UNREACHABLE;
  for (int tries = 0; tries < 30 && of_healthy != FERRY_OK; ++tries)
    of_healthy = ferry_get(data.data(), {unmirrored, 8, 0}, data.size(), nullptr);
  kill(agent, SIGCONT);
  OK(of_healthy);
  while (ferry_fence() == FERRY_ERR_TIMEOUT) continue;
}

// Each segment takes 16 MiB of a group that has nothing to spare.
void take_small_segments_when_full() {
  join();
  if (me == 0) pretend_group_uses(1000 * MiB);
  OK(ferry_barrier());
  int taken = 0;
  for (ferry_segment segment; ferry_alloc(MiB, nullptr, &segment) == FERRY_OK;) REQUIRE(++taken <= 1);
}

// A group of 1 GiB is left with enough for new mirrors, but not for all bounce buffers too.
ferry_segment leave_only_room_for_mirrors() {
  join();
  ferry_segment segment;
  OK(ferry_alloc(4 * MiB, nullptr, &segment));
  if (me == 0) pretend_group_uses(830 * MiB);
  OK(ferry_barrier());
  return segment;
}

void crash_in_a_full_group() {
  ferry_segment segment = leave_only_room_for_mirrors(), refused;
  if (me == ranks - 1) kill(0, SIGKILL);
  REQUIRE(ferry_barrier() == FERRY_ERR_RANKS_FAILED);
  for (int rank = 0; rank < ranks; ++rank) OK(ferry_put({segment, rank, me * sizeof me}, &me, sizeof me, nullptr));
  OK(ferry_fence());  // So all has two copies.
  for (const int outputs : {0, 1}) {
    ferry_tasks pool;
    OK(ferry_tasks_begin(ranks, &segment, outputs, &pool));
    for (std::int64_t task = 0; task >= 0;) OK(ferry_tasks_next(pool, &task));
    OK(ferry_tasks_end(pool));
  }
  REQUIRE(ferry_alloc(4 * MiB, nullptr, &refused) == FERRY_ERR_NO_MEMORY);
}

// The last of three nodes falls silent for good. The second crashes once its writes have been confirmed without that.
void silence_and_crash_in_a_full_group() {
  const ferry_segment segment = leave_only_room_for_mirrors();
  std::int64_t agents[3]{};
  agents[me * 3 / ranks] = getpgrp();
  OK(ferry_allreduce(agents, 3, FERRY_INT64, FERRY_MAX));
  if (me != 0) return;
  kill(-agents[2], SIGSTOP);
  for (int rank = 0; rank < ranks; ++rank) OK(ferry_put({segment, rank, 0}, &rank, sizeof rank, nullptr));
  const ferry_status fenced = ferry_fence();
  for (const int node : {1, 2}) kill(-agents[node], SIGKILL);
  OK(fenced);
  for (int rank = 0, found; rank < ranks; ++rank) {
    OK(ferry_get(&found, {segment, rank, 0}, sizeof found, nullptr));
    REQUIRE(found == rank);
  }
}

// Rank 0 drains node 1, and then tells the others to stop writing.
void drain_under_load() {
  join();
  ferry_segment segment;
  OK(ferry_alloc(32 * MiB, nullptr, &segment));
  if (const char done = 1; me == 0) {
    REQUIRE(std::system(("$DRAIN local-" + std::to_string(getppid()) + " 1").c_str()) == 0);
    OK(ferry_put({segment, 0, 0}, &done, 1, nullptr));
  }
  std::vector<char> data(MiB / 4);
  for (char done = me == 0; !done; OK(ferry_get(&done, {segment, 0, 0}, 1, nullptr)))
    for (int i = 0; i < 64 * ranks; ++i)
      OK(ferry_put({segment, i % ranks, (1 + i % 31) * MiB}, data.data(), data.size(), nullptr));
}

// The agent maps all of its node's segments, and so is larger than any rank.
void compare_oom_scores() {
  const auto number = [](pid_t process, const std::string& file) {
    int value;
    REQUIRE(std::ifstream("/proc/" + std::to_string(process) + "/" + file) >> value);
    return value;
  };
  const int before = number(getpid(), "oom_score_adj");
  join();
  ferry_segment segment;
  OK(ferry_alloc(64 * MiB, nullptr, &segment));
  REQUIRE(std::abs(before) > 900 || number(getpid(), "oom_score") > number(getpgrp(), "oom_score"));
  OK(ferry_finalize());
  REQUIRE(number(getpid(), "oom_score_adj") == before);
  std::exit(0);
}

// Rank 0 has no part. It needs a gate, the keys and one slot, which may each lie across two chunks of 2 MiB. Its node's
// partial sums would take 16 MiB more.
void lock_in_a_phase() {
  join();
  ferry_segment segment;
  OK(ferry_alloc(me == 0 ? 0 : 32 * MiB, nullptr, &segment));
  if (me == 0) REQUIRE(mlockall(MCL_CURRENT) == 0);
  const std::size_t before = kib_in_status(getpid(), "RssShmem:");
  OK(ferry_accumulate_begin(segment));
  const std::int64_t one = 1;
  for (int term = 0; me == 0 && term < 64; ++term)
    OK(ferry_accumulate({segment, 1, 0}, &one, sizeof one, FERRY_INT64, nullptr, nullptr));
  OK(ferry_fence());
  if (me == 0) REQUIRE(mlockall(MCL_CURRENT) == 0 && kib_in_status(getpid(), "RssShmem:") <= before + (12 << 10));
  OK(ferry_accumulate_end(segment));
}

// Nothing else wakes the agents meanwhile.
void rest_after_a_free() {
  join();
  const std::size_t before = node_memory();
  ferry_segment segment;
  OK(ferry_alloc(24 * MiB, nullptr, &segment));
  OK(ferry_free(segment));
  REQUIRE(comes_true([&] { return node_memory() < before + 12 * MiB; }));
}

void look_from_outside() {
  join();
  if (me == 0) REQUIRE(std::system(("$STATUS local-" + std::to_string(getppid())).c_str()) == 0);
}

const std::map<std::string, void (*)()> kScenes{
    {"fit", fit},
    {"too-much", ask_for_too_much},
    {"refused", fail_to_join},
    {"lock-before", lock_before_joining},
    {"lock-after", lock_after_joining},
    {"lock-put", lock_and_put},
    {"lock-in-phase", lock_in_a_phase},
    {"give-back", give_addresses_back},
    {"rest", rest_after_a_free},
    {"no-addresses", run_out_of_addresses},
    {"outlive", [] { outlive_a_node(); }},
    {"outlive-with-sigwinch", [] { outlive_a_node(SIGWINCH); }},
    {"outlive-with-sigxcpu", [] { outlive_a_node(SIGXCPU); }},
    {"crowded-pause", write_everywhere_during_a_pause},
    {"fill-and-put", fill_and_put},
    {"tables", fill_with_tables},
    {"pause", [] { write_during_a_pause(false); }},
    {"pause-without-addresses", [] { write_during_a_pause(true); }},
    {"measured-pause", [] { measure_agent_during_a_pause(false); }},
    {"measured-pause-when-full", [] { measure_agent_during_a_pause(true); }},
    {"bounce-buffers", fill_bounce_buffers},
    {"healthy-when-full", reach_healthy_nodes_when_full},
    {"small-when-full", take_small_segments_when_full},
    {"crash-when-full", crash_in_a_full_group},
    {"silence-when-full", silence_and_crash_in_a_full_group},
    {"drain", drain_under_load},
    {"oom-scores", compare_oom_scores},
    {"status", look_from_outside}};

}  // namespace

int main(int, char** argv) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  kScenes.at(argv[1])();
  const ferry_status status = ferry_finalize();
  REQUIRE(status == FERRY_OK || status == FERRY_ERR_RANKS_FAILED);
}
