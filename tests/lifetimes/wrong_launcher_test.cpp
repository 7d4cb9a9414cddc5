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

TEST_F(WrongLauncher, MpiexecWithAPortForPmi) {
  if (find_program("mpiexec.mpich").empty()) GTEST_SKIP();
  const std::string mpiexec = "mpiexec.mpich -hosts 127.0.0.1 -pmi-port ";
  expect_refusal(mpiexec + "-n 2 " + program.command(), "ferry_init_mpi");
  expect_refusal(mpiexec + "-n 2 " FERRY_PROGRAM " run -- " + program.command(), "--meet-in");
  shell(mpiexec + "-n 1 " + program.command());
}

TEST_F(WrongLauncher, OthersByTheirVariables) {
  for (const std::string task :
       {"MPI_LOCALNRANKS=1 PMI_ID=1 ", "MV2_COMM_WORLD_SIZE=2 ", "MVP_COMM_WORLD_SIZE=10 ", "PMIX_RANK=1 ",
        "JSM_NAMESPACE_SIZE=2 PMIX_RANK=0 ", "FLUX_JOB_SIZE=2 FLUX_TASK_RANK=0 ", "PALS_LOCAL_SIZE=2 PALS_RANKID=0 ",
        "PALS_LOCAL_SIZE=1 PALS_RANKID=1 ", "ALPS_APP_PE=1 ", "LSF_PM_TASKID=2 ", "PBS_NODENUM=0 PBS_VNODENUM=1 ",
        "PBS_NODENUM=1 ", "PBS_NODENUM=0 PBS_TASKNUM=0000000A ", "PMIX_RANK=0 SLURM_STEP_NUM_TASKS=2 ",
        "PMIX_RANK=1 SLURM_STEP_NUM_TASKS=1 "}) {
    expect_refusal(task + program.command(), "ferry_init_mpi");
    expect_refusal(task + FERRY_PROGRAM " run -- " + program.command(), "--meet-in");
  }
}

TEST_F(WrongLauncher, TheirSingleTasksAndBatchScriptsRun) {
  for (const std::string task :
       {"MV2_COMM_WORLD_SIZE=1 ", "PMIX_RANK=0 ", "JSM_NAMESPACE_SIZE=1 PMIX_RANK=0 LSF_PM_TASKID=2 ",
        "FLUX_JOB_SIZE=1 SLURM_STEP_NUM_TASKS=2 ", "PALS_LOCAL_SIZE=1 PALS_RANKID=0 ", "ALPS_APP_PE=0 ",
        "LSF_PM_TASKID=1 LSB_DJOB_NUMPROC=8 ", "PBS_NP=8 PBS_NODENUM=0 PBS_VNODENUM=0 PBS_TASKNUM=1 ",
        "PBS_NODENUM=0 PBS_TASKNUM=00000002 ", "OMPI_COMM_WORLD_SIZE=1 PBS_NODENUM=1 ",
        "PMIX_RANK=1 FERRY_SEPARATE_JOBS=on "})
    shell(task + program.command());
}

// Its tasks inherit the variables of its daemon, or of the batch script.
TEST_F(WrongLauncher, FerryRunUnderAnotherLauncherInsideSlurm) {
  const Scratch shared;
  const std::string run = fmt::format("HOME={} SLURM_NODEID=0 SLURM_PROCID=0 SLURM_LOCALID=0 " FERRY_PROGRAM
                                      " run --interface lo --start-timeout 5s ",
                                      shared.path());
  const std::string daemon = srun + "SLURM_STEP_NUM_NODES=2 ", script = "SLURM_JOB_ID=1 SLURM_JOB_NUM_NODES=1 ";
  for (const std::string task : {"PMIX_RANK=1 ", "FLUX_JOB_SIZE=4 ", "MPI_LOCALNRANKS=2 "}) {
    expect_refusal(daemon + task + run + "-- " + program.command(), "--meet-in");
    expect_refusal(script + task + run + "--meet-in " + shared.path() + " -- " + program.command(), "each machine");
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
