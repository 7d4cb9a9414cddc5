// The C interface: gathers and scatters, whose elements lie on any ranks.
#include "lib/api/accumulates.h"
#include "lib/api/watched.h"
#include "lib/partial_sums/redirect.h"
#include "lib/rma/by_target.h"

namespace ferry {
namespace {

using Share = ByTarget::Share;

Status check_addresses(const Client& client, const ferry_addresses& addresses, const void* local, std::size_t bytes) {
  if (addresses.count == 0) return FERRY_OK;
  if (const Status status = require(addresses.ranks != nullptr && addresses.offsets != nullptr,
                                    "the ranks or the offsets are null, or not one for each element"))
    return status;
  if (const Status status = require(local != nullptr || bytes == 0, "the local buffer is null")) return status;
  if (addresses.count > PTRDIFF_MAX / std::max(bytes, sizeof(ferry_piece)))
    return explain(FERRY_ERR_BOUNDS, "its count or its size overflows");
  for (const int rank : std::span(addresses.ranks, addresses.count))
    if (const Status status = client.check_rank(rank)) return status;
  return FERRY_OK;
}

Status check_share(const Client& client, const Share& share, std::size_t alignment) {
  const ShardId shard = share.target.shard;
  if (const Status status = check(share.target, share.patch, 1, alignment))
    return elaborate(status, ("that is on rank " + std::to_string(raw(owner_of(shard)))).c_str());
  if (!client.attachment.is_lost(*share.target.segment, owner_of(shard))) return FERRY_OK;
  return explain_if_possible(FERRY_ERR_LOST, [&] { return client.attachment.describe(shard); });
}

// Calls transfer(ByTarget&) if there are bytes to move, and no address is wrong or known to be lost.
template <class Transfer>
Status by_target(Client& client, CallKind kind, const ferry_addresses& addresses, const void* local, std::size_t bytes,
                 std::size_t alignment, Transfer transfer) {
  Segment* segment = nullptr;
  if (const Status status = client.find(addresses.segment, segment)) return status;
  if (const Status status = check_addresses(client, addresses, local, bytes)) return status;
  ByTarget sorted(addresses, bytes, *segment, client.attachment.ranks());
  for (const Share& share : sorted.shares())
    if (const Status status = check_share(client, share, alignment)) return status;
  const Metered metered(kind, nullptr, addresses.count * bytes);
  Profile::about(segment->id, addresses.count * bytes);
  return addresses.count * bytes == 0 ? FERRY_OK : transfer(sorted);
}

// Any rank's part tells whether the segment's state allows a call.
ferry_address own_part(const Client& client, const ferry_addresses& addresses) {
  return {addresses.segment, int(raw(client.attachment.rank())), 0};
}

// ---- Gathers ----

Status start_get(Client& client, const Share& share, RequestId& request) try {
  const Target& target = share.target;
  if (client.accesses.may_cover_with_stores(target, share.patch)) return client.accesses.get(target, share.patch);
  if (share.patch.try_whole([&](const auto& whole) { return client.rma.reader.try_get(target, whole); }))
    return FERRY_OK;
  return client.rma.reader.get(target, share.patch, &request);
} catch (const std::bad_alloc&) {
  return FERRY_ERR_NO_MEMORY;  // Earlier shares are in flight, and must be abandoned.
}

Status get_all(Client& client, std::span<const Share> shares) {
  std::vector<RequestId> requests(shares.size());
  Status status = FERRY_OK;
  for (std::size_t i = 0; i < shares.size() && status == FERRY_OK; ++i)
    status = start_get(client, shares[i], requests[i]);
  std::ranges::sort(requests);
  const Timeout timeout = Timeout::usual(client.attachment);
  if (status == FERRY_OK) status = client.rma.requests.await_together(requests, timeout);
  if (status == FERRY_ERR_TIMEOUT) status = refuse_if_timed_out(status, client.attachment, Deadline::last_awaited());
  for (const RequestId request : requests) {
    if (request == RequestId::none) continue;
    if (status == FERRY_OK) status = client.rma.requests.wait(request, timeout);
    if (status != FERRY_OK) client.rma.requests.abandon(request);
  }
  return status;
}

// ---- Scatters ----

// A write to such bytes can be refused for reasons that show only when it is made, and then others would have gone.
bool meets_own_access(Client& client, const Share& share) {
  bool meets = false;
  if (client.accesses.may_cover(share.target, share.patch))
    share.patch.cut([&](const Piece& piece) {
      piece.for_each_row([&](auto... row) { meets = meets || client.accesses.may_cover(share.target, Patch(row...)); });
      return !meets;
    });
  return meets;
}

// One write for all targets. Whatever needs the heap comes before its first piece, after which nothing refuses it.
Status write_all(Client& client, std::span<const Share> shares, Action model, const Scale& scale, PartialSums* sums) {
  const Target everywhere{shares[0].target.segment, PlainWrites::kEveryShard, kMaxSegmentBytes};
  const Accesses::Bypass bypass(client.accesses, everywhere, Patch(nullptr, 0, everywhere.size));
  if (!bypass) return explain(FERRY_ERR_NO_MEMORY, "256 other threads of this rank are inside writes");
  if (model.verb == Verb::accumulate) name_era(client, bypass, model);
  std::uint64_t room_to_defer = 0, most_runs = 0;
  for (const Share& share : shares) {
    if (!everywhere.segment->accumulating && meets_own_access(client, share))
      return explain(FERRY_ERR_STATE, "this rank has an access open on one of the elements; end it first");
    room_to_defer += DeferredWrites::room_for(share.patch);
    most_runs = std::max(most_runs, share.patch.runs());
  }
  std::vector<Rows> room_to_cut;
  room_to_cut.reserve(std::min(most_runs, Patch::kMostRuns));

  PiecewiseWrite whole(client.rma.writer, shares[0].target.shard, room_to_defer, shares.size());
  for (const auto& [target, patch] : shares) {
    const Write write{target.shard, model, scale};
    const auto add = [&](const Piece& piece) {
      return sums != nullptr ? add_in_phase(whole, *sums, write, piece) : whole.add(write, piece);
    };
    whole.turn_to(target.shard);
    (model.verb == Verb::put ? patch.untyped() : patch).cut(add, &room_to_cut);
  }
  return whole.status();
}

Status add_for_task(Pool& pool, PartialSums* sums, const Write& write, const Patch& patch) try {
  return pool.accumulate(sums, write, patch);
} catch (const std::bad_alloc&) {
  return FERRY_ERR_NO_MEMORY;
}

// Each share is an accumulate of the task, with receipts of its own. So another run completes a call that is cut short.
// Any share may have to wait for earlier ones (Attempt::move_window). If that times out, the rest is accepted and kept.
Status add_all_for_task(Pool& pool, const char* call, ByTarget& sorted, const Action& model, const Scale& scale,
                        PartialSums* sums) {
  Status all = FERRY_OK;
  Repeats repeats(Repeats::in_a_task);
  for (std::size_t next = 0; next < sorted.shares().size();) {
    const Share& share = sorted.shares()[next];
    const Status status = add_for_task(pool, sums, {share.target.shard, model, scale}, share.patch);
    if (status == FERRY_OK || status == FERRY_ERR_TIMEOUT) {
      all = worse(all, status), ++next;
      continue;
    }
    if (next == 0 || (status != FERRY_ERR_UNREACHABLE && status != FERRY_ERR_NO_MEMORY)) return status;
    if (status == FERRY_ERR_UNREACHABLE) {
      pool.add_later({std::move(sorted), next, model, scale, sums});
      return explain(FERRY_ERR_TIMEOUT, "the task's earlier writes are stuck");
    }
    report(call, status);
    if (repeats.go_on(status)) continue;
    pool.spoil_run();
    return explain(FERRY_ERR_TASK, "memory ran out halfway, so only another run can finish this task");
  }
  return all;
}

// Without the bytes of a `row`, each address takes one element.
Status scatter_accumulate(const char* call, const ferry_addresses& to, const void* from, std::optional<std::size_t> row,
                          const ferry_type& type, const ferry_reduction& reduction, const void* scale) {
  return issue_watched(call, [&](Client& client) {
    Target own{};
    if (const Status status = find_for_accumulate(client, own_part(client, to), type, reduction, own)) return status;
    const std::size_t bytes = row.value_or(size_of(type));
    if (bytes % size_of(type) != 0) return explain(FERRY_ERR_ARGUMENT, "a row must be a whole number of elements");
    if (scale != nullptr && reduction != FERRY_SUM)
      return explain(FERRY_ERR_ARGUMENT, "a minimum or a maximum takes no scale");
    return by_target(client, CallKind::accumulate, to, from, bytes, alignment_of(type), [&](ByTarget& sorted) {
      sorted.copy_in(from);
      const Action model = describe_accumulate(client, *own.segment, type, reduction);
      PartialSums* const sums = partial_sums_for(*own.segment, type);
      if (own.segment->in_pool) return add_all_for_task(*client.pool, call, sorted, model, scale_of(type, scale), sums);
      return write_all(client, sorted.shares(), model, scale_of(type, scale), sums);
    });
  });
}

}  // namespace
}  // namespace ferry

