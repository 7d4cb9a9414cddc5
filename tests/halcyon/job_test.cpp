// Halcyon as real processes under the launcher.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstdio>
#include <filesystem>
#include <string>

namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

struct Outcome {
  int exit_code;
  std::string output;
};

// Three nodes of two ranks.
Outcome run(const std::string& options, const std::string& sabotage = "", const std::string& launch = "") {
  const std::string command = fmt::format(
      "SABOTAGE='{}' '{}' run --nodes 3 --ranks-per-node 2 {} -- '{}' --mib-per-rank 1 --tasks 1001 --compute-us 500 "
      "{}",
      sabotage, FERRY_PROGRAM, launch, sabotage.empty() ? HALCYON_PROGRAM : SABOTAGED_PROGRAM, options);
  FILE* pipe = popen(command.c_str(), "r");
  std::string output;
  for (int c; (c = std::fgetc(pipe)) != EOF;) output += static_cast<char>(c);
  const int status = pclose(pipe);
  if (!sabotage.empty()) {
    const std::string note = "sabotaged\n";
    EXPECT_THAT(output, HasSubstr(note));
    output.erase(std::min(output.find(note), output.size()), note.size());
  }
  return {WIFEXITED(status) ? WEXITSTATUS(status) : -1, output};
}

void expect_verified(const Outcome& outcome) {
  EXPECT_EQ(outcome.exit_code, 0);
  EXPECT_EQ(std::ranges::count(outcome.output, '\n'), 1) << outcome.output;
  EXPECT_THAT(outcome.output,
              ContainsRegex("^ops_per_s=[0-9]+ seconds=[0-9.]+ cpu_us_per_op=[0-9.]+ get_p99_us=[0-9.]+ "
                            "fence_p99_us=[0-9.]+ longest_stall_ms=[0-9.]+ .* verified=yes\n"));
}

std::string name_of(const testing::TestParamInfo<const char*>& info) {
  std::string name = info.param;
  std::ranges::replace_if(
      name, [](char c) { return !std::isalnum(c); }, '_');
  return name.substr(name.find_first_not_of('_'));
}

TEST(HalcyonCheckpoint, ResumesInANewJob) {
  char folder[] = "/tmp/halcyon-XXXXXX";
  const std::string save = fmt::format("--save {} ", mkdtemp(folder));
  EXPECT_THAT(run(save + "--resume 2>&1").output, HasSubstr("no finished save"));
  expect_verified(run(save + "--iterations 2"));
  EXPECT_THAT(run(save + "--resume --iterations 3 --seed 2 2>&1").output, HasSubstr("another --seed"));
  const std::string resumed = run(save + "--resume --iterations 3 2>&1").output;
  EXPECT_THAT(resumed, testing::AllOf(HasSubstr("iteration 3 of 3"), HasSubstr("verified=yes")));
  EXPECT_THAT(resumed, testing::Not(HasSubstr("iteration 2 of 3")));
  std::filesystem::remove_all(folder);
}

// Each makes the others' save give FERRY_ERR_NOT_SAVED: that of the input, and the two of the progress after it.
TEST(HalcyonCheckpoint, IsSavedAgainWhenRanksHaveJustFailed) {
  for (const char* sabotage : {"0 save 1 kill-node", "3 save_all 2 kill-rank", "0 save_all 3 kill-node"}) {
    char folder[] = "/tmp/halcyon-XXXXXX";
    const std::string save = fmt::format("--save {} ", mkdtemp(folder));
    expect_verified(run(save + "--iterations 1", sabotage, "--survive"));
    const std::string resumed = run(save + "--resume --iterations 2 2>&1").output;
    EXPECT_THAT(resumed, testing::AllOf(HasSubstr("iteration 2 of 2"), HasSubstr("verified=yes"))) << sabotage;
    EXPECT_THAT(resumed, testing::Not(HasSubstr("iteration 1 of 2"))) << sabotage;
    std::filesystem::remove_all(folder);
  }
}

TEST(HalcyonCheckpoint, ResumesThoughARankHadFailedBeforeItGotBlocks) {
  char folder[] = "/tmp/halcyon-XXXXXX";
  const std::string save = fmt::format("--save {} ", mkdtemp(folder));
  expect_verified(run(save + "--iterations 1", "0 alloc 2 kill-rank", "--survive"));
  expect_verified(run(save + "--resume --iterations 2"));
  expect_verified(run(save + "--resume --iterations 3", "0 accumulate 5 kill-node", "--survive"));
  expect_verified(run(save + "--resume --iterations 4", "3 alloc 1 kill-rank", "--survive"));
  expect_verified(run(save + "--resume --iterations 5", "2 alloc 2 kill-node", "--survive"));
  expect_verified(run(save + "--resume --iterations 6", "1 put 3 kill-node", "--survive"));
  std::filesystem::remove_all(folder);
}

