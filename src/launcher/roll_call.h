// Who is in a job's own etcd just now, and who of them answers. The view is not enough: it has a crashed machine until
// that is expelled, and knows nothing of a member that hangs.
#pragma once

#include <optional>
#include <vector>

#include "launcher/keeper.h"
#include "launcher/roster.h"
#include "store/etcd_client.h"

namespace ferry {

// What the log says of a machine that can run a member.
struct Candidate {
  Keeper keeper;
  Seat seat;
  bool is_leaving, is_live;
  Endpoint launcher;

  bool stays_as(Seat wanted) const { return seat == wanted && is_live && !is_leaving; }
};

EtcdAccess through(EtcdAccess access, const Keeper& keeper);  // To that machine's member alone.

struct RollCall {
  using Member = EtcdClient::Member;

  // Takes seconds if a member is silent. Throws EtcdError if no member is in touch with a majority.
  RollCall(const EtcdAccess& access, const std::vector<Candidate>& candidates);

  const Member* find(const Keeper& keeper) const;
  // Removes the members that are gone, and those silent ones whose votes one more crash would make necessary. It leaves
  // three, not counting those that are leaving. Throws EtcdError.
  void remove_dead_weight();

  EtcdAccess access;  // To one member that has answered.
  std::vector<Member> all;
  std::optional<Member> learner;
  // The voters. One that is silent may only be slow, while one that is gone has nothing to show that it lives.
  std::vector<Member> sound, leaving, silent, gone;
};

}  // namespace ferry
