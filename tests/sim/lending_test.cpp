// Stories in which lent bytes are read long after they were sent.
#include "sim/scenario.h"

namespace ferry::sim {
namespace {

using enum Order::What;

class Lending : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, Lending, testing::Combine(kSeeds, testing::Bool()));

// A strided write carries its addresses in its payload. A deposed primary that found a later write's addresses there
// would overwrite the bytes of an open access.
TEST_P(Lending, DeposedPrimaryReadsNoAddressesFromAReusedBuffer) {
  start();
  issue(r0, access);
  run_to(r0, Point::stored);
  for (AgentThread* thread : job->agent(n0).threads()) thread->pause_until(kForever);
  job->process(r4).give({.what = put, .segment = segment, .target = r0, .strided = true});
  await([&] { return is_idle(r4); });
  job->process(r4).give({.what = stray, .segment = segment, .target = r2, .which = kFirstNote, .strided = true});
  await([&] { return is_idle(r4); });

  for (LaneThread& lane : job->agent(n0).lanes) lane.resume();
  pass(kLease / 16);
  job->agent(n0).conductor.resume();
  job->process(r0).resume();
  complete(r0, get);
}

}  // namespace
}  // namespace ferry::sim