// The first newcomer holds no blocks, like one whose machine has come late.
TEST(HalcyonCheckpoint, IsSavedByNewcomersThatVerifyAndReportAlone) {
  char folder[] = "/tmp/halcyon-XXXXXX";
  const std::string save = fmt::format("--save {} ", mkdtemp(folder));
  expect_verified(run(save + "--iterations 2", "3 alloc 1 kill-rank then-all", "--survive"));
  expect_verified(run(save + "--resume --iterations 3"));
  std::filesystem::remove_all(folder);
}

TEST(HalcyonCheckpoint, IsNotOverwrittenByAJobThatDoesNotResume) {
  char folder[] = "/tmp/halcyon-XXXXXX";
  const std::string save = fmt::format("--save {} ", mkdtemp(folder));
  expect_verified(run(save + "--iterations 2"));
  const Outcome again = run(save + "--iterations 1 2>&1");
  EXPECT_NE(again.exit_code, 0);
  EXPECT_THAT(again.output, HasSubstr("add --resume"));
  EXPECT_THAT(run(save + "--resume --iterations 2 2>&1").output, HasSubstr("has done 2 iterations"));
  std::filesystem::remove_all(folder);
}

// Before each of a new job's first three saves. The bare mount point is empty, or has what a killed job has left.
TEST(HalcyonCheckpoint, IsKeptIfItsDiskIsMountedLate) {
  char folder[] = "/tmp/halcyon-XXXXXX";
  const std::string point = fmt::format("{}/point", mkdtemp(folder)), save = "--save " + point;
  expect_verified(run(save + " --iterations 1"));
  int iterations = 1;
  for (const auto& [call, has_remains] :
       {std::pair{"save_all 1", false}, {"save 1", false}, {"save 1", true}, {"save_all 2", false}}) {
    SCOPED_TRACE(fmt::format("{} {}", call, has_remains));
    std::filesystem::rename(point, point + ".disk");
    std::filesystem::create_directory(point);
    if (has_remains) run(save, "-1 save 1 kill-rank");
    const Outcome other = run(save + " --seed 2 2>&1", fmt::format("0 {} mount {}", call, point));
    EXPECT_THAT(other.output, HasSubstr("holds a save that this job has not made"));
    expect_verified(run(fmt::format("{} --resume --iterations {}", save, ++iterations)));
    std::filesystem::remove_all(point + ".bare");
  }
  std::filesystem::remove_all(folder);
}

TEST(HalcyonCheckpoint, ReplacesAnInputOnlyIfItsProgressDisownsIt) {
  char folder[] = "/tmp/halcyon-XXXXXX";
  const std::string options = fmt::format("--save {} --iterations 1", mkdtemp(folder));
  EXPECT_NE(run(options, "-1 save_all 2 kill-rank").exit_code, 0);
  expect_verified(run(options));
  std::filesystem::remove_all(fmt::format("{}/progress", folder));
  EXPECT_THAT(run(options + " 2>&1").output, HasSubstr("input is a save without a progress"));
  std::filesystem::remove_all(folder);
}

TEST(HalcyonCheckpoint, IsMirroredAsTheJobThatResumesAsks) {
  char folder[] = "/tmp/halcyon-XXXXXX";
  const std::string save = fmt::format("--save {} ", mkdtemp(folder));
  expect_verified(run(save + "--no-mirror --iterations 1"));
  expect_verified(run(save + "--resume --no-cache --iterations 2", "0 accumulate 5 kill-node", "--survive"));
  std::filesystem::remove_all(folder);
}

TEST(HalcyonSettings, ThatDifferBetweenRanksAreNamed) {
  const Outcome outcome = run("2>&1", "", R"(-- sh -c 'FERRY_PHASE_NODES=$((2 + $$ % 999999)) exec "$@"')");
  EXPECT_NE(outcome.exit_code, 0);
  EXPECT_THAT(outcome.output, HasSubstr("different values of FERRY_PHASE_NODES"));
}

