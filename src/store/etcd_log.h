// The log of a job on several machines. Each machine's launcher is one client, and serves its own agents.
#pragma once

#include <map>
#include <memory>

#include "store/etcd_client.h"
#include "store/event_log.h"
#include "store/trust.h"

namespace ferry {

// One run of a job. Runs that share a name share no key under `prefix`.
struct EtcdRun {
  std::string prefix;
  // Holds every key of the run. So any launcher can remove the run, and a late append
  // cannot bring a key back. It outlasts any pause: to etcd, a job that is suspended looks like one that has died.
  std::int64_t lease = 0;
  std::int64_t revision = 0;                 // No event is as old as this.
  std::map<std::string, std::string> notes;  // Keys beside the log, to be put back if etcd loses them.
  std::string signing_key;                   // For its batches. It is never in etcd.
  // If so, this launcher's notes replace those of its machine's earlier launchers.
  std::function<bool()> speaks_for_machine = [] { return true; };

  static constexpr std::chrono::seconds kLeaseLife = std::chrono::years(10);
  std::string log() const { return prefix + "log/"; }
  std::string head() const { return log() + "head"; }  // Exists from the start, and names the last batch.
};

struct EtcdLogOptions {
  EtcdAccess access;
  EtcdRun run;
  std::size_t preferred_member = 0;
  Duration confirm_spacing = 0s;  // Calls of confirm() that fall within this time share one read.
  // The run has ended, or has forked. After its end all events came first, unless etcd had also compacted them away.
  // Keys that are merely deleted or overwritten are put back.
  std::function<void()> on_removed = [] {};
  bool may_go_back = true;      // False for an etcd whose members are never started again.
  bool comes_late = false;      // The run began without this client, which has been away until now.
  Duration quickest_restore{};  // It cannot go back in less.
  Trust trust;
  // A read that has waited so long goes to any member that answers sooner. Only for an etcd that cannot go back, since
  // a change of member costs a canvass otherwise.
  std::optional<Duration> patience;
};

std::unique_ptr<EventLog> make_etcd_log(EtcdLogOptions options, EventLog::Listener listener);

}  // namespace ferry
