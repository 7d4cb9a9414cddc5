// A program running under `ferry run --survive`, and the harm that a test can do to its processes.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

namespace ferry::test {

// No promise is measured by this: it only turns a hang into a failure.
inline constexpr std::chrono::seconds kPatience{90};
// Polls until the condition holds, and throws if it never does.
void await(const std::string& what, const std::function<bool()>& condition);

struct Shape {
  int nodes, ranks_per_node;
  std::vector<std::string> settings;  // Such as "FERRY_LEASE=1s".
  bool restart_agents = false;
  bool apart = false;  // Each node is a machine, with a launcher of its own. That of node 0 speaks for the job.
};

class Cluster {
 public:
  Cluster(Shape shape, const std::vector<std::string>& program);
  ~Cluster();  // Ends what still runs, and shows the job's output if the test has failed.

  int ranks() const { return shape_.nodes * shape_.ranks_per_node; }
  pid_t agent(int node) const;
  pid_t process_of(int rank) const;
  int port(int node) const;
  bool was_killed(int rank) const { return killed_ranks_.contains(rank); }

  // Each returns once the signal has taken effect.
  void crash_node(int node);
  void crash_agent(int node);  // Its ranks run on, but count as killed.
  void crash_rank(int rank);
  void pause_node(int node);
  void pause_agent(int node);
  void pause_rank(int rank);
  void pause_store();
  void resume_store();
  void resume(int node);      // Every process of the node.
  void note_crash(int node);  // For a node that the job has given up, though nobody killed it.
  void await_paused(int rank) const;
  void await_restart(int node, pid_t old_agent) const;

  bool has_ended();
  int await_exit();          // The launcher's exit code.
  std::string name() const;  // As the commands of `ferry` know the job.
  std::string output() const;
  std::string status(const std::string& options) const;  // What `ferry status` prints.

 protected:
  const std::string& directory() const { return directory_; }
  void note_return(int rank);
  // --survive would hide an agent that dies of a bug.
  void expect_no_other_deaths() const;

 private:
  pid_t launch(int machine, const std::vector<std::string>& program) const;
  std::string pid_file(int node) const;
  nlohmann::json entry(int node) const;

  const Shape shape_;
  std::string directory_;
  pid_t launcher_ = -1;
  std::vector<pid_t> other_launchers_;
  std::optional<int> exit_code_;
  std::set<int> killed_ranks_;
  std::set<pid_t> killed_agents_;
  std::vector<pid_t> first_agents_;
};

}  // namespace ferry::test
