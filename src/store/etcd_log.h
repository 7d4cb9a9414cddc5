// The log of a job on several machines. Each machine's launcher is one client, and serves its own agents.
#pragma once

#include <memory>

#include "store/etcd_client.h"
#include "store/event_log.h"

namespace ferry {

// One run of a job. Runs that share a name share no key under `prefix`.
struct EtcdRun {
  std::string prefix;
  // Holds every key of the run, and every launcher renews it. So any one of them can remove the run, a late append
  // cannot bring a key back, and a run whose machines have all died disappears by itself.
  std::int64_t lease = 0;
  std::int64_t revision = 0;  // No event is as old as this.

  static constexpr std::chrono::seconds kLeaseLife = 1h;
  std::string log() const { return prefix + "log/"; }
  std::string head() const { return log() + "head"; }  // Exists from the start, and is touched by every append.
};

struct EtcdLogOptions {
  EtcdAccess access;
  EtcdRun run;
  std::size_t preferred_member = 0;
  Duration confirm_spacing = 0s;  // Calls of confirm() that fall within this time share one read.
  // The run's keys have been removed. All events came first, unless etcd had also compacted them away.
  std::function<void()> on_removed = [] {};
};

std::unique_ptr<EventLog> make_etcd_log(EtcdLogOptions options, EventLog::Listener listener);

}  // namespace ferry
