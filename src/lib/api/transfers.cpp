// The C interface: transfers, atomics and mutexes, and waiting for them.
#include "lib/api/accumulates.h"
#include "lib/api/for_armci.h"
#include "lib/api/watched.h"
#include "lib/collectives/untold_sums.h"
#include "lib/entry/vain_polling.h"
#include "lib/partial_sums/redirect.h"
#include "lib/partial_sums/unfolded.h"

namespace ferry {
namespace {

thread_local RequestId interrupted_atomic;

// A transfer whose two sides are the same memory must act as if it read all of its source before it wrote anything, as
// memmove does. Left alone, its result would depend on how it is cut into pieces and on when each is copied, and so on
// its route. So it is given a private copy for its local side. So it is with a get whose own rows overlap
// in the caller's memory, since pieces land in any order, and with one that must show the stores of an access.
[[gnu::cold, gnu::noinline]] Status get_through_copy(Client& client, Target target, Patch patch) {
  const auto copy = std::make_unique_for_overwrite<std::byte[]>(patch.bytes());
  const Patch packed = patch.packed_in(copy.get());
  const Status status = client.accesses.may_cover_with_stores(target, patch)
                            ? client.accesses.get(target, packed)
                            : client.rma.reader.get(target, packed, nullptr);
  if (status != FERRY_OK) return status;
  patch.cut([next = copy.get()](const Piece& piece) mutable {
    piece.unpack(std::exchange(next, next + piece.bytes));
    return true;
  });
  return FERRY_OK;
}

// The writes below are to bytes on which the rank may have an access open, which must show them. So they report a
// timeout even to a caller with a request.
[[gnu::cold, gnu::noinline]] Status put_under_access(Client& client, Target target, Patch patch) {
  return client.accesses.write(target, {target.shard, describe_put(*target.segment)}, patch, Effect::of_put());
}

[[gnu::cold, gnu::noinline]] Status fill_under_access(Client& client, Target target, std::uint64_t start,
                                                      std::uint64_t bytes, Bytes element) {
  const auto repeat = [&](std::byte* to, const std::byte*, std::uint64_t offset, std::size_t size) {
    for (std::size_t i = 0; i < size; ++i) to[i] = element[(offset - start + i) % element.size()];
  };
  return client.accesses.write(target, describe_fill(target, element), Patch(element.data(), start, bytes),
                               {1, repeat});
}

[[gnu::cold, gnu::noinline]] Status accumulate_under_access(Client& client, Target target, Patch patch, Action model,
                                                            Scale factor) {
  // The copies may be sent only the outcome, or lack the stores that took the sum out of its range. So the write tells
  // them, in case this rank fails. It is worked out before it is issued.
  Write sum{target.shard, model, factor};
  const auto add = [&](std::byte* to, const std::byte* from, std::uint64_t, std::size_t bytes) {
    return apply_scaled_row(model, factor, to, from, bytes);
  };
  const auto add_and_warn = [&](auto... row) {
    if (add(row...)) return;
    sum.model.receipt.inexact = true;
    if (const LocalPath path = client.rma.routes.shared_memory.path_to(target.shard, model.segment, 0))
      path.gate().note_inexact(model.receipt);  // Nothing is sent to memory without a mirror.
  };
  const Effect effect{.element = size_of(ferry_type(model.type)), .apply = add, .apply_for_good = add_and_warn};
  const Status status = client.accesses.write(target, sum, patch, effect);
  if (!sum.model.receipt.inexact || (status != FERRY_OK && status != FERRY_ERR_TIMEOUT)) return status;
  client.rma.flusher.report_later(target.shard, FERRY_ERR_INEXACT);
  return status;
}

// The short paths below are inlined into each caller, where the form of the patch is known. They hand the long paths
// only copies, since a value whose address is passed on must be kept in memory, and is read again after each atomic.
[[gnu::noinline]] Status get_by_pieces(Client& client, Target target, Patch patch, ferry_request* request) {
  if (client.accesses.may_overlap(target, patch) || patch.rows_may_overlap_locally())
    return get_through_copy(client, target, patch);
  RequestId id{};
  const Status status = client.rma.reader.get(target, patch, request ? &id : nullptr);
  if (request) request->id = raw(id);
  return status;
}

// The bytes come even with the error, so it spoils nothing for an heir that was not waiting.
[[gnu::cold, gnu::noinline]] Status get_as_heir(Client& client, ferry_address from, Target target, Patch patch,
                                                ferry_request* request) {
  static VainPolling& polling = *new VainPolling;  // A process is an heir only once, and may exit amid a get.
  std::uint64_t rows_hash = 0;
  patch.cut([&](const Piece& piece) {
    piece.for_each_row([&](const auto*, std::uint64_t offset, std::uint64_t bytes) {
      rows_hash = scramble(scramble(rows_hash + offset) + bytes);
    });
    return true;
  });
  const auto get = [&](ferry_request* into) {
    if (target.segment->accumulating) return get_unfolded(client.rma, client.parked_terms, target, patch);
    return get_by_pieces(client, target, patch, into);
  };
  if (!polling.has_lasted(from, rows_hash, client.attachment.settings().longest_wait)) return get(request);
  if (const Status status = get(nullptr)) return status;
  return explain(
      FERRY_ERR_DEAD_RANK,
      "all ranks have failed, so nothing changes, and this heir has only repeated its gets for FERRY_GIVE_UP");
}

[[gnu::always_inline]] inline Status get(Client& client, const ferry_address& from, const Patch& patch,
                                         ferry_request* request) {
  if (request) request->id = 0;
  Target target;
  if (const Status status = client.find(from, FERRY_READ, target)) {
    if (status != FERRY_ERR_STATE || !client.entrance.is_heir() || !target.segment->partial_sums) return status;
  }
  if (const Status status = check(target, patch, 1, 1)) return status;
  const Metered metered(CallKind::get, &from, patch.bytes());
  if (client.accesses.may_cover_with_stores(target, patch)) return get_through_copy(client, target, patch);
  if (client.entrance.is_behind() && client.entrance.is_heir()) [[unlikely]]
    return get_as_heir(client, from, target, patch, request);
  if (patch.try_whole([&](const auto& whole) { return client.rma.reader.try_get(target, whole); })) return FERRY_OK;
  return get_by_pieces(client, target, patch, request);
}

// The caller may go on to load such bytes through a pointer. So FERRY_OK from a write says that they are there.
bool has_only_copy_here(const Client& client, const Target& target) {
  const NodeShape& node = client.attachment.memory().shape();
  const bool has_one_copy = is_unmirrored(target.shard) || node.nodes == 1;
  return has_one_copy && client.attachment.holders_of(target.shard)[0] == node.node;
}

// A write is copied before its call returns, so its request is complete at once. That holds even if some of it was
// deferred, so a caller with a request is not told of that timeout. A flush waits for the rest.
Status accepted(const Client& client, const Target& target, Status status, ferry_request* request) {
  if (status != FERRY_ERR_TIMEOUT || request == nullptr) return status;
  return has_only_copy_here(client, target) ? status : FERRY_OK;
}

Status put(Client& client, const ferry_address& to, const Patch& patch, ferry_request* request) {
  if (request) request->id = 0;
  Target target;
  if (const Status status = client.find(to, FERRY_WRITE, target)) return status;
  if (const Status status = check(target, patch, 1, 1)) return status;
  const Metered metered(CallKind::put, &to, patch.bytes());
  const Accesses::Bypass bypass(client.accesses, target, patch);
  if (!bypass) return put_under_access(client, target, patch);
  const auto copy = [](const auto& all, LocalPath& path) { apply_piece({.verb = Verb::put}, {}, all, path.base()); };
  if (client.rma.writer.try_write(target, patch, copy)) return FERRY_OK;
  const auto write = [&client, target](const Patch& source) { return client.rma.writer.put(target, source); };
  return accepted(client, target, client.accesses.with_stable_source(target, patch, write), request);
}

Status fill(Client& client, ferry_address to, std::size_t bytes, const ferry_type& type, const void* value,
            ferry_request* request) {
  static constexpr Pattern kZero{};
  if (request) request->id = 0;
  Target target;
  if (const Status status = require(is_known(type, FERRY_COMPLEX_DOUBLE), "the type is unknown")) return status;
  if (const Status status = client.find(to, FERRY_WRITE, target)) return status;
  const Bytes element(value ? static_cast<const std::byte*>(value) : kZero.data(), size_of(type));
  if (const Status status = check(target, Patch(element.data(), to.offset, bytes), element.size(), 1)) return status;
  const Metered metered(CallKind::put, &to, bytes);
  const Accesses::Bypass bypass(client.accesses, target, Patch(element.data(), to.offset, bytes));
  if (!bypass) return fill_under_access(client, target, to.offset, bytes, element);
  const Pattern pattern = pattern_of(element);
  const auto repeat = [&](const auto&, LocalPath& path) { fill_bytes(pattern, path.base() + to.offset, bytes); };
  if (client.rma.writer.try_write(target, Patch(element.data(), to.offset, bytes), repeat)) return FERRY_OK;
  return accepted(client, target, client.rma.writer.fill(target, to.offset, bytes, element), request);
}

Status accumulate(Client& client, const ferry_address& to, const Patch& patch, const ferry_type& type,
                  const void* scale, ferry_request* request, const ferry_reduction& reduction = FERRY_SUM) {
  if (request) request->id = 0;
  Target target;
  if (const Status status = find_for_accumulate(client, to, type, reduction, target)) return status;
  if (const Status status = check(target, patch, size_of(type), alignment_of(type))) return status;
  const Metered metered(CallKind::accumulate, &to, patch.bytes());
  const Scale factor = scale_of(type, scale);
  const Accesses::Bypass bypass(client.accesses, target, patch);
  Action model = describe_accumulate(client, *target.segment, type, reduction);
  name_era(client, bypass, model);
  if (!bypass && !target.segment->accumulating && !target.segment->in_pool)
    return accumulate_under_access(client, target, patch, model, factor);
  PartialSums* const partial_sums = partial_sums_for(*target.segment, type);
  bool in_range = true;
  const auto add = [&](const auto& whole, LocalPath& path) {
    in_range = apply_piece(model, factor, whole, path.base(), nullptr, &path.gate());
  };
  if (!target.segment->in_pool && !partial_sums && client.rma.writer.try_write(target, patch, add)) {
    if (!in_range) client.rma.flusher.report_later(target.shard, FERRY_ERR_INEXACT);
    return FERRY_OK;
  }
  const auto write = [&client, &model, &factor, target, partial_sums](const Patch& source) {
    const Write sum{target.shard, model, factor};
    if (target.segment->in_pool) return client.pool->accumulate(partial_sums, sum, source);
    if (partial_sums != nullptr) return accumulate_in_phase(client.rma.writer, *partial_sums, sum, source);
    return client.rma.writer.write(sum, source);
  };
  return accepted(client, target, client.accesses.with_stable_source(target, patch, write), request);
}

// Such sums are never merged, since two that overlap by part of an element do not commute.
Status accumulate_misaligned(Client& client, const ferry_address& to, const Patch& patch, const ferry_type& type,
                             const void* scale, ferry_request* request) {
  if (request) request->id = 0;
  Target target;
  if (const Status status = require(is_known(type, FERRY_COMPLEX_DOUBLE), "the type is unknown")) return status;
  if (const Status status = client.find(to, FERRY_WRITE, target)) return status;
  const Segment& segment = *target.segment;
  if (!segment.unmirrored || segment.sums == FERRY_SUMS_EXACT || segment.in_pool)
    return explain(FERRY_ERR_STATE, "the segment takes only aligned elements");
  if (const Status status = check(target, patch, size_of(type), 1)) return status;
  const Metered metered(CallKind::accumulate, &to, patch.bytes());
  const Action model{
      .segment = segment.id, .verb = Verb::accumulate, .type = std::uint8_t(type), .flags = Action::misaligned};
  const Write sum{target.shard, model, scale_of(type, scale)};
  const Accesses::Bypass bypass(client.accesses, target, patch);
  if (!bypass) return accumulate_under_access(client, target, patch, model, sum.scale);
  const auto write = [&](const Patch& source) { return client.rma.writer.write(sum, source); };
  return accepted(client, target, client.accesses.with_stable_source(target, patch, write), request);
}

Status find_word(Client& client, ferry_address at, std::size_t bytes, Target& target) {
  if (const Status status = client.find(at, FERRY_WRITE, target)) return status;
  return check(target, Patch(&target, at.offset, bytes), bytes, bytes);
}

// Sets `is_interrupted` if it leaves its request for ferry_resume.
Status issue_atomic(Client& client, Verb verb, ferry_address at, const ferry_type& type, AtomicOperands operands,
                    std::int64_t* old, ferry_request* request, bool& is_interrupted) {
  if (request) request->id = 0;
  Target target;
  if (const Status status = require(is_known(type, FERRY_INT64), "atomics are on FERRY_INT32 or FERRY_INT64"))
    return status;
  const bool is_narrow = std::in_range<std::int32_t>(operands.value) && std::in_range<std::int32_t>(operands.expected);
  if (const Status status = require(type != FERRY_INT32 || is_narrow, "the value does not fit into a FERRY_INT32"))
    return status;
  if (const Status status = find_word(client, at, size_of(type), target)) return status;
  const Metered metered(CallKind::atomic, &at, size_of(type));
  const Action action{.segment = target.segment->id,
                      .offset = at.offset,
                      .bytes = std::uint32_t(size_of(type)),
                      .verb = verb,
                      .type = std::uint8_t(type)};
  RequestId id{};
  Accesses::Bypass bypass(client.accesses, target, Patch(&operands, at.offset, action.bytes));
  Status status = bypass ? client.rma.writer.atomic(target, action, operands, old, id)
                         : client.accesses.atomic(target, action, operands, old, id);
  bypass.end();
  if (request) request->id = raw(id);
  if (id == RequestId::none) return status;
  if (status != FERRY_ERR_TIMEOUT && (!request || has_only_copy_here(client, target))) {
    status = client.rma.requests.wait(id, Timeout::usual(client.attachment));
    if (request && status != FERRY_ERR_TIMEOUT) request->id = 0;
    if (status != FERRY_ERR_TIMEOUT) return status;
  }
  client.rma.requests.leave_atomic(id, target.shard);
  if (request) return status;
  client.rma.requests.abandon(std::exchange(interrupted_atomic, id));
  is_interrupted = true;
  return status;
}

Status atomic(const char* call, Verb verb, ferry_address at, const ferry_type& type, AtomicOperands operands,
              std::int64_t* old, ferry_request* request) {
  bool is_interrupted = false;
  const auto issue = [&](Client& client) {
    return issue_atomic(client, verb, at, type, operands, old, request, is_interrupted);
  };
  return issue_watched(call, issue, [&](Client& client) {
    if (!is_interrupted) return client.settle();
    const Status status = client.rma.requests.wait(interrupted_atomic, Timeout::usual(client.attachment));
    if (status != FERRY_ERR_TIMEOUT) interrupted_atomic = {};
    return status;
  });
}

// The frame around all transfers.
template <class Body>
Status transfer(const char* call, const Patch& patch, Body body) {
  return issue_watched(call, [&](Client& client) { return body(client, patch); });
}

[[gnu::cold, gnu::noinline]] Status get_after_leaving(const char* call, ferry_address from, Patch patch,
                                                      ferry_request* request) {
  if (request) request->id = 0;
  return after_leaving(call, from.segment, [&](Client& client) { return get(client, from, patch, nullptr); });
}

[[gnu::always_inline]] inline Status fetch(const char* call, const ferry_address& from, const Patch& patch,
                                           ferry_request* request) {
  if (may_only_read()) [[unlikely]]
    return get_after_leaving(call, from, patch, request);
  return issue_watched(call, [&](Client& client) { return get(client, from, patch, request); });
}

// A transfer of one row has the short path inlined. Fortran and Python describe even that by a shape.
[[gnu::flatten, gnu::noinline]] Status put_row(const char* call, const ferry_address& to, const void* from,
                                               std::size_t bytes, ferry_request* request) {
  return transfer(call, {from, to.offset, bytes},
                  [&](Client& client, const Patch& patch) { return put(client, to, patch, request); });
}

[[gnu::flatten, gnu::noinline]] Status get_row(const char* call, void* to, const ferry_address& from, std::size_t bytes,
                                               ferry_request* request) {
  return fetch(call, from, {to, from.offset, bytes}, request);
}

[[gnu::flatten, gnu::noinline]] Status accumulate_row(const char* call, const ferry_address& to, const void* from,
                                                      std::size_t bytes, const ferry_type& type, const void* scale,
                                                      ferry_request* request) {
  return transfer(call, {from, to.offset, bytes}, [&](Client& client, const Patch& patch) {
    return accumulate(client, to, patch, type, scale, request);
  });
}

// Runs body(client, id) for a live request, and retires the handle unless the request still is.
template <class Body>
Status with_request(const char* call, ferry_request* request, Body body) {
  if (request != nullptr && !is_live(*request) && may_only_read()) return FERRY_OK;  // Its get has waited.
  return await_watched(call, [&](Client& client) {
    if (request == nullptr || !is_live(*request)) return require(request, "the request is null");
    const RequestId id{request->id};
    if (const Status status = require(client.rma.requests.is_open(id), "the request has completed, or never existed"))
      return status;
    const Status status = body(client, id);
    if (!client.rma.requests.is_open(id)) request->id = 0;
    return status;
  });
}

Status null_shape(const char* call) {
  return await_watched(call,
                       [](Client&) { return explain(FERRY_ERR_ARGUMENT, "the shape or the list of pieces is null"); });
}

// A shard for sums outlasts its segments, and may be lost by itself. That is no loss to a rank with nothing there.
std::optional<ShardId> loss_for_flush(const Client& client, Rank target) {
  const std::optional<ShardId> shard = client.attachment.lost_shard_of(target);
  if (!shard || kind_of(*shard) == ShardKind::general) return shard;
  const auto is_there = [&](const Segment& segment) { return segment.shard(target) == *shard; };
  return client.rma.flusher.has_ever_written(*shard) && client.segments.any_of(is_there) ? shard : std::nullopt;
}

}  // namespace
}  // namespace ferry