using HalcyonOptions = testing::TestWithParam<const char*>;
TEST_P(HalcyonOptions, Verify) { expect_verified(run(GetParam())); }
INSTANTIATE_TEST_SUITE_P(, HalcyonOptions,
                         testing::Values("--iterations 3", "--zipf 0 --seed 9", "--no-mirror", "--no-cache",
                                         "--prefetch 16", "--prefetch 2 --gets-per-task 5",
                                         "--seconds 0.02 --iterations 2", "--full-precision --iterations 2",
                                         "--pack-input"),
                         name_of);

using HalcyonWrongAnswer = testing::TestWithParam<const char*>;
TEST_P(HalcyonWrongAnswer, IsNoticed) {
  const Outcome outcome = run("", GetParam());
  EXPECT_NE(outcome.exit_code, 0);
  EXPECT_THAT(outcome.output, HasSubstr("verified=no"));
}
INSTANTIATE_TEST_SUITE_P(, HalcyonWrongAnswer,
                         testing::Values("1 accumulate 3 lose", "1 accumulate 3 double", "1 accumulate 3 nudge"),
                         name_of);

TEST(Halcyon, NoticesAPoolThatEndsEarly) {
  for (const char* options : {"", "--seconds 100"})
    EXPECT_THAT(run(options, "-1 tasks_begin 1 shorten").output, HasSubstr("verified=no")) << options;
}

TEST(Halcyon, NoticesAReductionThatLosesTheRanksVerdicts) {
  EXPECT_THAT(run("", "-1 allreduce 2 zero").output, HasSubstr("verified=no"));
}

TEST(Halcyon, LeavesTheCheckOfASlowRankToTheOthers) { expect_verified(run("--iterations 1", "4 tasks_end 1 lag")); }

TEST(Halcyon, NoticesAWrongElementThatASlowRankHasLeft) {
  EXPECT_THAT(run("--iterations 1 2>&1", "4 tasks_end 1 lag spoil").output,
              testing::AllOf(HasSubstr("1 wrong elements in the output block at byte 983040 of rank 4"),
                             HasSubstr("verified=no")));
}

TEST(Halcyon, ReportsEachIterationIfAsked) {
  const std::string output = run("--iterations 2 --report-each 2>&1").output;
  EXPECT_THAT(output,
              ContainsRegex("iteration 1 of 2.*so far: ops_per_s=[0-9]+ [^\n]* verified=yes\n.*iteration 2 of 2"));
  EXPECT_THAT(output, ContainsRegex("\nops_per_s=[0-9]+ [^\n]* verified=yes\n"));
}

TEST(Halcyon, RepeatsARefusedAccumulateAndNotAnAcceptedOne) { expect_verified(run("", "1 accumulate 3 time-out")); }

// With two iterations a rank's barriers end: the filling, the two clearings, the printing.
// Its reductions are the times and the check of each iteration, and then the figures.
using HalcyonCrash = testing::TestWithParam<const char*>;
TEST_P(HalcyonCrash, IsSurvived) { expect_verified(run("--iterations 2", GetParam(), "--survive")); }
INSTANTIATE_TEST_SUITE_P(, HalcyonCrash,
                         testing::Values("0 alloc 1 kill-node", "3 alloc 2 kill-node", "0 alloc 3 kill-rank",
                                         "0 put 5 kill-node", "0 seal_firmly 1 kill-node", "0 accumulate 5 kill-node",
                                         "3 accumulate 5 kill-rank", "0 allreduce 2 kill-node", "0 fill 1 kill-node",
                                         "0 fill 2 kill-node", "0 allreduce 5 kill-node", "0 allreduce 8 kill-rank",
                                         "0 tasks_next 1 kill-node", "0 tasks_end 2 kill-node", "0 barrier 4 kill-node",
                                         "0 finalize 1 kill-node", "0 admit 1 kill-node", "0 admit 2 kill-rank"),
                         name_of);

TEST(Halcyon, NoticesALostAccumulateInATimedRun) {
  EXPECT_THAT(run("--seconds 0.02", "1 accumulate 3 lose").output, HasSubstr("verified=no"));
}

TEST(Halcyon, NoticesALostAccumulateThroughTheRoundingOfFullPrecision) {
  EXPECT_THAT(run("--full-precision", "1 accumulate 3 lose").output, HasSubstr("verified=no"));
}

TEST(Halcyon, SaysWhenUnmirroredMemoryIsLost) {
  const Outcome outcome = run("--no-mirror 2>&1", "2 accumulate 5 kill-node", "--survive");
  EXPECT_NE(outcome.exit_code, 0);
  EXPECT_THAT(outcome.output, HasSubstr("FERRY_ERR_LOST"));
  EXPECT_THAT(outcome.output, testing::Not(HasSubstr("verified=")));
}

}  // namespace
