#include "faults/cluster.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "faults/board.h"

namespace ferry::test {
namespace {

std::string contents(const std::string& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

// Whether every thread of a process is in one of these states of proc(5). A process that is gone has no threads.
bool is_in(pid_t process, std::string_view states) {
  std::error_code gone;
  for (std::filesystem::directory_iterator thread("/proc/" + std::to_string(process) + "/task", gone), end;
       !gone && thread != end; thread.increment(gone)) {
    const std::string stat = contents(thread->path() / "stat");
    if (!stat.empty() && states.find(stat[stat.rfind(')') + 2]) == states.npos) return false;
  }
  return true;
}

void await_stop(pid_t process) {
  await("a process to stop", [&] { return is_in(process, "TZX"); });
}

void await_death(pid_t process) {
  await("a process to die", [&] { return is_in(process, "ZX"); });
}

}  // namespace

void await(const std::string& what, const std::function<bool()>& condition) {
  const auto limit = std::chrono::steady_clock::now() + kPatience;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > limit) throw std::runtime_error("gave up waiting for " + what);
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
}

Cluster::Cluster(Shape shape, const std::vector<std::string>& program)
    : shape_(std::move(shape)), directory_(std::filesystem::temp_directory_path() / "ferry-faults-XXXXXX") {
  if (!mkdtemp(directory_.data())) throw std::runtime_error("cannot make " + directory_);
  board = Board::map(directory_);

  launcher_ = launch(0, program);
  for (int node = 1; shape_.apart && node < shape_.nodes; ++node) other_launchers_.push_back(launch(node, program));
  for (int node = 0; node < shape_.nodes; ++node) {
    await("the agents to join", [&] {
      if (has_ended()) throw std::runtime_error("the job ended early:\n" + output());
      return std::filesystem::exists(pid_file(node)) && port(node) != 0;
    });
    first_agents_.push_back(agent(node));
  }
}

pid_t Cluster::launch(int machine, const std::vector<std::string>& program) const {
  const std::string nodes = std::to_string(shape_.nodes);
  std::vector<std::string> words = {"env", kDirectoryVariable + ("=" + directory_), "FERRY_GIVE_UP=5min"};
  words.insert(words.end(), shape_.settings.begin(), shape_.settings.end());
  words.insert(words.end(), {BINARY_DIRECTORY "/ferry", "run", "--survive", "--pid-file", pid_file(machine), "--nodes",
                             shape_.apart ? "1" : nodes, "--ranks-per-node", std::to_string(shape_.ranks_per_node)});
  if (shape_.apart)
    words.insert(words.end(),
                 {"--meet-in", directory_, "--interface", "lo", "--job", std::filesystem::path(directory_).filename(),
                  "--machines", nodes, "--machine", std::to_string(machine)});
  if (shape_.restart_agents) words.push_back("--restart-agents");
  words.push_back("--");
  words.insert(words.end(), program.begin(), program.end());
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  const pid_t launcher = fork();
  if (launcher == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
    dup2(open((directory_ + "/output").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600), STDOUT_FILENO);
    dup2(STDOUT_FILENO, STDERR_FILENO);
    execvp(arguments[0], arguments.data());
    _exit(127);
  }
  return launcher;
}

Cluster::~Cluster() {
  for (pid_t launcher : other_launchers_) {
    kill(launcher, SIGKILL);
    waitpid(launcher, nullptr, 0);
  }
  if (!has_ended()) {
    kill(launcher_, SIGKILL);
    waitpid(launcher_, nullptr, 0);
  }
  for (const char* report : {"Sanitizer", "runtime error"}) EXPECT_EQ(output().find(report), std::string::npos);
  if (testing::Test::HasFailure() || std::uncaught_exceptions() > 0) std::cout << "The job's output:\n" << output();
  munmap(board, sizeof *board);
  // The janitors of the killed launchers are removing their own files, and remove_all fails if one vanishes under it.
  await("the job's folder to go", [&] {
    std::error_code error;
    std::filesystem::remove_all(directory_, error);
    return !error;
  });
}

std::string Cluster::pid_file(int node) const {
  return directory_ + "/pids" + (shape_.apart ? std::to_string(node) : "");
}
nlohmann::json Cluster::entry(int node) const {
  return nlohmann::json::parse(contents(pid_file(node))).at("nodes").at(shape_.apart ? 0 : node);
}
pid_t Cluster::agent(int node) const { return entry(node).at("agent"); }
int Cluster::port(int node) const { return entry(node).at("port"); }
pid_t Cluster::process_of(int rank) const {
  return entry(rank / shape_.ranks_per_node).at("ranks").at(rank % shape_.ranks_per_node);
}

// A process can be at work before the pid file has it. A fault would then be aimed at the one before, or under a new
// agent at none.
void Cluster::note_return(int rank) {
  if (killed_ranks_.erase(rank) == 0) return;
  await("the pid file", [&] {
    nlohmann::json listed = entry(rank / shape_.ranks_per_node).at("ranks");
    const nlohmann::json process = listed[rank % shape_.ranks_per_node];  // Null if there is none yet.
    return !process.is_null() && !is_in(process, "ZX");
  });
}

void Cluster::note_crash(int node) {
  killed_agents_.insert(agent(node));
  for (int i = 0; i < shape_.ranks_per_node; ++i) killed_ranks_.insert(node * shape_.ranks_per_node + i);
}

void Cluster::crash_node(int node) {
  const nlohmann::json victims = entry(node);
  note_crash(node);
  killpg(victims.at("group"), SIGKILL);
  await_death(victims.at("agent"));
  for (pid_t rank : victims.at("ranks")) await_death(rank);
}

void Cluster::crash_agent(int node) {
  const pid_t victim = agent(node);
  note_crash(node);
  kill(victim, SIGKILL);
  await_death(victim);
}

void Cluster::crash_rank(int rank) {
  const pid_t victim = process_of(rank);
  killed_ranks_.insert(rank);
  kill(victim, SIGKILL);
  await_death(victim);
}

void Cluster::pause_node(int node) {
  killpg(entry(node).at("group"), SIGSTOP);
  await_stop(agent(node));
  for (int i = 0; i < shape_.ranks_per_node; ++i) await_paused(node * shape_.ranks_per_node + i);
}

void Cluster::pause_agent(int node) {
  kill(agent(node), SIGSTOP);
  await_stop(agent(node));
}

void Cluster::pause_rank(int rank) {
  kill(process_of(rank), SIGSTOP);
  await_paused(rank);
}

void Cluster::pause_store() {
  kill(launcher_, SIGSTOP);
  await_stop(launcher_);
}

void Cluster::resume_store() { kill(launcher_, SIGCONT); }
void Cluster::resume(int node) { killpg(entry(node).at("group"), SIGCONT); }
void Cluster::await_paused(int rank) const { await_stop(process_of(rank)); }

void Cluster::await_restart(int node, pid_t old_agent) const {
  await("an agent to restart", [&] { return agent(node) != old_agent && port(node) != 0; });
}

void Cluster::expect_no_other_deaths() const {
  for (pid_t agent : first_agents_)
    EXPECT_TRUE(killed_agents_.contains(agent) || !is_in(agent, "ZX")) << "an agent died";
}

bool Cluster::has_ended() {
  if (int status; !exit_code_ && waitpid(launcher_, &status, WNOHANG) == launcher_)
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  return exit_code_.has_value();
}

int Cluster::await_exit() {
  await("the job to end", [&] { return has_ended(); });
  return *exit_code_;
}

std::string Cluster::name() const {
  return shape_.apart ? std::filesystem::path(directory_).filename().string() : "local-" + std::to_string(launcher_);
}

std::string Cluster::status(const std::string& options) const {
  const std::string job = name();
  FILE* const pipe = popen((BINARY_DIRECTORY "/ferry status " + job + " " + options).c_str(), "r");
  std::string text;
  for (int letter; (letter = fgetc(pipe)) != EOF;) text += char(letter);
  pclose(pipe);
  return text;
}

std::string Cluster::output() const { return contents(directory_ + "/output"); }

}  // namespace ferry::test