using namespace ferry;

// ---- Transfers ----

ferry_status ferry_put(ferry_address to, const void* from, size_t bytes, ferry_request* request) {
  return put_row(__func__, to, from, bytes, request);
}

ferry_status ferry_fill(ferry_address to, size_t bytes, ferry_type type, const void* value, ferry_request* request) {
  return transfer(__func__, {value, to.offset, bytes},
                  [&](Client& client, const Patch&) { return fill(client, to, bytes, type, value, request); });
}

ferry_status ferry_get(void* to, ferry_address from, size_t bytes, ferry_request* request) {
  return get_row(__func__, to, from, bytes, request);
}

ferry_status ferry_accumulate(ferry_address to, const void* from, size_t bytes, ferry_type type, const void* scale,
                              ferry_request* request) {
  return accumulate_row(__func__, to, from, bytes, type, scale, request);
}

ferry_status ferry_accumulate_misaligned(ferry_address to, const void* from, size_t bytes, ferry_type type,
                                         const void* scale, ferry_request* request) {
  return transfer(__func__, {from, to.offset, bytes}, [&](Client& client, const Patch& patch) {
    return accumulate_misaligned(client, to, patch, type, scale, request);
  });
}

ferry_status ferry_put_strided(ferry_address to, const void* from, const ferry_shape* shape, ferry_request* request) {
  if (shape == nullptr) return null_shape(__func__);
  if (shape->dimensions == 1) return put_row(__func__, to, from, shape->count[0], request);
  return transfer(__func__, {from, to.offset, *shape},
                  [&](Client& client, const Patch& patch) { return put(client, to, patch, request); });
}

