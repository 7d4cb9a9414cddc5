// Gets that a rank copies from its own node's memory, and that count once another machine has proved their tickets.
#include <array>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

std::array<uint64_t, 64> words;
std::array<ferry_request, 64> requests;

// Rank 0 reads its own memory, whose mirror is on node 1.
class Tickets : public testing::Test {
 protected:
  static Shape machines(const std::string& lease) {
    return {.nodes = 3,
            .ranks_per_node = 1,
            .settings = {"FERRY_TIMEOUT=1s", "FERRY_LEASE=" + lease, "FERRY_EXPEL=1h", "FERRY_MIRROR_WIDTH=1"},
            .apart = true};
  }
  static ferry_address filled(Job& job) {
    const ferry_address memory = {job.allocate(8), 0, 0};
    job.on(0, [=] { put(memory, 42), flush(0), await_in_place(memory); });
    return memory;
  }
  static void start_gets(ferry_address memory) {
    words = {};
    for (size_t i = 0; i < words.size(); ++i) EXPECT_OK(ferry_get(&words.at(i), memory, 8, &requests.at(i)));
  }
  static void finish_gets() {
    for (ferry_request& request : requests) EXPECT_OK(patiently([&] { return ferry_wait(&request); }));
    for (const uint64_t word : words) EXPECT_EQ(word, 42U);
  }
  static void expect_no_proof() {
    int is_done = 1;
    EXPECT_OK(ferry_test(requests.data(), &is_done));
    EXPECT_EQ(is_done, 0);
    expect_timeout(FERRY_ERR_TIMEOUT, [] { return ferry_wait(requests.data()); });
  }
};

// A mirror that is late on a busy machine sends the gets to the agent.
TEST_F(Tickets, SpareTheAgentTheGets) {
  Job job(machines("10min"));
  const ferry_address memory = filled(job);
  await("gets that the agent does not serve", [&] {
    const uint64_t before = job.counter(0, &ferry_counters::requests_served);
    job.on(0, [=] { start_gets(memory), finish_gets(); });
    return job.counter(0, &ferry_counters::requests_served) == before;
  });
}

TEST_F(Tickets, AreNotProvedWhileTheMirrorIsSilent) {
  Job job(machines("10min"));
  const ferry_address memory = filled(job);
  job.pause_agent(1);
  job.on(0, [=] {
    start_gets(memory), expect_no_proof();
    uint64_t word = 0;
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get(&word, memory, 8, nullptr); });
  });
  job.resume(1);
  job.on(0, [] { finish_gets(); });
}

TEST_F(Tickets, OfSealedBytesAreNotProvedWhileNobodyAsks) {
  Job job(machines("10min"));
  const ferry_address memory = filled(job);
  job.on_all([=] { EXPECT_OK(patiently([&] { return ferry_seal(memory.segment); })); });
  job.pause_agent(0);
  job.on(0, [=] { start_gets(memory), expect_no_proof(); });
  job.start(0, [] { finish_gets(); });
  await("a status that shows the wait", [&] { return job.status("").find("ferry_wait") != std::string::npos; });
  job.resume(0);
  job.finish(0);
}

TEST_F(Tickets, GetsOutlastTheLossOfTheMirror) {
  Job job(machines("2s"));
  const ferry_address memory = filled(job);
  job.pause_agent(1);
  job.on(0, [=] { start_gets(memory); });
  job.crash_node(1);
  job.on(0, [] { finish_gets(); });
}

// Its op goes to the agent once the ticket is late.
TEST_F(Tickets, AnAbandonedGetLeavesItsBufferAlone) {
  Job job(machines("10min"));
  const ferry_address memory = filled(job);
  job.pause_agent(1);
  job.on(0, [=] {
    expect_timeout(FERRY_ERR_UNREACHABLE, [&] { return ferry_get(words.data(), memory, 8, nullptr); });
    words[0] = 7;
  });
  job.resume(1);
  job.on(0, [=] {
    EXPECT_EQ(get(memory), 42U);
    EXPECT_EQ(words[0], 7U);
  });
}

}  // namespace
}  // namespace ferry::test
