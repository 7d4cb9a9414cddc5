// With no launcher to end it, an agent must notice by itself that its job will never be over.
//
// Until then it serves, even if its own ranks have gone: the other nodes may need its memory, and its store. So it
// leaves early only on evidence that a process has ended, and waits out any silence.
// Node 0 leaves once no node has both ranks and an agent. The store goes with it, which tells the others.
//
// A machine that has lost power gives no such evidence, and ranks may end during a mere cut. But mpirun ends the
// whole job after a loss of power. So once it too has gone, ten times FERRY_EXPEL of silence will do, from a node that
// has not answered since. srun leaves a machine with its last task there, which says nothing of the job.
// Otherwise an agent without ranks waits for the longer of FERRY_GIVE_UP and FERRY_EXPEL, and then only if it has
// mirrored memory of which node 0 has no copy.
#pragma once

#include <map>
#include <optional>

#include "agent/mpirun.h"
#include "agent/tethers.h"
#include "core/outbox.h"
#include "core/view/view.h"
#include "net/probe.h"

namespace ferry {

class OrphanDetector {
 public:
  OrphanDetector(NodeId self, Endpoint store, const JobRules& rules, const View& view, Outbox& outbox, Tethers& tethers,
                 Duration longest_wait)
      : self_(self),
        store_(store),
        rules_(rules),
        longest_wait_(longest_wait),
        view_(view),
        outbox_(outbox),
        tethers_(tethers) {}

  void on_store_answered() { store_silence_ = {}; }
  // To be asked again by next_poll.
  bool has_job_ended(Instant now, bool ranks_have_gone);
  Instant next_poll() const { return probe_at_; }

 private:
  static constexpr Duration kProbeTime = 500ms;
  static constexpr NodeId kHost = Tethers::kHost;

  struct Silence {
    int probes = 0;  // They are counted, and not time, so that an agent that has been stopped blames nobody.
    bool has_outlived_mpirun = false;  // Then its end here was not that of the job.
  };

  bool has_host_ended(Instant now);
  std::map<NodeId, Endpoint> reasons_to_stay() const;
  bool is_dispensable() const;
  bool have_all_ended(const std::map<NodeId, Endpoint>& agents);

  const NodeId self_;
  const Endpoint store_;
  const JobRules rules_;
  const Duration longest_wait_;
  const View& view_;
  Outbox& outbox_;
  Tethers& tethers_;
  const Mpirun mpirun_;
  std::map<NodeId, Probe> probes_;
  std::map<NodeId, Silence> silences_;
  bool had_mpirun_gone_ = false;  // Before the last probes were sent.
  std::optional<Probe> call_;     // To a silent store, for want of a tether.
  Instant call_at_, probe_at_ = kNever, looked_at_ = Clock::now();
  Duration store_silence_{};  // Time for which this process was itself stopped does not count.
  bool told_of_desertion_ = false, told_of_silence_ = false;
};

}  // namespace ferry
