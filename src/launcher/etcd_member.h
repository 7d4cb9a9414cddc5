// A member of an etcd that exists for one job.
//
// Invariant: a member is started once, by the launcher whose ticket is in the job's decision, with an empty data
// folder. Nothing starts it again, not even --rejoin. So no member ever votes after it has forgotten an earlier vote or
// entry, and its data need not outlive it.
#pragma once

#include <sys/types.h>

#include <vector>

#include "launcher/keeper.h"
#include "store/etcd_client.h"

namespace ferry {

std::string find_etcd();  // The program. Empty if there is none.
std::string etcd_url(const Keeper& member, std::uint32_t port);

class EtcdMember {
 public:
  // It talks only to those who have the key that `access` names. Its data and log go into `folder`.
  EtcdMember(const Keeper& self, const std::vector<Keeper>& members, const EtcdAccess& access,
             const std::string& folder);
  ~EtcdMember() { end(); }

  std::vector<Keeper> those_who_answer(const std::vector<Keeper>& members) const;  // And are in touch with a majority.
  // Takes it out of the cluster, which then needs one vote less, and ends it. Returns false if that must be tried
  // again.
  bool retire(const Keeper& heir);

  // Both tell the user if the member has ended. The first is for as long as nobody else reaps our children.
  void check();
  void on_child_exit(pid_t pid);
  pid_t pid() const { return pid_; }

 private:
  void end();

  const std::string log_path_;
  EtcdAccess access_;  // To this member alone.
  pid_t pid_;          // 0 once it has been reaped.
};

}  // namespace ferry