ferry_status ferry_get_strided(void* to, ferry_address from, const ferry_shape* shape, ferry_request* request) {
  if (shape == nullptr) return null_shape(__func__);
  if (shape->dimensions == 1) return get_row(__func__, to, from, shape->count[0], request);
  return fetch(__func__, from, {to, from.offset, *shape}, request);
}

ferry_status ferry_accumulate_strided(ferry_address to, const void* from, const ferry_shape* shape, ferry_type type,
                                      const void* scale, ferry_request* request) {
  if (shape == nullptr) return null_shape(__func__);
  if (shape->dimensions == 1) return accumulate_row(__func__, to, from, shape->count[0], type, scale, request);
  return transfer(__func__, {from, to.offset, *shape}, [&](Client& client, const Patch& patch) {
    return accumulate(client, to, patch, type, scale, request);
  });
}

ferry_status ferry_put_vector(ferry_address to, const ferry_piece* pieces, size_t count, ferry_request* request) {
  if (pieces == nullptr && count > 0) return null_shape(__func__);
  return transfer(__func__, {to.offset, {pieces, count}},
                  [&](Client& client, const Patch& patch) { return put(client, to, patch, request); });
}

ferry_status ferry_get_vector(ferry_address from, const ferry_piece* pieces, size_t count, ferry_request* request) {
  if (pieces == nullptr && count > 0) return null_shape(__func__);
  return fetch(__func__, from, {from.offset, {pieces, count}}, request);
}

