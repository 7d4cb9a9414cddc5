// The profile: its table, its timeline, and what is left of it after a crash.
#include "inspect/profile.h"

#include <deque>
#include <sstream>

#include "base/config/settings.h"
#include "inspect/stage.h"

namespace ferry::test {
namespace {

namespace fs = std::filesystem;
using profile::Cause;
using testing::ContainsRegex;

constexpr const char* kName = R"(ψ "{}"\x1b\xff)";

std::size_t count_of(const std::string& name, const std::vector<json>& events) {
  return std::ranges::count_if(events, [&](const json& event) { return event["name"] == name; });
}

class Profiled : public testing::Test {
 protected:
  std::string setting() const { return "FERRY_PROFILE=" + folder_.path() + ' '; }
  fs::path run() const { return fs::directory_iterator(folder_.path())->path(); }

  // Gives the output.
  std::string run_job(const std::string& options, const std::string& program, int status = 0) const {
    Launcher launcher(options, SLOW_PROGRAM " " + program, setting());
    launcher.expect_end(status, "timeline.json\n");
    return launcher.output();
  }

  // The sum of a field over the accounts of that call, and of that cause if one is given.
  std::uint64_t sum(const std::string& call, auto field, std::optional<Cause> cause = {}) const {
    std::uint64_t all = 0;
    for (const profile::Record& record : inspect::read_profile(run()).records)
      for (const profile::Account& account : record.accounts)
        if (record.texts[account.call] == call && cause.value_or(account.cause) == account.cause) all += account.*field;
    return all;
  }

  void await_ranks_in(const std::string& call, Cause cause) const {
    await("the records", [&] {
      try {
        return !fs::is_empty(folder_.path()) && sum(call, &profile::Account::ns, cause) > 0;
      } catch (const std::invalid_argument&) {
        return false;
      }
    });
  }

  // Viewers drop a slice that overlaps another of its track without lying within it.
  std::vector<json> timeline(const std::string& category) const {
    std::vector<json> events;
    std::map<int, std::vector<double>> open_ends;
    const json trace = json::parse(read_file(run() / "timeline.json"));
    for (const json& event : trace["traceEvents"]) {
      if (event.value("cat", "") == category) events.push_back(event);
      if (event["ph"] != "X") continue;
      constexpr double kRounding = 0.0005;
      const double start = event["ts"], end = start + event["dur"].get<double>();
      std::vector<double>& ends = open_ends[event["tid"]];
      while (!ends.empty() && ends.back() <= start + kRounding) ends.pop_back();
      EXPECT_TRUE(ends.empty() || end <= ends.back() + kRounding) << event;
      ends.push_back(end);
    }
    return events;
  }

