// Copies that cannot find each other must not pass for a job.
#include "base/sys/programs.h"
#include "launcher/rig.h"

namespace ferry::test {
namespace {

class WrongLauncher : public testing::Test {
 protected:
  WrongLauncher() { program.finish(); }

  static void expect_refusal(const std::string& command, const std::string& advice) {
    Child child(command);
    EXPECT_NE(child.wait(), 0) << command;
    EXPECT_THAT(child.output(), HasSubstr("each would be a job of its own"));
    EXPECT_THAT(child.output(), HasSubstr(advice));
  }

  const Barriers program;
  const std::string srun = "SLURM_JOB_ID=1 SLURM_NTASKS=2 SLURM_STEP_ID=0 SLURM_STEP_NUM_TASKS=2 ";
};

TEST_F(WrongLauncher, Mpirun) {
  if (find_program("mpirun.openmpi").empty() || find_program("mpirun.mpich").empty()) GTEST_SKIP();
  for (const std::string mpirun : {"mpirun.openmpi --allow-run-as-root --oversubscribe", "mpirun.mpich"}) {
    expect_refusal(mpirun + " -n 3 " + program.command(), "ferry_init_mpi");
    shell(srun + mpirun + " -n 1 " + program.command());
  }
}

TEST_F(WrongLauncher, Srun) {
  expect_refusal(srun + program.command(), "ferry_init_mpi");
  expect_refusal(srun + "SLURM_PTY_PORT=1 setsid -w " + program.command(), "ferry_init_mpi");  // It is inherited.
  expect_refusal(srun + FERRY_PROGRAM " run -- " + program.command(), "--etcd");
}

TEST_F(WrongLauncher, SrunWithASecondTaskOnAMachine) {
  const Scratch shared;
  const std::string run =
      srun + "SLURM_STEP_NUM_NODES=1 SLURM_NODEID=0 " FERRY_PROGRAM " run --interface lo --meet-in " + shared.path();
  expect_refusal("SLURM_LOCALID=1 " + run + " -- " + program.command(), "--ntasks-per-node=1");
  shell("SLURM_LOCALID=0 " + run + " -- " + program.command());
}

TEST_F(WrongLauncher, FerryRunForAnMpiProgram) {
  const Scratch scratch;
  expect_refusal(
      fmt::format(FERRY_PROGRAM " run --nodes 2 -- sh -c 'exec " RANK_PROGRAM " $(mktemp -dp {}) 0 1'", scratch.path()),
      "mpirun");
}

TEST_F(WrongLauncher, IsNotSuspectedWithoutCause) {
  const std::string batch_script = "SLURM_JOB_ID=1 SLURM_NTASKS=32 SLURM_JOB_NUM_NODES=2 SLURM_PROCID=0 ";
  for (const std::string& environment :
       {batch_script, batch_script + "SLURM_STEP_NUM_TASKS=1 ", srun + "FERRY_SEPARATE_JOBS=on "}) {
    shell(environment + program.command());
    shell(environment + FERRY_PROGRAM " run --nodes 2 -- " + program.command());
  }
}

}  // namespace
}  // namespace ferry::test