ferry_status ferry_accumulate_vector(ferry_address to, const ferry_piece* pieces, size_t count, ferry_type type,
                                     const void* scale, ferry_request* request) {
  if (pieces == nullptr && count > 0) return null_shape(__func__);
  return transfer(__func__, {to.offset, {pieces, count}}, [&](Client& client, const Patch& patch) {
    return accumulate(client, to, patch, type, scale, request);
  });
}

ferry_status ferry_combine(ferry_address to, const void* from, size_t bytes, ferry_type type, ferry_reduction reduction,
                           ferry_request* request) {
  return transfer(__func__, {from, to.offset, bytes}, [&](Client& client, const Patch& patch) {
    return accumulate(client, to, patch, type, nullptr, request, reduction);
  });
}

ferry_status ferry_combine_strided(ferry_address to, const void* from, const ferry_shape* shape, ferry_type type,
                                   ferry_reduction reduction, ferry_request* request) {
  if (shape == nullptr) return null_shape(__func__);
  return transfer(__func__, {from, to.offset, *shape}, [&](Client& client, const Patch& patch) {
    return accumulate(client, to, patch, type, nullptr, request, reduction);
  });
}

ferry_status ferry_combine_vector(ferry_address to, const ferry_piece* pieces, size_t count, ferry_type type,
                                  ferry_reduction reduction, ferry_request* request) {
  if (pieces == nullptr && count > 0) return null_shape(__func__);
  return transfer(__func__, {to.offset, {pieces, count}}, [&](Client& client, const Patch& patch) {
    return accumulate(client, to, patch, type, nullptr, request, reduction);
  });
}

