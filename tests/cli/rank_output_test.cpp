// --label and --output-dir.
#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <sstream>
#include <thread>

#include "base/data/bytes.h"
#include "base/sys/fd.h"
#include "launcher/rig.h"

namespace ferry::test {
namespace {

namespace fs = std::filesystem;

// A program that is a shell script, and has its rank in $rank.
class RanksOutput : public testing::Test {
 protected:
  [[nodiscard]] std::string script(const std::string& text) const {
    return "sh " + folder.write("script", "rank=${FERRY_CONNECT%@*}\n" + text);
  }
  [[nodiscard]] std::string job(const std::string& options, const std::string& text) const {
    return fmt::format(FERRY_PROGRAM " run --nodes 2 {} -- {}", options, script(text));
  }

  Scratch folder;
};

TEST_F(RanksOutput, ComesInWholeLinesWithLabelsOnItsOwnStream) {
  shell(job("--ranks-per-node 2 --label",
            "for i in $(seq 300); do printf a; printf $rank; printf b >&2; echo; echo $rank >&2; done; printf last") +
        fmt::format(" >{} 2>{}", folder / "out", folder / "errors"));
  const auto lines_of = [&](const std::string& file) {
    std::map<std::string, int> counts;
    std::istringstream text(read_file(folder / file));
    for (std::string line; std::getline(text, line);)
      if (!line.starts_with("ferry")) ++counts[line];
    return counts;
  };
  std::map<std::string, int> out;
  std::map<std::string, int> errors;
  for (int rank = 0; rank < 4; ++rank) {
    out[fmt::format("[{0}] a{0}", rank)] = errors[fmt::format("[{0}] b{0}", rank)] = 300;
    out[fmt::format("[{}] last", rank)] = 1;
  }
  EXPECT_EQ(lines_of("out"), out);
  EXPECT_EQ(lines_of("errors"), errors);
}

TEST_F(RanksOutput, KeepsTheLastWordsOfARankThatIsKilled) {
  Launcher("--label", script("printf dying; kill -KILL $$")).expect_end(128 + SIGKILL, "[0] dying\n");
}

TEST_F(RanksOutput, LosesNoByteOfAnEndlessLine) {
  EXPECT_EQ(shell(job("--label", "head -c 3000000 /dev/zero") + " 2>/dev/null | tr -dc '\\000' | wc -c"), "6000000\n");
}

// More than a pipe holds is still unread when the ranks have gone.
TEST_F(RanksOutput, WaitsForASlowReader) {
  const std::string ranks = job("--label", fmt::format("seq 10000; echo $$ >{}$rank", folder / "pid"));
  Child pipeline(fmt::format("{} 2>/dev/null | (until [ -e {} ]; do sleep 0.1; done; wc -l)", ranks, folder / "read"));
  for (const char* file : {"pid0", "pid1"})
    await("the rank to go", [&] {
      const std::string pid = read_file(folder / file);
      return pid.ends_with('\n') && !fs::exists("/proc/" + pid.substr(0, pid.size() - 1));
    });
  folder.write("read", "");
  EXPECT_EQ(pipeline.wait(), 0);
  EXPECT_EQ(pipeline.output(), "20000\n");
}

TEST_F(RanksOutput, ThatNobodyReadsDoesNotHoldUpCtrlC) {
  mkfifo((folder / "pipe").c_str(), S_IRWXU);
  const std::string ranks = job("--label", fmt::format("seq 10000; touch {}$rank; exec yes", folder / "full"));
  Child launcher(fmt::format("exec {} 1<>{}", ranks, folder / "pipe"));
  await("the pipe to fill", [&] { return fs::exists(folder / "full0") && fs::exists(folder / "full1"); });
  launcher.signal(SIGINT);
  EXPECT_EQ(launcher.wait(), 128 + SIGINT);
}

// The ranks print more than the reader's pipe holds once they are warned, and exit with 0.
class WarnedRanksOutput : public RanksOutput {
 protected:
  void SetUp() override {
    mkfifo((folder / "pipe").c_str(), S_IRWXU);
    pipe = Fd(open((folder / "pipe").c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
    const std::string ranks = job("--label", fmt::format("trap 'seq 10000; touch {}$rank; exit 0' TERM; touch {}$rank\n"
                                                         "while true; do sleep 0.1; done",
                                                         folder / "done", folder / "up"));
    launcher.emplace(fmt::format("exec {} >{}", ranks, folder / "pipe"));
    await("the ranks", [&] { return fs::exists(folder / "up0") && fs::exists(folder / "up1"); });
    launcher->signal(SIGTERM);
    await("their output", [&] { return fs::exists(folder / "done0") && fs::exists(folder / "done1"); });
    launcher->await_output("another ends them at once");
  }

  Fd pipe;
  std::optional<Child> launcher;
};

TEST_F(WarnedRanksOutput, AllReachesASlowReader) {
  std::ptrdiff_t lines = 0;
  for (bool is_over = false; !is_over; std::this_thread::sleep_for(250ms)) {
    const bool has_ended = !launcher->is_running();
    std::string text(has_ended ? MiB : 4 * KiB, '\0');
    is_over = read(pipe.get(), text.data(), text.size()) <= 0 && has_ended;
    lines += std::ranges::count(text, '\n');
  }
  EXPECT_EQ(lines, 20000);
  EXPECT_EQ(launcher->wait(), 0);
}

TEST_F(WarnedRanksOutput, ThatIsGivenUpFailsTheJob) {
  launcher->signal(SIGTERM);
  EXPECT_EQ(launcher->wait(), 128 + SIGTERM);
  EXPECT_THAT(launcher->output(), HasSubstr("output was lost"));
}

TEST_F(RanksOutput, WhoseReaderHasGoneEndsTheWriters) {
  EXPECT_THAT(shell(fmt::format("({} | head -n 1) 2>&1", job("--label", "exec yes"))), HasSubstr("SIGPIPE"));
}

TEST_F(RanksOutput, ThatIsLostToAFullDiskIsReported) {
  EXPECT_THAT(shell(job("--label", "echo words") + " 2>&1 >/dev/full"), HasSubstr("output was lost: No space left"));
}

TEST_F(RanksOutput, IsAddedToAFileForEachRank) {
  const std::string options = fmt::format("--output-dir '{}'", folder / "new/the logs/");
  for (int run = 0; run < 2; ++run)
    EXPECT_THAT(shell(job(options, "echo out$rank; echo error >&2")), Not(HasSubstr("out0")));
  EXPECT_EQ(read_file(folder / "new/the logs/rank-0.log"), "out0\nerror\nout0\nerror\n");
  EXPECT_EQ(read_file(folder / "new/the logs/rank-1.log"), "out1\nerror\nout1\nerror\n");
}

TEST_F(RanksOutput, GoesToNoLinkAndNoBadFolder) {
  fs::create_symlink(folder.write("precious", "kept"), folder / "rank-0.log");
  Launcher("--output-dir " + folder.path(), "echo more").expect_end(1, "--output-dir: cannot write");
  EXPECT_EQ(read_file(folder / "precious"), "kept");
  Launcher("--output-dir " + folder / "precious", "true").expect_end(1, "--output-dir: cannot write in");
  Launcher("--output-dir ''", "true").expect_end(2, "--output-dir is empty");
  Launcher("--label --output-dir " + folder.path(), "true").expect_end(2, "excludes");
}

}  // namespace
}  // namespace ferry::test