  const Scratch folder_;
};

TEST_F(Profiled, NamesTheRankThatTheOthersWaitFor) {
  const std::string output = run_job("--nodes 2 --ranks-per-node 2", "late");
  EXPECT_THAT(output, ContainsRegex("16 +- +ferry_barrier +other ranks \\([0-9]+%\\), rank 1 last\n"));
  EXPECT_THAT(output, ContainsRegex("The slowest ranks\n[^\n]*\n +1  0 "));
  EXPECT_THAT(output, ContainsRegex("The slowest nodes\n[^\n]*\n +0 "));
  EXPECT_EQ(count_of("ferry_barrier", timeline("collective")), 16);
  EXPECT_THAT(output, testing::EndsWith(shell(setting() + FERRY_PROGRAM " profile")));
}

TEST_F(Profiled, ShowsEveryTaskWithItsCalls) {
  EXPECT_THAT(run_job("--nodes 2", "tasks"), ContainsRegex("tasks +each"));
  std::multiset<int> tasks;
  for (const json& task : timeline("task")) tasks.insert(task["args"]["task"].get<int>());
  EXPECT_EQ(tasks.size(), 40);
  EXPECT_EQ(std::set(tasks.begin(), tasks.end()).size(), 40);
  const std::string get = std::string("ferry_get ") + kName;
  EXPECT_EQ(count_of(get, timeline("call")), 80);
}

TEST_F(Profiled, CountsAllCallsOfManyThreadsButKeepsFewSpans) {
  run_job("--nodes 1", "threads");
  EXPECT_EQ(sum("ferry_get", &profile::Account::calls), 20'000);
  EXPECT_EQ(sum("ferry_get", &profile::Account::bytes), 160'000);
  EXPECT_EQ(timeline("call").size(), profile::most_spans_of_a_kind(1));
}

TEST_F(Profiled, KeepsTheLastCallsOfARankThatExits) {
  run_job("--nodes 1", "exit", 3);
  EXPECT_EQ(sum("ferry_get", &profile::Account::calls), 7);
}

TEST_F(Profiled, IsPrintedByTheFirstRankIfThereIsNoLauncher) {
  EXPECT_THAT(shell(setting() + SLOW_PROGRAM " threads"), HasSubstr(std::string("ferry_get of ") + kName));
}

TEST_F(Profiled, IsPrintedOnceForSeveralMachines) {
  const Scratch meeting;
  std::deque<Launcher> machines;
  for (int machine = 0; machine < 2; ++machine)
    machines.emplace_back(
        fmt::format("--interface lo --meet-in {} --job far --machines 2 --machine {}", meeting.path(), machine),
        SLOW_PROGRAM " late", setting());
  for (Launcher& machine : machines) machine.expect_end(0);
  EXPECT_THAT(machines[0].output(), ContainsRegex("Profile of job far: 2 ranks on 2 nodes, [^\n]*\n\n"));
  EXPECT_THAT(machines[1].output(), Not(HasSubstr("Profile")));

  fs::resize_file(run() / "rank-1.0", fs::file_size(run() / "rank-1.0") - 1);
  EXPECT_THAT(ferry_says("profile " + run().string() + '/'), ContainsRegex("no record of rank 1.*1 file could not"));
}

TEST_F(Profiled, ShowsAFailoverAndItsRepair) {
  const Scene scene("read");
  Launcher launcher("--nodes 3 --survive", scene.command, setting());
  await_ranks(launcher, 0, 2);
  await("the records", [&] { return !fs::is_empty(folder_.path()) && fs::exists(run() / "rank-1.0"); });
  const int group = launcher.node(1)["group"];
  const std::string name = fmt::format("local-{}", inspect::find_process(launcher.node(0)["agent"])->parent);
  kill(-group, SIGKILL);
  await_status(name, [](const json& status) {
    return has("shards", R"({"rank": 1, "state": "moved"})")(status) && status["failed_ranks"] == json{1};
  });
  scene.finish();
  launcher.expect_end(0, "breaks off early");
  EXPECT_THAT(launcher.output(), ContainsRegex("after [^\n]*: node 1 failed\n"));
  std::map<std::string, std::string> phases;
  for (const json& event : timeline("job")) phases[event["name"]] = event["ph"];
  EXPECT_THAT(phases, testing::IsSupersetOf({testing::Pair("failover", "i"), testing::Pair("repair", "X")}));
}

TEST_F(Profiled, ShowsWhereAJobHungAfterAllOfItWasKilled) {
  const Scene scene("mutex");
  Launcher launcher("--nodes 2", scene.command, setting());
  await_ranks_in("ferry_lock", Cause::mutex);
  launcher.signal(SIGKILL);
  await("the job's end", [&] { return !launcher.is_running() && launcher.processes() == 0; });
  EXPECT_THAT(ferry_says("profile " + folder_.path()), HasSubstr("breaks off early"));
  EXPECT_THAT(json(timeline("call")).dump(), HasSubstr("a mutex that rank 1 held"));
}

TEST_F(Profiled, StopsNoRunningJobForWantOfAFolder) {
  const std::string setting = "FERRY_PROFILE=" + folder_.write("file", "") + "/below ";
  Launcher("--nodes 1", SLOW_PROGRAM " tasks", setting).expect_end(2, "cannot keep a profile in");
  EXPECT_THAT(shell(setting + SLOW_PROGRAM " tasks"), HasSubstr("rank 0 cannot write its profile"));
}

TEST_F(Profiled, LeavesFilesOnlyIfAskedTo) {
  const std::string there = "cd " + folder_.path() + " && ";
  shell(there + "FERRY_PROFILE=' off' " FERRY_PROGRAM " run -- " SLOW_PROGRAM " tasks");
  EXPECT_TRUE(fs::is_empty(folder_.path()));
  shell(there + FERRY_PROGRAM " run --profile -- " SLOW_PROGRAM " tasks");
  EXPECT_THAT(shell(there + FERRY_PROGRAM " profile"), HasSubstr(folder_ / "ferry-profile/local-"));
}

TEST_F(Profiled, TakesNoWordForYesOrNoForAFolder) {
  const auto folder_for = [](const std::string& word) {
    const std::string entry = "FERRY_PROFILE=" + word;
    return Settings::from(std::array<const char*, 2>{entry.c_str(), nullptr}.data()).profile;
  };
  for (const char* word : {"false", "False", "no", "OFF", "none", "0", ""}) EXPECT_EQ(folder_for(word), "") << word;
  for (const char* word : {"true", "Yes", "ON", "1"}) EXPECT_EQ(folder_for(word), "ferry-profile") << word;
  for (const char* word : {"./no", "Notes", "of", "no|n"}) EXPECT_EQ(folder_for(word), word);
}

TEST_F(Profiled, IsFoundAmongTheRanksLogsAndSaves) {
  shell(setting() + FERRY_PROGRAM " run --output-dir " + folder_.path() + " -- " SLOW_PROGRAM " tasks");
  fs::create_directory(folder_ / "later");
  for (const char* name : {"later/rank-0", "later/rank-0.log", "later/rank-0.log.1"}) folder_.write(name, "other");
  EXPECT_THAT(shell(setting() + FERRY_PROGRAM " profile"), HasSubstr(folder_ / "local-"));
}

TEST(Profile, ShowsTheBytesThatWereWaitedFor) {
  inspect::JobProfile job;
  profile::Record& record = job.records.emplace_back();
  record.head = {.ranks = 1, .is_final = 1, .ended = 1'000'000'000};
  const profile::Text get = record.text_of("ferry_get"), basis = record.text_of("basis");
  record.accounts = {{record.text_of("ferry_wait"), basis, Cause::node, 0, 3, 0, 900'000'000},
                     {get, basis, Cause::call, 0, 3, 3 << 20, 10},
                     {get, record.text_of("other"), Cause::call, 0, 3, 4 << 20, 10}};
  const std::string table = inspect::profile_table(job);
  EXPECT_THAT(table, ContainsRegex("ferry_wait of basis.* 3[.0]* MiB +ferry_get of basis"));
  EXPECT_THAT(table, testing::Not(HasSubstr("of other")));
}

TEST(Profile, OfTheLargestJobFitsOnAScreenAndInAViewer) {
  constexpr std::uint32_t kRanks = 4096;
  inspect::JobProfile job;
  for (std::uint32_t rank = 0; rank < kRanks; ++rank) {
    profile::Record& record = job.records.emplace_back();
    record.head = {.rank = rank, .ranks = kRanks, .node = rank / 16, .is_final = 1, .ended = 1'000'000'000};
    const profile::Text call = record.text_of("ferry_accumulate"), array = record.text_of(std::to_string(rank % 20));
    record.accounts = {{call, array, Cause::node, rank % 2 == 0 ? 77 : rank % 256, 1, 8, rank == 99 ? 9000U : 1000U}};
    for (std::int64_t i = 0; i < std::int64_t(3 * profile::most_spans_of_a_kind(kRanks)); ++i)
      record.spans.push_back({i * 12'345'678'901, 1'234'567, 65536, call, array, Cause::node, 255});
  }
  const std::string table = inspect::profile_table(job);
  EXPECT_LT(std::ranges::count(table, '\n'), 40);
  EXPECT_THAT(table, ContainsRegex("The slowest ranks\n[^\n]*\n +99 .*The slowest nodes.*\n +77 "));
  std::ostringstream timeline;
  inspect::write_timeline(job, timeline);
  EXPECT_LT(timeline.str().size(), 70'000'000);
}

}  // namespace
}  // namespace ferry::test
