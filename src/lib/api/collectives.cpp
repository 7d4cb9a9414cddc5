// The C interface: barriers, reductions, broadcasts and allgathers, of the whole job and of groups.
#include "lib/api/collective.h"
#include "lib/api/for_python.h"
#include "lib/api/groups.h"
#include "lib/api/typed_collectives.h"
#include "lib/collectives/vectors.h"

namespace ferry {
namespace {

struct Group {
  const int* ranks;
  int count;
};

// Runs body(Client&, const Team&) for a group, or for the whole job if there is none.
template <class Body>
Status among(const char* call, const Group* group, Body body) {
  return in_job(call, [&](Client& client) {
    if (group == nullptr) return body(client, client.world);
    if (const Status refusal = enter_group(client, group->ranks, group->count)) return refusal;
    return body(client, std::as_const(client.group));
  });
}

// As collective. A rank that has a `refusal` takes part without its body.
// Programs rely on these calls to hear of failed ranks, so they also tell of those that a binding has passed over.
template <class Body>
Status unless_refused(Status refusal, Client& client, const Team& team, std::uint64_t signature, Body body,
                      bool tells_all = true) {
  FailureNews& news = client.history.news;
  const Status status = collective(client, team, signature, [&](Rounds& rounds) {
    if (tells_all && news.is_due_in(team)) rounds.warn(FERRY_ERR_RANKS_FAILED);
    rounds.refuse(refusal);
    return refusal != FERRY_OK ? rounds.run() : body(rounds);
  });
  if (tells_all && status == FERRY_ERR_RANKS_FAILED) news.note_told(team);
  return status;
}

Vectors vectors_of(Client& client, Rounds& rounds) { return {client.attachment, client.rma, client.scratch, rounds}; }

Status barrier(const char* call, const Group* group) {
  return among(call, group, [](Client& client, const Team& team) {
    if (client.entrance.is_before_entry()) return FERRY_OK;  // The others have passed it.
    return unless_refused(FERRY_OK, client, team, signature_of("barrier"), [](Rounds& rounds) { return rounds.run(); });
  });
}

Status allreduce(const char* call, const Group* group, std::uint64_t kind, void* values, size_t count,
                 const ferry_type& type, const ferry_reduction& reduction, bool tells_all = true) {
  return among(call, group, [&](Client& client, const Team& team) {
    const bool known = is_known(type, FERRY_COMPLEX_DOUBLE) && is_known(reduction, FERRY_MAX) &&
                       (type < FERRY_COMPLEX_FLOAT || reduction == FERRY_SUM);
    Status refusal = require(known, "no such reduction of such a type");
    if (known) refusal = require(values || count == 0, "the values are null");
    if (known && count > kMaxSegmentBytes) refusal = explain(FERRY_ERR_BOUNDS, "the count overflows");
    const std::uint64_t signature = known ? signature_of("allreduce", count, type, reduction, kind) : 0;
    const auto reduce = [&](Rounds& rounds) {
      const MutableBytes bytes(static_cast<std::byte*>(values), count * size_of(type));
      return vectors_of(client, rounds).allreduce(bytes, type, reduction);
    };
    return unless_refused(refusal, client, team, signature, reduce, tells_all);
  });
}

Status broadcast(const char* call, const Group* group, std::uint64_t kind, void* data, size_t bytes, int root) {
  return among(call, group, [&](Client& client, const Team& team) {
    Status refusal = require(data || bytes == 0, "the data is null");
    if (!team.has(Rank(root))) refusal = explain(FERRY_ERR_ARGUMENT, "the root is not one of the ranks that take part");
    if (bytes > kMaxSegmentBytes) refusal = explain(FERRY_ERR_BOUNDS, "the size overflows");
    return unless_refused(refusal, client, team, signature_of("broadcast", bytes, kind, root), [&](Rounds& rounds) {
      return vectors_of(client, rounds).broadcast(Rank(root), {static_cast<std::byte*>(data), bytes});
    });
  });
}

Status allgather(const char* call, const Group* group, std::uint64_t kind, const void* mine, void* all, size_t bytes) {
  return among(call, group, [&](Client& client, const Team& team) {
    const auto members = group ? std::span(group->ranks, group->count) : std::span<const int>();
    const std::size_t blocks = group ? members.size() : client.attachment.ranks();
    Status refusal = require((mine && all) || bytes == 0, "a buffer is null, or lacks one block for each rank");
    if (bytes > kMaxSegmentBytes / blocks) refusal = explain(FERRY_ERR_BOUNDS, "the size overflows");
    return unless_refused(refusal, client, team, signature_of("allgather", bytes, kind), [&](Rounds& rounds) {
      return vectors_of(client, rounds)
          .allgather(members, {static_cast<const std::byte*>(mine), bytes},
                     {static_cast<std::byte*>(all), blocks * bytes});
    });
  });
}

}  // namespace
}  // namespace ferry

using namespace ferry;

ferry_status ferry_barrier() { return barrier(__func__, nullptr); }

ferry_status ferry_barrier_group(const int* ranks, int members) {
  const Group group{ranks, members};
  return barrier(__func__, &group);
}

ferry_status ferry_allreduce(void* values, size_t count, ferry_type type, ferry_reduction reduction) {
  return allreduce(__func__, nullptr, 0, values, count, type, reduction);
}

ferry_status ferry_allreduce_in_passing(void* values, size_t count, ferry_type type, ferry_reduction reduction) {
  return allreduce("ferry_allreduce", nullptr, 0, values, count, type, reduction, false);
}

ferry_status ferry_allreduce_group(const int* ranks, int members, void* values, size_t count, ferry_type type,
                                   ferry_reduction reduction) {
  const Group group{ranks, members};
  return allreduce(__func__, &group, 0, values, count, type, reduction);
}

ferry_status ferry_allreduce_typed(const int* ranks, int members, uint64_t kind, void* values, size_t count,
                                   ferry_type type, ferry_reduction reduction) {
  const Group group{ranks, members};
  return allreduce("ferry_allreduce", members < 0 ? nullptr : &group, kind, values, count, type, reduction);
}

ferry_status ferry_broadcast(void* data, size_t bytes, int root) {
  return broadcast(__func__, nullptr, 0, data, bytes, root);
}

ferry_status ferry_broadcast_group(const int* ranks, int members, void* data, size_t bytes, int root) {
  const Group group{ranks, members};
  return broadcast(__func__, &group, 0, data, bytes, root);
}

ferry_status ferry_broadcast_typed(const int* ranks, int members, uint64_t kind, void* data, size_t bytes, int root) {
  const Group group{ranks, members};
  return broadcast("ferry_broadcast", members < 0 ? nullptr : &group, kind, data, bytes, root);
}

ferry_status ferry_allgather(const void* mine, void* all, size_t bytes) {
  return allgather(__func__, nullptr, 0, mine, all, bytes);
}

ferry_status ferry_allgather_group(const int* ranks, int members, const void* mine, void* all, size_t bytes) {
  const Group group{ranks, members};
  return allgather(__func__, &group, 0, mine, all, bytes);
}

ferry_status ferry_allgather_typed(const int* ranks, int members, uint64_t kind, const void* mine, void* all,
                                   size_t bytes) {
  const Group group{ranks, members};
  return allgather("ferry_allgather", members < 0 ? nullptr : &group, kind, mine, all, bytes);
}
