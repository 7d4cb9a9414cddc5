// For how long each member of an etcd has been the same process. A disk is only ever restored under a member that is
// stopped, and a write is on most members. So an etcd of which most have kept running has not gone back.
#pragma once

#include <vector>

#include "store/etcd_client.h"

namespace ferry {

class EtcdLives {
 public:
  // It must not end while the client is still in use.
  EtcdLives(EtcdClient& etcd, std::size_t urls) : etcd_(etcd), lives_(urls) {}

  // Called again and again. It never waits, and asks only seldom once a member has shown itself after `fresh_since`.
  void tend(Instant fresh_since);
  // Whether most members are known to have run all that time, and the one that is in use is among them.
  bool have_most_run(Instant from, Instant until) const;

 private:
  struct Life {
    std::string id, start;         // Of the member, and of its process.
    std::set<std::string> voters;  // As far as it knows.
    Instant from = kNever, until;  // It has run at least so long.
    Instant asked_at;
    bool is_being_asked = false, has_answered = false;
  };

  void ask(std::size_t url);

  EtcdClient& etcd_;
  std::vector<Life> lives_;  // By URL.
};

}  // namespace ferry
