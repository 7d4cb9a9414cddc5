// crowded SCENE: a rank on a machine that is short of memory. The machine is a control group of 1 GiB that the test has
// made up, and whose slack is 96 MiB. Rank 0 prints "the scene is over" if all is as the scene expects.
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <csignal>
#include <iterator>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "scene.h"

namespace {

using namespace std::chrono_literals;

template <class Call>
void patiently(Call call) {
  ferry_status status = call();
  while (status == FERRY_ERR_TIMEOUT) status = call();
  OK(status);
}

// By node. An agent leads the process group of its node.
std::vector<pid_t> find_agents(int nodes) {
  std::vector<std::int64_t> agents(nodes);
  agents[me * nodes / ranks] = getpgrp();
  patiently([&] { return ferry_allreduce(agents.data(), nodes, FERRY_INT64, FERRY_MAX); });
  return {agents.begin(), agents.end()};
}

std::vector<pid_t> children_of(pid_t parent) {
  std::ifstream list("/proc/" + std::to_string(parent) + "/task/" + std::to_string(parent) + "/children");
  return {std::istream_iterator<pid_t>(list), {}};
}

// What those nodes' files take. A dead node's takes nothing.
std::size_t memory_of(const std::vector<pid_t>& agents) {
  std::size_t bytes = 0;
  for (const pid_t agent : agents) bytes += node_memory(std::to_string(agent));
  return bytes;
}

// While it lives, the group's use is what the nodes' files really take, and `others`.
class TrueUse {
 public:
  TrueUse(std::vector<pid_t> agents, std::size_t others) : agents_(std::move(agents)), others_(others) {
    show();
    thread_ = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) show();
    });
  }
  std::size_t peak() const { return peak_; }

 private:
  void show() {
    const std::size_t used = memory_of(agents_) + others_;
    peak_ = std::max(peak_.load(), used);
    pretend_group_uses(used);
  }

  std::vector<pid_t> agents_;
  std::size_t others_;
  std::atomic<std::size_t> peak_ = 0;
  std::jthread thread_;
};

// All write to each other while node 0 stands still. Neither the nodes' files nor the agents' queues may outgrow the
// slack.
void pause_among_many_ranks() {
  const std::vector<char> data(MiB / 8);
  ferry_segment segment;
  OK(ferry_alloc(data.size(), nullptr, &segment));
  const std::vector<pid_t> agents = find_agents(8);
  const auto use = [&] {
    std::size_t bytes = memory_of(agents);
    for (const pid_t agent : agents) bytes += kib_in_status(agent, "RssAnon:") << 10;
    return bytes;
  };
  if (me == 0) pretend_group_uses(1024 * MiB);
  patiently(ferry_barrier);
  const std::size_t before = me == 0 ? use() : 0;
  patiently(ferry_barrier);
  if (me == 0) kill(agents[0], SIGSTOP);
  for (int i = 0; i < 200; ++i)
    if (ferry_put({segment, (me + 13 * i) % ranks, 0}, data.data(), data.size(), nullptr) != FERRY_OK) break;
  if (me == 0) sleep(2);
  const std::size_t during = me == 0 ? use() : 0;
  if (me == 0) kill(agents[0], SIGCONT);
  patiently(ferry_barrier);
  if (me == 0) std::printf("grown by %zu MiB\n", (std::max(during, use()) - before) / MiB);
  REQUIRE(me != 0 || std::max(during, use()) <= before + 96 * MiB);
}