using namespace ferry;

ferry_status ferry_gather(void* to, ferry_addresses from, size_t bytes) {
  const auto gather = [&](Client& client) {
    Target own{};
    if (const Status status = client.find(own_part(client, from), FERRY_READ, own)) return status;
    return by_target(client, CallKind::get, from, to, bytes, 1, [&](ByTarget& sorted) {
      const Status status = get_all(client, sorted.shares());
      if (status == FERRY_OK) sorted.copy_out(to);
      return status;
    });
  };
  return may_only_read() ? after_leaving(__func__, from.segment, gather) : issue_watched(__func__, gather);
}

ferry_status ferry_scatter(ferry_addresses to, const void* from, size_t bytes) {
  return issue_watched(__func__, [&](Client& client) {
    Target own{};
    if (const Status status = client.find(own_part(client, to), FERRY_WRITE, own)) return status;
    return by_target(client, CallKind::put, to, from, bytes, 1, [&](ByTarget& sorted) {
      sorted.copy_in(from);
      return write_all(client, sorted.shares(), describe_put(*own.segment), {}, nullptr);
    });
  });
}

ferry_status ferry_scatter_accumulate(ferry_addresses to, const void* from, ferry_type type, const void* scale) {
  return scatter_accumulate(__func__, to, from, std::nullopt, type, FERRY_SUM, scale);
}

ferry_status ferry_scatter_combine(ferry_addresses to, const void* from, ferry_type type, ferry_reduction reduction) {
  return scatter_accumulate(__func__, to, from, std::nullopt, type, reduction, nullptr);
}

ferry_status ferry_scatter_rows(ferry_addresses to, const void* from, size_t bytes, ferry_type type,
                                ferry_reduction reduction, const void* scale) {
  return scatter_accumulate(__func__, to, from, bytes, type, reduction, scale);
}
