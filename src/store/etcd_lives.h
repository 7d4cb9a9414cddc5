// For how long each member of an etcd has been the same process. A disk is only ever restored under a member that is
// stopped, and a write is on most members. So if most have kept running, one of them has the last write. The rest may
// have outvoted it, so each must show what it has.
#pragma once

#include <vector>

#include "store/etcd_client.h"

namespace ferry {

class EtcdLives {
 public:
  // It must not end while the client is still in use. Each write gives the key `head` a new value.
  EtcdLives(EtcdClient& etcd, std::size_t urls, std::string head) : etcd_(etcd), head_(std::move(head)), lives_(urls) {}

  // Called again and again. It never waits, and asks only seldom once a member has shown itself after `fresh_since`.
  void tend(Instant fresh_since);
  // Whether most members are known to have run all that time, and the one that is in use is among them. Only those
  // count that have since served a read of the head, and gave one of `known_heads`.
  bool have_most_run(Instant from, Instant until, const std::set<std::string>& known_heads) const;
  // Whether each member has been asked after that, and has answered or failed to.
  bool have_all_been_tried(Instant since) const;

 private:
  struct Life {
    std::string id, start;  // Of the member, and of its process.
    std::string cluster, head;
    std::set<std::string> voters;         // As far as it knows.
    Instant from = kNever, until;         // It has run at least so long.
    Instant asked_at, read_at, tried_at;  // The last is when the latest asking that is over began.
    Duration retry_after{};               // It grows while it gives no answers.
    bool is_being_asked = false, has_answered = false;
  };

  void ask_for_head(std::size_t url);
  void ask_for_process(std::size_t url);
  void ask_for_cluster(std::size_t url);
  static void end_asking(Life& life, bool has_answered);
  bool has_rival(const Life& life) const;

  EtcdClient& etcd_;
  const std::string head_;
  std::vector<Life> lives_;  // By URL.
};

}  // namespace ferry