// The group has 24 MiB left. Node 1 of six stands still, and with it the writes to all memory that it mirrors.
void reach_healthy_nodes() {
  std::vector<char> data(MiB / 4);
  ferry_segment mirrored, unmirrored;
  OK(ferry_alloc(data.size(), nullptr, &mirrored));
  OK(ferry_alloc(data.size(), &kUnmirrored, &unmirrored));
  const std::vector<pid_t> agents = find_agents(6);
  if (me != 0) return;
  pretend_group_uses(1000 * MiB);
  kill(agents[1], SIGSTOP);
  for (int rank = 4; rank < ranks; ++rank)
    for (int i = 0; i < 8; ++i)
      if (ferry_put({mirrored, rank, 0}, data.data(), data.size(), nullptr) != FERRY_OK) break;
  ferry_status got = FERRY_ERR_UNREACHABLE, put = FERRY_ERR_UNREACHABLE;
  for (int tries = 0; tries < 20 && got != FERRY_OK; ++tries)
    got = ferry_get(data.data(), {unmirrored, 8, 0}, data.size(), nullptr);
  for (int tries = 0; tries < 20 && put != FERRY_OK; ++tries)
    put = ferry_put({unmirrored, 8, 0}, data.data(), data.size(), nullptr);
  kill(agents[1], SIGCONT);
  OK(got);
  OK(put);
  patiently(ferry_fence);
}

// Of four nodes the last falls silent for good. The third crashes once the writes have been confirmed without that.
void outlive_silence_and_crash(ferry_segment segment, const std::vector<pid_t>& agents) {
  kill(-agents[3], SIGSTOP);
  ferry_status status = FERRY_OK;
  for (int rank = 0; rank < ranks && status == FERRY_OK; ++rank)
    status = ferry_put({segment, rank, 0}, &rank, sizeof rank, nullptr);
  if (status == FERRY_OK) status = ferry_fence();
  for (const int node : {2, 3}) kill(-agents[node], SIGKILL);
  OK(status);
  for (int rank = 0, found = -1; rank < ranks; ++rank) {
    OK(ferry_get(&found, {segment, rank, 0}, sizeof found, nullptr));
    REQUIRE(found == rank);
  }
}

// 96 ranks have 528 MiB of segments and mirrors. Their processes count as 112 MiB.
void silence_and_crash_among_many_ranks() {
  const std::vector<pid_t> agents = find_agents(4);
  std::optional<TrueUse> use;
  if (me == 0) use.emplace(agents, 112 * MiB);
  ferry_segment segment;
  OK(ferry_alloc(11 * MiB / 4, nullptr, &segment));
  if (me != 0) return;
  outlive_silence_and_crash(segment, agents);
  std::printf("peak %zu MiB\n", use->peak() / MiB);
  REQUIRE(use->peak() <= 1024 * MiB);
}

// Every rank borrows a huge page of bounce buffers, and every node a cache.
void borrow_surplus(std::size_t bytes) {
  ferry_segment segment;
  OK(ferry_alloc(bytes, &kUnmirrored, &segment));
  const std::vector<char> data(MiB / 4);
  for (int i = 0; i < 80; ++i) {
    OK(ferry_put({segment, (me + ranks / 2) % ranks, 0}, data.data(), data.size(), nullptr));
    OK(ferry_fence());
  }
  OK(ferry_seal(segment));
  OK(ferry_unseal(segment));
}

std::size_t others_that_leave(std::size_t spare, const std::vector<pid_t>& agents) {
  return 928 * MiB - spare - memory_of(agents);
}

// Two nodes have borrowed 16 MiB each, and 8 MiB are spare. Neither's surplus alone makes room for 32 MiB.
void allocate_in_place_of_surplus() {
  const std::vector<pid_t> agents = find_agents(2);
  borrow_surplus(16 * MiB);
  std::optional<TrueUse> use;
  if (me == 0) use.emplace(agents, others_that_leave(8 * MiB, agents));
  OK(ferry_barrier());
  ferry_segment segment;
  REQUIRE(ferry_alloc(me == 0 ? 64 * MiB : 0, &kUnmirrored, &segment) == FERRY_ERR_NO_MEMORY);
  OK(ferry_alloc(me == 0 ? 32 * MiB : 0, &kUnmirrored, &segment));
}

