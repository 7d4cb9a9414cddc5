// What a job can spare in control groups of each kind. It is only shown them, in a mount namespace.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "launcher/rig.h"
#include "memory/pages/cores.h"

namespace ferry::test {
namespace {

class ControlGroupFiles : public testing::Test {
 protected:
  void SetUp() override {
    if (std::system("unshare --mount true") != 0) GTEST_SKIP() << "no mount namespace can be made";
  }

  // `mount` is the end of a line of mountinfo, and `own` a line of /proc/self/cgroup.
  void show(const std::string& root, const std::string& mount, const std::string& own) const {
    folder.write("mountinfo", fmt::format("27 1 8:1 / / rw - ext4 /dev/root rw\n"
                                          "40 27 0:36 {} {}/the\\040tree rw shared:9 - {}\n",
                                          root, folder.path(), mount));
    folder.write("cgroup", "9:name=systemd:/\n" + own + "\n");
  }
  void set(const std::string& file, const std::string& text) const {
    std::filesystem::create_directories(std::filesystem::path(folder / ("the tree/" + file)).parent_path());
    folder.write("the tree/" + file, text);
  }
  static std::string mib(std::uint64_t count) { return std::to_string(count << 20); }

  // Only this one process is shown the files.
  std::string output_of(const std::string& command) const {
    Child job(fmt::format(
        "exec unshare --mount sh -c 'for file in mountinfo cgroup; do mount --bind {}/$file /proc/$$/$file; done; "
        "exec {}'",
        folder.path(), command));
    job.wait();
    return job.output();
  }
  // A group of 1 GiB has a slack of 96 MiB.
  void expect_to_spare(int mib) const {
    EXPECT_THAT(output_of(CONFINED_PROGRAM " too-much"), HasSubstr(fmt::format("can spare {} MiB", mib)));
  }

  Scratch folder;
};

TEST_F(ControlGroupFiles, AreFoundWhereTwoControllersShareAMount) {
  show("/", "cgroup cgroup rw,cpu,memory", "4:cpu,memory:/job");
  set("job/memory.limit_in_bytes", mib(1024));
  expect_to_spare(928);
}

TEST_F(ControlGroupFiles, AreFoundWhereAContainerSeesOnlyItsOwnPart) {
  show("/pod/box", "cgroup cgroup rw,memory", "4:memory:/pod/box/job");
  set("job/memory.limit_in_bytes", mib(1024));
  expect_to_spare(928);
}

TEST_F(ControlGroupFiles, AreFoundWithColonsInTheirName) {
  show("/", "cgroup2 cgroup2 rw", "0::/a:b");
  set("a:b/memory.max", mib(1024));
  expect_to_spare(928);
}

TEST_F(ControlGroupFiles, CountCachedFilesAsFree) {
  show("/", "cgroup2 cgroup2 rw", "0::/job");
  set("job/memory.max", mib(1024));
  set("job/memory.current", mib(1000));
  set("job/memory.stat", fmt::format("inactive_file {}\nactive_file {}\n", mib(100), mib(400)));
  expect_to_spare(428);
}

// As Slurm has it.
TEST_F(ControlGroupFiles, CountTheCachedFilesOfChildrenAsFreeInVersion1) {
  show("/", "cgroup cgroup rw,memory", "4:memory:/job/step/task");
  set("job/memory.limit_in_bytes", mib(1024));
  set("job/memory.usage_in_bytes", mib(1000));
  set("job/memory.stat", fmt::format("inactive_file {0}\nactive_file {0}\ntotal_inactive_file {1}\n"
                                     "total_active_file {2}\n",
                                     mib(1), mib(100), mib(400)));
  expect_to_spare(428);
}

TEST_F(ControlGroupFiles, BoundMemoryByTheSoftLimitToo) {
  show("/", "cgroup2 cgroup2 rw", "0::/job");
  set("job/memory.max", "max");
  set("job/memory.high", mib(1024));
  expect_to_spare(928);
}

TEST_F(ControlGroupFiles, BoundTheRanksThreadsByTheQuotaOfProcessorTime) {
  const auto threads_of = [&](int ranks) {
    return output_of(
        fmt::format("env -u OMP_NUM_THREADS " FERRY_PROGRAM " run --nodes {} -- printenv OMP_NUM_THREADS", ranks));
  };
  if (cores_of_affinity() < 2) GTEST_SKIP() << "no quota can be below the cores";
  show("/", "cgroup2 cgroup2 rw", "0::/pod/box");
  set("pod/box/cpu.max", "max 100000");
  set("pod/cpu.max", "25000 50000");
  EXPECT_THAT(threads_of(1), testing::ContainsRegex("(^|\n)1\n"));
  EXPECT_THAT(threads_of(2), testing::ContainsRegex("(^|\n)1\n1\n"));
  show("/", "cgroup cgroup rw,cpu,cpuacct", "4:cpu,cpuacct:/job");
  set("cpu.cfs_quota_us", "-1");
  set("job/cpu.cfs_quota_us", "200000");
  set("job/cpu.cfs_period_us", "200000");
  EXPECT_THAT(threads_of(1), testing::ContainsRegex("(^|\n)1\n"));
}

TEST_F(ControlGroupFiles, BoundTheThreadsOfAJobInVersion1Too) {
  show("/", "cgroup cgroup rw,pids", "8:pids:/job/step");
  set("job/pids.max", "5");
  EXPECT_THAT(output_of(FERRY_PROGRAM " run --nodes 2 -- true"), HasSubstr("the tree/job/pids.max"));
}

TEST_F(ControlGroupFiles, AreAskedForAsManyThreadsAsAJobHas) {
  const std::string job = "env FERRY_LANES=2 " FERRY_PROGRAM " run --nodes 3 -- " CROWDED_PROGRAM " threads";
  show("/", "cgroup cgroup rw,pids", "8:pids:/job");
  const int threads = std::stoi(output_of(job));
  set("job/pids.max", std::to_string(threads - 1));
  EXPECT_THAT(output_of(job), HasSubstr(fmt::format("needs about {} processes and threads", threads)));
}

}  // namespace
}  // namespace ferry::test
