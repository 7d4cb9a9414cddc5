// A rank that stalls in a write to bytes on which it has a write access open.
#include <csignal>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test {
namespace {

constexpr size_t kBytes = 32 * KiB;  // Half a stripe.

// The agent is paused while the rank goes on, so whatever it has kept of the stalled write is out of date by then.
TEST(StoppedHolder, ItsLaterStoresThroughAnOpenAccessSurvive) {
  Job job({2, 2, {"FERRY_LEASE=10min", "FERRY_EXPEL=1h"}});
  const ferry_address memory = {job.allocate(MiB), 0, 0}, same_stripe = {memory.segment, 0, kBytes};
  static void* pointer;
  job.on(2, [=] { get(same_stripe); });
  job.start(1, [=] {
    void* place;
    await_in_place(memory, &place);
    EXPECT_OK(ferry_access_begin(memory, kBytes, FERRY_WRITE, &pointer));
    stop_at_first_store(static_cast<std::byte*>(place) + kBytes / 4);
    add_pattern(memory, kBytes, 1);
    flush(0);
    std::ranges::copy(pattern(kBytes, 5), static_cast<uint64_t*>(pointer));
  });
  job.await_paused(1);
  job.on(2, [=] { put(same_stripe, 1), flush(0); });
  job.pause_agent(0);
  kill(job.process_of(1), SIGCONT);
  job.finish(1);
  job.resume(0);
  job.on(2, [=] { put(same_stripe, 2), flush(0); });
  job.on(1, [] {
    EXPECT_OK(ferry_access_end(pointer));
    flush(0);
  });
  job.on_all([=] { EXPECT_TRUE(holds_pattern(memory, kBytes, 5)); });
}

}  // namespace
}  // namespace ferry::test