// The same, but nothing has recalled the surplus before, and the lanes are polling and not asleep.
void allocate_beside_busy_lanes() {
  const std::vector<pid_t> agents = find_agents(2);
  borrow_surplus(16 * MiB);
  std::optional<TrueUse> use;
  if (me == 0) use.emplace(agents, others_that_leave(8 * MiB, agents));
  OK(ferry_barrier());
  ferry_segment segment;
  OK(ferry_alloc(me == 0 ? 32 * MiB : 0, &kUnmirrored, &segment));
}

// An allocation that cannot fit recalls the cache, and the program never seals again.
void read_after_a_refusal() {
  ferry_segment sealed, too_large;
  OK(ferry_alloc(32 * MiB, &kUnmirrored, &sealed));
  OK(ferry_seal(sealed));
  REQUIRE(ferry_alloc(1024 * MiB, &kUnmirrored, &too_large) == FERRY_ERR_NO_MEMORY);
  std::vector<char> line(MiB / 16);
  for (int i = 0; i < 2000; ++i) OK(ferry_get(line.data(), {sealed, 1 - me, 0}, line.size(), nullptr));
  ferry_counters counters{.size = sizeof counters};
  OK(ferry_node_counters(&counters));
  REQUIRE(counters.cache_hits > 1000);
}

// The agent of node 1 is killed in a full group. The one that takes its place has no ranks, and so needs no buffers.
void restart_an_agent_when_full() {
  const std::vector<pid_t> agents = find_agents(2);
  if (me != 0) return;
  pretend_group_uses(1024 * MiB);
  kill(agents[1], SIGKILL);
  REQUIRE(comes_true([&] {
    for (const pid_t child : children_of(getppid()))
      if (getpgid(child) == child && !std::ranges::count(agents, child) && node_memory(std::to_string(child)) > 0)
        return sleep(1), node_memory(std::to_string(child)) - 1 < 4 * MiB;
    return false;
  }));
}

// The job was started with 1000, since any process may go back down to 0.
void compare_scores() {
  const auto score = [](pid_t process) {
    int value = 0;
    REQUIRE(std::ifstream("/proc/" + std::to_string(process) + "/oom_score_adj") >> value);
    return value;
  };
  REQUIRE(score(getpgrp()) == 1 && comes_true([&] { return score(getppid()) == 1; }));
  OK(ferry_barrier());
  OK(ferry_finalize());
  REQUIRE(score(getpid()) == 1000);
  std::puts("the scene is over");
  std::exit(0);
}

void count_threads() {
  OK(ferry_barrier());
  std::size_t threads = kib_in_status(getppid(), "Threads:");
  for (const pid_t child : children_of(getppid())) threads += kib_in_status(child, "Threads:");
  if (me == 0) std::printf("%zu threads\n", threads);
}

// Four nodes have borrowed about 20 MiB each, and 8 MiB are spare. A copy of 72 MiB fits only if three give theirs
// back.
void repair_in_place_of_surplus() {
  const std::vector<pid_t> agents = find_agents(4);
  ferry_segment segment;
  OK(ferry_alloc(me == ranks - 1 ? 72 * MiB : sizeof me, nullptr, &segment));
  borrow_surplus(3 * MiB);
  if (me != 0) return;
  const TrueUse use(agents, others_that_leave(8 * MiB, agents));
  outlive_silence_and_crash(segment, agents);
}

