#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <signal.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "store/child.h"

namespace ferry::test {

using testing::HasSubstr;
using testing::Not;

// `ferry run`, with a pid file, and a mark in its environment by which every descendant can be found.
class Launcher : private Scratch, public Child {
 public:
  Launcher(const std::string& options, const std::string& program, const std::string& environment = "")
      : Child(fmt::format("TEST_JOB={} {} exec " FERRY_PROGRAM " run --pid-file {} {} -- {}", path(), environment,
                          *this / "pids", options, program)) {}

  // The record of this machine's nth node, once its agent has joined.
  nlohmann::json node(int n) const {
    nlohmann::json record;
    await("the pid file", [&] {
      const std::string text = read_file(*this / "pids");
      return !text.empty() && (record = nlohmann::json::parse(text)["nodes"].at(n))["port"] != 0;
    });
    return record;
  }
  void signal_node(int n, int number) const { kill(-node(n)["group"].get<pid_t>(), number); }
  void signal_agent(int n, int number) const { kill(node(n)["agent"], number); }
  void signal_rank(int n, int local_rank, int number) const { kill(node(n)["ranks"].at(local_rank), number); }

  // A SIGTERM that follows another closely counts as the same.
  void terminate_until_it_ends() {
    await("the launcher to end", [&] { return !is_running() || (signal(SIGTERM), false); });
  }

  std::size_t processes() const {
    std::size_t count = 0;
    for (const auto& process : std::filesystem::directory_iterator("/proc"))
      count += read_file(process.path() / "environ").find("TEST_JOB=" + path()) != std::string::npos;
    return count;
  }
  bool has_left_nothing() const { return processes() == 0 && std::filesystem::is_empty(path()); }

  void expect_end(int status, const std::string& message = "") {
    EXPECT_EQ(wait(), status);
    EXPECT_THAT(output(), HasSubstr(message));
    EXPECT_TRUE(has_left_nothing());
  }
};

// A program that uses ferry and runs until the test lets it finish.
class Barriers {
 public:
  std::string command(const std::string& arguments = "") const {
    return fmt::format(BARRIERS_PROGRAM " {} {}", scratch_ / "finish", arguments);
  }
  void finish() const { scratch_.write("finish", ""); }

 private:
  Scratch scratch_;
};

inline void await_ranks(const Launcher& launcher, int first, int last) {
  for (int rank = first; rank <= last; ++rank) launcher.await_output(fmt::format("rank {} of", rank));
}

}  // namespace ferry::test
