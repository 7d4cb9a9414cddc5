// How the launchers of a job find each other, and agree on a fresh run.
//
// Machine 0 opens a run and announces it at /ferry/JOB/run. The others answer under that run's own prefix, each with a
// random ticket, and machine 0 then announces its decision with the tickets that it saw. Machine 0 reads only a prefix
// that it has just made, and the others obey only a decision that shows their ticket, so nothing that an earlier job of
// the same name left behind is ever believed.
#pragma once

#include <map>

#include "net/secret.h"
#include "store/etcd_log.h"

namespace ferry {

struct Meeting {
  EtcdAccess access;
  std::string job;
  std::uint32_t machine = 0, machines = 1;
  std::string shape;  // Everything else that the machines must agree on, in words for the user.
  Secret secret;      // Only a signature goes into etcd.
  Duration limit;
  std::function<bool()> is_interrupted = [] { return false; };
};

struct Admission {
  EtcdRun run;
  std::string local_address;  // From which this machine reached etcd.
};

// Both throw std::runtime_error with a message for the user.
Admission meet(const Meeting& meeting);
Admission find_running_job(const Meeting& meeting);

// Leaves a text for observers, which goes with the run. Throws as `meet` does.
void publish_contact(const Meeting& meeting, const EtcdRun& run, const std::string& text);
// Those texts, by the names of their jobs; only of `job`, unless it is empty. Throws EtcdError.
std::map<std::string, std::vector<std::string>> published_contacts(const EtcdAccess& access, const std::string& job);

// Removes all keys of the run. False if etcd did not answer in time; they then expire by themselves.
bool remove_run(const EtcdAccess& access, const EtcdRun& run, Duration limit);

}  // namespace ferry