// The group is full and empty by turns. All the while the ranks write, and read through the cache.
void work_through_tides() {
  constexpr std::size_t kBytes = 16 * MiB, kBlock = MiB / 4, kWords = kBlock / 8;
  const std::vector<pid_t> agents = find_agents(3);
  ferry_segment segment;
  OK(ferry_alloc(kBytes, nullptr, &segment));
  std::jthread tides;
  if (me == 0)
    tides = std::jthread([](const std::stop_token& stop) {
      for (bool is_full = true; !stop.stop_requested(); is_full = !is_full) {
        pretend_group_uses(is_full ? 1024 * MiB : 0);
        std::this_thread::sleep_for(is_full ? 270ms : 130ms);
      }
    });
  const int next = (me + 2) % ranks;
  const auto word = [](std::int64_t round, int rank, std::size_t at) { return ((round * 8 + rank) << 32) + at + 1; };
  std::vector<std::uint64_t> data(kWords);
  const auto end = std::chrono::steady_clock::now() + 3s;
  for (std::int64_t round = 0, is_over = 0; !is_over; ++round) {
    for (std::size_t at = 0; at < kBytes / 4; at += kBlock) {
      std::ranges::fill(data, word(round, next, at));
      OK(ferry_put({segment, next, at}, data.data(), kBlock, nullptr));
    }
    OK(ferry_seal(segment));
    for (std::size_t i = 0; i < 200; ++i) {
      const int rank = int(i % ranks);
      OK(ferry_get(data.data(), {segment, rank, i % 4 * kBlock}, kBlock, nullptr));
      REQUIRE(std::ranges::count(data, word(round, rank, i % 4 * kBlock)) == kWords);
    }
    OK(ferry_unseal(segment));
    is_over = std::chrono::steady_clock::now() > end;
    OK(ferry_allreduce(&is_over, 1, FERRY_INT64, FERRY_MAX));
  }
  if (me == 0) tides = {}, pretend_group_uses(0);
  borrow_surplus(kBytes);
  if (me != 0) return;
  const std::size_t before = memory_of(agents);
  pretend_group_uses(1000 * MiB);
  const std::size_t surplus = (3 * 8 + 6 * 2) * MiB, for_tables = MiB;
  REQUIRE(comes_true([&] { return memory_of(agents) <= before - surplus + for_tables; }));
}

// Two machines have a rank each. Rank 0 holds 16 MiB, and reads the 256 MiB of rank 1 until its cache has them all.
// Then each kind of claim is made that fits only in place of the cache. The group counts rank 0's node alone.
void take_the_place_of_a_large_cache() {
  constexpr std::size_t kBlock = MiB / 16, kWords = kBlock / 8, kBlocks = 4096;
  ferry_segment sealed, segment;
  OK(ferry_alloc(me == 0 ? 16 * MiB : kBlocks * kBlock, &kUnmirrored, &sealed));
  std::vector<std::uint64_t> data(kWords);
  for (std::size_t block = 0; block < kBlocks && me == 1; ++block) {
    std::ranges::fill(data, block + 1);
    OK(ferry_put({sealed, 1, block * kBlock}, data.data(), kBlock, nullptr));
  }
  OK(ferry_seal(sealed));
  const std::vector<pid_t> agent{getpid()};  // The file is the same.
  const std::size_t least = node_memory();
  const auto cached = [&] { return node_memory() - least; };
  const auto read = [&](std::size_t block) {
    OK(ferry_get(data.data(), {sealed, 1, block * kBlock}, kBlock, nullptr));
    REQUIRE(std::ranges::count(data, block + 1) == kWords);
  };
  // Leaves the group 480 MiB for the cache and for what is spare, of which the cache takes nearly half.
  std::optional<TrueUse> use;
  const auto warm_up = [&] {
    use.emplace(agent, 448 * MiB - least);
    for (std::size_t i = 0; cached() < 200 * MiB; ++i) read(i % kBlocks), read(i % kBlocks), REQUIRE(i < 100 * kBlocks);
    for (std::size_t block = 0; block < kBlocks; ++block) read(block), read(block);
    REQUIRE(cached() < 272 * MiB);
  };
  if (me == 0) {
    warm_up();
    use.emplace(agent, 648 * MiB - least);  // Another program has taken 200 MiB.
    REQUIRE(comes_true([&] { return cached() < 170 * MiB; }));
    REQUIRE(cached() > 16 * MiB);
    warm_up();
    void* buffer;
    OK(ferry_buffer_alloc(400 * MiB, &buffer));
    OK(ferry_buffer_free(buffer));
    warm_up();
    OK(ferry_buffer_alloc(200 * MiB, &buffer));
    for (std::size_t i = 0; cached() < 300 * MiB; ++i) read(i % kBlocks), read(i % kBlocks), REQUIRE(i < 100 * kBlocks);
    *static_cast<char*>(buffer) = 1;
    const pid_t child = fork();
    if (child == 0) _exit(*static_cast<char*>(buffer) - 1);  // It dies if it has got no copy.
    int status = -1;
    REQUIRE(waitpid(child, &status, 0) == child && status == 0);
    OK(ferry_buffer_free(buffer));
    warm_up();
  }
  patiently(ferry_barrier);
  OK(ferry_alloc(me == 0 ? 400 * MiB : 0, &kUnmirrored, &segment));
  for (std::size_t block = 0; block < kBlocks; ++block) read(block);
  REQUIRE(me != 0 || use->peak() <= 1024 * MiB);
}

