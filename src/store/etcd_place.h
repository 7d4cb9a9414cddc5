// A meeting place in etcd. A run is named after the lease that holds its keys.
//
//   /ferry/JOB/run                            the latest call
//   /ferry/JOB/RUN/decision                   apart, because a try at writing the call may land after it
//   /ferry/JOB/RUN/machines/MACHINE-TICKET    an answer
//   /ferry/JOB/RUN/contacts/MACHINE           for observers
//   /ferry/JOB/badges/BADGE                   of a launcher, in a job that may grow
#pragma once

#include <map>

#include "store/etcd_log.h"
#include "store/meeting.h"

namespace ferry {

struct Admission {
  EtcdRun run;
  std::string local_address;  // From which this machine reached etcd.
};

std::unique_ptr<MeetingPlace> make_etcd_place(const EtcdAccess& access, const MeetingTerms& terms);

// These five throw std::runtime_error with a message for the user.
void require_protection(const EtcdAccess& access, const MeetingTerms& terms);  // Against writes without credentials.
Admission meet(const EtcdAccess& access, const MeetingTerms& terms);
Admission find_running_job(const EtcdAccess& access, const MeetingTerms& terms);
// An etcd that is the job's own holds one run, which any of its machines begins or finds. None waits for another.
Admission open_only_run(const EtcdAccess& access, const MeetingTerms& terms);
void publish_contact(const EtcdAccess& access, const MeetingTerms& terms, const EtcdRun& run);  // From its notes.

// The way to etcd is the best guess at the way to the other machines, unless etcd is on this one.
std::uint32_t address_for_agents(const std::string& towards_etcd);

std::string contact_key(const EtcdRun& run, std::uint32_t machine);

// The published texts, by the names of their jobs; only of `job`, unless it is empty. Throws EtcdError.
std::map<std::string, std::vector<std::string>> published_contacts(const EtcdAccess& access, const std::string& job);

// Removes all keys of the run. False if etcd did not answer in time.
bool remove_run(const EtcdAccess& access, const EtcdRun& run, Duration limit);

}  // namespace ferry