// ---- Atomics and mutexes ----

ferry_status ferry_fetch_add(ferry_address at, ferry_type type, int64_t add, int64_t* old, ferry_request* request) {
  return atomic(__func__, Verb::fetch_add, at, type, {add}, old, request);
}

ferry_status ferry_swap(ferry_address at, ferry_type type, int64_t value, int64_t* old, ferry_request* request) {
  return atomic(__func__, Verb::swap, at, type, {value}, old, request);
}

ferry_status ferry_compare_swap(ferry_address at, ferry_type type, int64_t expected, int64_t value, int64_t* old,
                                ferry_request* request) {
  return atomic(__func__, Verb::compare_swap, at, type, {value, expected}, old, request);
}

ferry_status ferry_lock(ferry_address mutex) {
  const auto lock = [&](Client& client) {
    Target target;
    if (const Status status = find_word(client, mutex, 8, target)) return status;
    return client.mutexes.lock(target, mutex.offset);
  };
  return issue_watched(__func__, lock, lock, Repeats::lock);
}

ferry_status ferry_try_lock(ferry_address mutex, int* taken) {
  bool is_busy = false;
  const auto lock = [&](Client& client) {
    Target target;
    if (const Status status = require(taken, "taken is null")) return status;
    if (const Status status = find_word(client, mutex, 8, target)) return status;
    return client.mutexes.lock(target, mutex.offset, &is_busy);
  };
  const Status status = issue_watched(__func__, lock, lock);
  if (taken) *taken = is_done(status) && !is_busy;
  return status;
}

