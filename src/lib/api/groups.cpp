#include "lib/api/groups.h"

#include "lib/api/collective.h"

namespace ferry {
namespace {

// Nobody else may be taking part, so the call does not wait. The agent answers for it where a group waits in vain.
StrayCalls& strays_of(Client& client) {
  return client.attachment.memory().local_rank(client.attachment.local_rank()).stray_calls;
}

void note_stray(Client& client, const int* ranks, int count) {
  std::uint64_t others = 0;
  for (int i = 0; ranks != nullptr && i < count; ++i)
    if (ranks[i] >= 0 && ranks[i] < ferry_size() && ranks[i] != ferry_rank()) others |= StrayCalls::bit_of(ranks[i]);
  strays_of(client).add_naming(others);
}

Status name_group(Client& client, const int* ranks, int count) {
  if (const Status status = require(ranks && count > 0, "the group is empty")) return status;
  const std::span members(ranks, count);
  const bool valid = std::ranges::min(members) >= 0 && std::ranges::max(members) < ferry_size() &&
                     std::ranges::count(members, ferry_rank()) > 0 && client.group.assign(members);
  if (const Status status = require(valid, "a group is distinct ranks of the job, the caller among them"))
    return status;
  return require(client.group.runs.size() * sizeof(RankRun) <= kMaxPayload / 2, "the group has too many gaps");
}

bool names_every_rank(const int* ranks, int count) {
  const std::span members(ranks, ranks != nullptr ? std::max(count, 0) : 0);
  for (int rank = 0; rank < ferry_size(); ++rank)
    if (std::ranges::find(members, rank) == members.end()) return false;
  return true;
}

}  // namespace

Status enter_group(Client& client, const int* ranks, int count) {
  const Status refusal = name_group(client, ranks, count);
  if (refusal == FERRY_OK) return FERRY_OK;
  if (names_every_rank(ranks, count)) return refuse_in_whole_job(client, refusal);
  note_stray(client, ranks, count);
  return refusal;
}

void note_stray(Client& client, ferry_segment handle) {
  const auto freed = std::ranges::find(client.freed, SegmentId{handle.id}, &Client::Freed::id);
  freed != client.freed.end() ? strays_of(client).add_for(freed->team) : strays_of(client).add_naming(0);
}

Status refuse_in_whole_job(Client& client, Status refusal) {
  return collective(client, client.world, signature_of("no segment"), [&](Rounds& rounds) {
    rounds.refuse(refusal);
    return rounds.run();
  });
}

}  // namespace ferry
