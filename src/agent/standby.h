// Without a launcher, node 0's agent keeps the event log. The standby is a second process on that machine, which lets
// the log outlive the agent.
//
// The two share the log's listening socket, and a file in memory to which the agent writes each event before it shows
// it to anybody. The standby sleeps until the agent has ended, and then serves that file at the same address, where the
// other agents call again by themselves. So there is one log throughout, and never two servers.
#pragma once

#include <sys/types.h>

#include <memory>
#include <vector>

#include "agent/config.h"
#include "base/sys/fd.h"
#include "store/embedded.h"

namespace ferry {

class Standby {
 public:
  // Forks, and so returns in both processes. There must be no other thread yet. Throws std::system_error.
  explicit Standby(const AgentConfig& config);
  [[nodiscard]] bool is_this_process() const { return pid_ == 0; }

  // In the agent. The server must end before this object does, since that wakes the standby.
  std::unique_ptr<LogServer> serve(const Secret& secret);
  // The other node then sees its tether close only once neither process can serve the log.
  void share_tether(NodeId node, const Fd& tether) const;
  void dismiss() const;  // The job has ended. After the server has.

  // In the standby: the rest of its life.
  void stand_by(const AgentConfig& config, const Secret& secret);

 private:
  void record(std::span<const Event> events);
  [[nodiscard]] std::vector<Event> recorded() const;

  Fd listener_, file_;
  Fd line_;  // To the other process.
  pid_t pid_ = 0;
  bool is_whole_ = true;  // The file has every event. Only the log's thread uses this.
};

}  // namespace ferry
