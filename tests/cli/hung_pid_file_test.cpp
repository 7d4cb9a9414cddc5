// A disk that hangs under --pid-file holds up nothing but that file.
#include "launcher/rig.h"

namespace ferry::test {
namespace {

TEST(HungPidFile, HoldsUpNoLauncherThatHasACrashToReportAndIsWrittenLater) {
  const Scratch scratch;
  const Barriers program;
  scratch.write("hung", "");
  Launcher job("--nodes 3 --survive",
               "sh -c 'echo group $(cut -d\" \" -f5 /proc/$$/stat); exec " + program.command() + "'",
               "FERRY_EXPEL=1h HUNG_DISK=" + scratch / "hung" + " LD_PRELOAD=" HUNG_RENAME_LIBRARY);
  await_ranks(job, 0, 2);
  const std::string output = job.output();
  const pid_t victim = std::stoi(output.substr(output.find("group ") + 6));
  ASSERT_GT(victim, 1);
  kill(-victim, SIGKILL);
  job.await_output("has died");
  std::filesystem::remove(scratch / "hung");
  for (int n = 0; n < 3; ++n)  // The first write knew no ports, and that of the dead node is of no use.
    if (job.output().find(fmt::format("node {} has died", n)) == std::string::npos) job.node(n);
  program.finish();
  job.expect_end(0, "is done");
}

}  // namespace
}  // namespace ferry::test