ferry_status ferry_unlock(ferry_address mutex) {
  const auto unlock = [&](Client& client) {
    Target target;
    if (const Status status = find_word(client, mutex, 8, target)) return status;
    return client.accesses.on_mutex(target, mutex.offset, [&] { return client.mutexes.unlock(target, mutex.offset); });
  };
  return issue_watched(__func__, unlock, unlock);
}

// ---- Requests and completion ----

ferry_status ferry_wait(ferry_request* request) {
  return with_request(__func__, request, [](Client& client, RequestId id) {
    const Metered metered(CallKind::wait);
    const CtrlC ends_the_wait;
    return client.rma.requests.wait(id, Timeout::usual(client.attachment));
  });
}

ferry_status ferry_test(ferry_request* request, int* done) {
  if (done == nullptr) return await_watched(__func__, [](Client&) { return require(false, "done is null"); });
  const Status status = with_request(
      __func__, request, [](Client& client, RequestId id) { return client.rma.requests.test(id, client.attachment); });
  *done = request != nullptr && !is_live(*request);
  return status;
}

ferry_status ferry_abandon(ferry_request* request) {
  return with_request(__func__, request, [](Client& client, RequestId id) {
    client.rma.requests.abandon(id);
    return client.attachment.has_left() ? FERRY_ERR_EXPELLED : FERRY_OK;
  });
}

ferry_status ferry_resume(ferry_request* request) {
  return in_job(__func__, [&](Client&) {
    if (const Status status = require(request, "the request is null")) return status;
    request->id = raw(std::exchange(interrupted_atomic, {}));
    return request->id != 0 ? FERRY_OK : explain(FERRY_ERR_STATE, "no atomic of this thread has timed out");
  });
}

ferry_status ferry_flush(int rank) {
  return await_watched(__func__, [&](Client& client) {
    if (const Status status = client.check_rank(rank)) return status;
    const Metered metered(CallKind::flush);
    if (const Status status = client.before_flush()) return status;
    const Status status = client.rma.flusher.flush(Rank(rank));
    const std::optional<ShardId> shard = loss_for_flush(client, Rank(rank));
    if (!shard) return status;
    if (status == FERRY_ERR_INEXACT) client.rma.flusher.report_later(*shard, status);  // It may be of other memory.
    return explain_if_possible(FERRY_ERR_LOST, [&] { return client.attachment.describe(*shard); });
  });
}

ferry_status ferry_fence() {
  return await_watched(__func__, [](Client& client) {
    const Metered metered(CallKind::flush);
    if (const Status status = client.before_flush()) return status;
    return client.rma.flusher.flush(std::nullopt);
  });
}
