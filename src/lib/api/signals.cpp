// The C interface: signals, waiting for a value or for several requests, what moves on meanwhile, and who is dead.
#include "lib/rma/signals.h"

#include "lib/api/for_bindings.h"
#include "lib/api/for_python.h"
#include "lib/api/watched.h"
#include "lib/node/mpi_of_python.h"

namespace ferry {
namespace {

// The enumerations are references for the sake of is_known.
Status put_signal(Client& client, ferry_address to, const Patch& data, ferry_address at, std::int64_t value,
                  const ferry_signal_op& op) {
  if (!is_known(op, FERRY_SIGNAL_ADD)) return require(false, "op is neither FERRY_SIGNAL_SET nor FERRY_SIGNAL_ADD");
  if (at.rank != to.rank) return require(false, "the signal must be on the rank that the data goes to");
  Target target;
  Signal signal{.offset = at.offset, .value = value, .op = op};
  if (const Status status = client.find(to, FERRY_WRITE, target)) return status;
  if (const Status status = client.find(at, FERRY_WRITE, signal.target)) return status;
  if (const Status status = check(target, data, 1, 1)) return status;
  if (const Status status = check(signal.target, signal.patch(), sizeof value, sizeof value))
    return elaborate(status, "that is the signal");
  const bool shares_part = target.segment == signal.target.segment;
  if (shares_part && PartRange::of(target, data).overlaps(PartRange::of(target, signal.patch()))) {
    bool is_apart = true;
    const ByteRange word{target.segment->id, at.offset, at.offset + sizeof value};
    data.cut([&](const Piece& piece) { return is_apart = !piece.touches(word.segment, word); });
    if (!is_apart) return require(false, "the signal lies within the data, and so could be seen before all of that");
  }
  const Metered metered(CallKind::put, &to, data.bytes() + sizeof value);
  std::array<std::optional<Accesses::Bypass>, 2> bypasses;
  if (const Status status = client.accesses.bypass_both({{{target, data}, {signal.target, signal.patch()}}}, bypasses))
    return status;
  return client.accesses.with_stable_source(target, data, [&](const Patch& source) {
    return put_with_signal(client.attachment, client.rma.writer, target, source, signal);
  });
}

Status wait_until(Client& client, ferry_address word, const ferry_type& type, const ferry_comparison& comparison,
                  std::int64_t value, int sender, double seconds, std::int64_t& seen) {
  if (!is_known(type, FERRY_INT64)) return require(false, "the word must be a FERRY_INT32 or a FERRY_INT64");
  if (!is_known(comparison, FERRY_LE)) return require(false, "the comparison is unknown");
  if (!(seconds >= 0)) return require(false, "seconds must be 0 or more; FERRY_FOREVER sets no limit");
  constexpr double kCentury = 3e9;
  const auto limit = std::chrono::ceil<Duration>(std::chrono::duration<double>(std::min(seconds, kCentury)));
  AwaitedValue awaited{.offset = word.offset, .type = type, .comparison = comparison, .value = value, .limit = limit};
  if (sender != FERRY_ANY_RANK) {
    if (const Status status = client.check_rank(sender)) return status;
    awaited.sender = Rank(sender);
  }
  if (type == FERRY_INT32 && !std::in_range<std::int32_t>(value))
    return require(false, "the value does not fit into a FERRY_INT32");
  const Patch patch(&seen, word.offset, size_of(type));
  if (const Status status = client.find(word, FERRY_READ, awaited.target)) return status;
  if (const Status status = check(awaited.target, patch, size_of(type), size_of(type))) return status;
  if (awaited.target.segment->sealing != 0)
    return explain(FERRY_ERR_STATE, "the segment is sealed, so the word cannot change");
  if (client.accesses.may_cover_with_stores(awaited.target, patch))
    return explain(FERRY_ERR_STATE, "this rank has a write access open on the word; end it first");
  awaited.is_in_pool = client.watch.is_pool_open();
  const Metered metered(CallKind::wait);
  const Profile::Waiting waiting(Profile::Cause::value, profile::kAnybody, awaited.target.segment->id);
  const CtrlC ends_the_wait;
  return await_value(client.attachment, client.rma, client.history.news, awaited, seen);
}

// Runs body(the rank's Requests, the list, a timeout).
template <class Body>
Status with_requests(const char* call, ferry_request* requests, int count, Body body) {
  return await_watched(call, [&](Client& client) {
    if (count < 0 || (requests == nullptr && count > 0))
      return require(false, "the list of requests is null, or the count is negative");
    const Metered metered(CallKind::wait);
    const CtrlC ends_the_wait;
    return body(client.rma.requests, std::span(requests, count), Timeout::usual(client.attachment));
  });
}

}  // namespace
}  // namespace ferry

using namespace ferry;

ferry_status ferry_put_signal(ferry_address to, const void* from, size_t bytes, ferry_address signal, int64_t value,
                              ferry_signal_op op) {
  return issue_watched(__func__, [&](Client& client) {
    return put_signal(client, to, {from, to.offset, bytes}, signal, value, op);
  });
}

ferry_status ferry_put_signal_strided(ferry_address to, const void* from, const ferry_shape* shape,
                                      ferry_address signal, int64_t value, ferry_signal_op op) {
  return issue_watched(__func__, [&](Client& client) {
    if (shape == nullptr) return require(false, "the shape is null");
    return put_signal(client, to, {from, to.offset, *shape}, signal, value, op);
  });
}

ferry_status ferry_put_signal_vector(ferry_address to, const ferry_piece* pieces, size_t count, ferry_address signal,
                                     int64_t value, ferry_signal_op op) {
  return issue_watched(__func__, [&](Client& client) {
    if (pieces == nullptr && count > 0) return require(false, "the list of pieces is null");
    return put_signal(client, to, {to.offset, {pieces, count}}, signal, value, op);
  });
}

// The caller's own limit is not repeated, even in a task.
ferry_status ferry_wait_until(ferry_address word, ferry_type type, ferry_comparison comparison, int64_t value,
                              int sender, double seconds, int64_t* seen) {
  std::int64_t unwanted = 0;
  const auto wait = [&](Client& client) {
    return wait_until(client, word, type, comparison, value, sender, seconds, seen != nullptr ? *seen : unwanted);
  };
  Repeats repeats(Repeats::in_a_task);
  return watched(__func__, outlasting_refusals(__func__, wait, repeats));
}

ferry_status ferry_wait_any(ferry_request* requests, int count, int* index) {
  if (index != nullptr) *index = -1;
  return with_requests(__func__, requests, count, [&](Requests& table, std::span<ferry_request> list, Timeout timeout) {
    return index != nullptr ? table.wait_any(list, timeout, *index) : require(false, "index is null");
  });
}

ferry_status ferry_wait_all(ferry_request* requests, int count, ferry_status* statuses) {
  return with_requests(__func__, requests, count, [&](Requests& table, std::span<ferry_request> list, Timeout timeout) {
    return table.wait_all(list, timeout, statuses);
  });
}

void ferry_set_progress(void (*progress)()) { Progress::set(progress); }

void ferry_keep_mpi_moving(void* iprobe, void* finalized, void* is_main, uintptr_t world, int rank) {
  static MpiOfPython mpi;
  mpi = {.iprobe = reinterpret_cast<decltype(mpi.iprobe)>(iprobe),
         .finalized = reinterpret_cast<decltype(mpi.finalized)>(finalized),
         .is_main = reinterpret_cast<decltype(mpi.is_main)>(is_main),
         .world = world,
         .rank = rank};
  Progress::set([] { mpi.probe(); });
}
