// A reader of standard error that stalls holds up nothing but the messages.
#include <fcntl.h>
#include <sys/stat.h>

#include <deque>
#include <sstream>
#include <thread>

#include "base/sys/fd.h"
#include "launcher/rig.h"

namespace ferry::test {
namespace {

// A named pipe that is full until the test reads it.
class UnreadStderr : public testing::Test {
 protected:
  UnreadStderr() {
    mkfifo(pipe.c_str(), 0600);
    reader = Fd(open(pipe.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
    while (write(reader.get(), "\n", 1) == 1) continue;
  }

  void read_until(const std::string& text) {
    await(text, [&] {
      char part[65536];
      for (ssize_t count = 0; (count = read(reader.get(), part, sizeof part)) > 0;) heard.append(part, count);
      return heard.find(text) != std::string::npos;
    });
  }

  // Machine `unread` has the pipe as its standard error.
  void start(int count, int unread, const std::string& options, const std::string& environment) {
    for (int machine = 0; machine < count; ++machine)
      machines.emplace_back(fmt::format("--meet-in {} --interface lo --job job --machines {} --machine {} {} {}",
                                        shared.path(), count, machine, options, machine == unread ? "2>" + pipe : ""),
                            program.command(), "FERRY_KEEPERS=one " + environment);
    for (int machine = 0; machine < count; ++machine) await_ranks(machines[machine], machine, machine);
  }

  const Scratch scratch, shared;
  const std::string pipe = scratch / "pipe";
  Fd reader;
  std::string heard;
  const Barriers program;
  std::deque<Launcher> machines;
};

TEST_F(UnreadStderr, GetsNoHealthyNodeExpelled) {
  start(3, 1, "", "FERRY_TIMEOUT=1s FERRY_EXPEL=8s");
  machines[2].signal_node(0, SIGSTOP);
  machines[0].await_output("node 2 does not answer");
  std::this_thread::sleep_for(1s);  // Node 1 has the same to say.
  machines[2].signal_node(0, SIGCONT);
  program.finish();
  for (int rank = 0; rank < 3; ++rank) machines[rank].await_output(fmt::format("rank {} is done", rank));
  read_until("node 1: node 2 does not answer");
  for (Launcher& machine : machines) machine.expect_end(0);
}

TEST_F(UnreadStderr, HoldsUpNoLauncherThatHasACrashToReport) {
  Launcher job("--nodes 3 --survive 2>" + pipe, program.command(), "FERRY_EXPEL=1h");
  await_ranks(job, 0, 2);
  job.signal_node(1, SIGKILL);
  program.finish();
  job.await_output("rank 0 is done");
  job.await_output("rank 2 is done");
  read_until("node 1");
  job.expect_end(0);
}

TEST_F(UnreadStderr, IsWaitedForByALauncherWhoseJobHasEnded) {
  Launcher job("2>" + pipe, "false");
  std::this_thread::sleep_for(4s);  // Longer than an agent would wait.
  read_until("exited with status 1");
  job.expect_end(1);
}

TEST_F(UnreadStderr, LetsASignalEndALauncherThatWaitsForIt) {
  Launcher job("2>" + pipe, "sh -c 'echo ran; false'");
  job.await_output("ran");
  job.terminate_until_it_ends();
  EXPECT_NE(job.wait(), 0);
}

TEST_F(UnreadStderr, LosesTheOldestLinesAndIsToldHowMany) {
  constexpr int kLines = 100'000;
  Child child(fmt::format("exec " LAST_WORDS_PROGRAM " {} when_read 2>{}", kLines, pipe));
  child.await_output("nothing has waited");
  read_until(fmt::format("line {}\n", kLines - 1));
  EXPECT_EQ(child.wait(), 0);
  EXPECT_THAT(heard, HasSubstr("lines were dropped here"));
  int next = 0;
  std::istringstream lines(heard);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("ferry: ")) {
      next += std::stoi(line.substr(line.find(' ')));
    } else if (!line.empty()) {
      ASSERT_EQ(line, fmt::format("line {}", next++));
    }
  }
  EXPECT_EQ(next, kLines);
}

TEST_F(UnreadStderr, KeepsNoProcessFromEnding) {
  for (const std::string ending : {"return", "quick_exit", "abort"})
    EXPECT_EQ(Child(fmt::format("ulimit -c 0; exec " LAST_WORDS_PROGRAM " 1 {} 2>{}", ending, pipe)).wait(),
              ending == "abort" ? 128 + SIGABRT : 0);
}

TEST(QueuedStderr, IsWrittenBeforeTheProcessEnds) {
  for (const std::string ending : {"return", "quick_exit", "abort"}) {
    Child child("ulimit -c 0; exec " LAST_WORDS_PROGRAM " 2000 " + ending);
    child.wait();
    EXPECT_THAT(child.output(), HasSubstr(ending == "abort" ? "broken invariant" : "line 1999\n")) << ending;
  }
}

}  // namespace
}  // namespace ferry::test