// The kernel chooses its victim by this size. An agent's code and heap are about 6 MiB.
bool is_small(pid_t agent) { return kib_in_status(agent, "VmRSS:") < 10 << 10; }

void check_mark(ferry_segment segment) {
  int mark = 0;
  OK(ferry_get(&mark, {segment, 1, 0}, sizeof mark, nullptr));
  REQUIRE(mark == 1);
}

ferry_segment marked_segment() {
  ferry_segment segment;
  OK(ferry_alloc(me == 1 ? 64 * MiB : 0, nullptr, &segment));
  if (me == 1) OK(ferry_put({segment, 1, 0}, &me, sizeof me, nullptr));
  return segment;
}

void shrink_agents_when_full() {
  const ferry_segment segment = marked_segment();
  const std::vector<pid_t> agents = find_agents(2);
  OK(ferry_barrier());
  if (me != 0) return;
  REQUIRE(std::ranges::none_of(agents, is_small));
  pretend_group_uses(1000 * MiB);
  REQUIRE(comes_true([&] { return std::ranges::all_of(agents, is_small); }));
  check_mark(segment);
}

// Nodes 1 and 2 hold rank 1's memory, and their ranks are killed, as a kernel without memory would begin.
void shrink_agents_when_alone() {
  const ferry_segment segment = marked_segment();
  const std::vector<pid_t> agents = find_agents(3);
  OK(ferry_barrier());
  if (me != 0) raise(SIGKILL);
  REQUIRE(ferry_barrier() == FERRY_ERR_RANKS_FAILED);
  REQUIRE(comes_true([&] { return is_small(agents[1]) && is_small(agents[2]); }));
  check_mark(segment);
}

}  // namespace

int main(int, char** argv) {
  const std::map<std::string, void (*)()> scenes{{"pause", pause_among_many_ranks},
                                                 {"healthy", reach_healthy_nodes},
                                                 {"silence-and-crash", silence_and_crash_among_many_ranks},
                                                 {"allocation", allocate_in_place_of_surplus},
                                                 {"busy-allocation", allocate_beside_busy_lanes},
                                                 {"refusal", read_after_a_refusal},
                                                 {"restart", restart_an_agent_when_full},
                                                 {"scores", compare_scores},
                                                 {"threads", count_threads},
                                                 {"repair", repair_in_place_of_surplus},
                                                 {"tides", work_through_tides},
                                                 {"large-cache", take_the_place_of_a_large_cache},
                                                 {"small-when-full", shrink_agents_when_full},
                                                 {"small-when-alone", shrink_agents_when_alone}};
  setvbuf(stdout, nullptr, _IOLBF, 0);
  join();
  scenes.at(argv[1])();
  if (me == 0) std::puts("the scene is over");
  ferry_status status = ferry_barrier();
  while (status == FERRY_ERR_TIMEOUT) status = ferry_barrier();
  ferry_finalize();
}
