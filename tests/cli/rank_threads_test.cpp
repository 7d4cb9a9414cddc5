// How many threads the ranks' numerical libraries are told to start.
#include "launcher/rig.h"
#include "memory/pages/cores.h"

namespace ferry::test {
namespace {

std::string seen_by_ranks(const std::string& environment, const std::string& shape) {
  return shell("env -u OMP_NUM_THREADS " + environment + " " FERRY_PROGRAM " run " + shape +
               " -- sh -c 'echo \"<${OMP_NUM_THREADS-unset}>\"'");
}

TEST(RanksOfAMachine, ShareItsCoresAmongTheirThreads) {
  const std::string share = std::to_string(std::max(usable_cores() / 6, 1U));
  const std::string output = seen_by_ranks("FERRY_LOG=info", "--nodes 2 --ranks-per-node 3");
  EXPECT_THAT(output, HasSubstr('<' + share + '>'));
  EXPECT_THAT(output, HasSubstr("OMP_NUM_THREADS=" + share));
}

TEST(RanksOfAMachine, KeepTheThreadsThatTheUserChose) {
  EXPECT_THAT(seen_by_ranks("OMP_NUM_THREADS=77", "--nodes 2"), HasSubstr("<77>"));
}

TEST(RanksOfAMachine, AreLeftAloneIfThereIsOne) { EXPECT_THAT(seen_by_ranks("", "--nodes 1"), HasSubstr("<unset>")); }

}  // namespace
}  // namespace ferry::test
