// The part of Transfers that gets.
#include "lib/rma/rma.h"
#include "lib/routes/stripe_locks.h"

namespace ferry {

Status Transfers::get(const Target& target, const Patch& patch, RequestId* request) {
  Status status = admit(target.shard);
  if (status != FERRY_OK) return status;
  const Action model{.segment = target.segment->id,
                     .verb = Verb::get,
                     .flags = std::uint8_t(target.segment->sealing != 0 ? Action::sealed : 0)};
  RequestId id{};
  patch.cut([&](const Piece& piece) { return (status = get_piece(target, model, piece, id)) == FERRY_OK; });
  if (request != nullptr && status == FERRY_OK) *request = std::exchange(id, {});
  if (id == RequestId::none) return status;

  Lock lock = ledger_.lock();
  if (status == FERRY_OK) status = ledger_.wait(lock, id, patience());
  if (ledger_.is_open(id)) ledger_.abandon(id);
  if (status != FERRY_ERR_TIMEOUT) return status;
  return explain(FERRY_ERR_UNREACHABLE, "no answer from " + attachment_.describe(target.shard));
}

std::optional<DirectPath> Transfers::direct_path(const Target& target, std::uint64_t reach) {
  if (attachment_.memory().gate_of(target.shard).load(std::memory_order_relaxed) == Place{}) return std::nullopt;
  if (target.segment->sealing == 0 && (has_backlog() || ledger_.may_have_relayed_writes())) {
    const Lock lock = ledger_.lock();
    if (has_backlog() || ledger_.has_writes(target.shard, true)) return std::nullopt;
  }
  const DirectPath path = path_to(target.shard, target.segment->id, reach);
  return path ? std::optional(path) : std::nullopt;
}

Status Transfers::get_piece(const Target& target, const Action& model, const Piece& piece, RequestId& request) {
  auto path = direct_path(target, piece.reach());
  if (!path && model.has(Action::sealed)) return get_sealed(target, model, piece, request);
  if (!path) return fetch(target, model, piece, request);
  if (read_directly(*path, *target.segment, piece)) return FERRY_OK;
  // With a mirror, the agent knows when the bytes are durable. Without, it is only a matter of finding them at rest.
  if (!path->is_logged()) {
    bool locked;
    if (const Status status = lock_patiently(attachment_, *path, target.shard, piece.stripes(model.segment),
                                             piece.range(model.segment), locked))
      return status;
    const bool read = locked && read_directly(*path, *target.segment, piece);
    if (locked) path->unlock();
    if (read) return FERRY_OK;
  }
  return fetch(target, model, piece, request);
}

// A contiguous piece is taken line by line. A strided one can use the cache if it lies within a single line.
Status Transfers::get_sealed(const Target& target, const Action& model, const Piece& piece, RequestId& request) {
  constexpr std::uint64_t kLine = Cache::kLineBytes;
  const Rows& first = piece.rows[0];
  if (!piece.is_contiguous())
    return piece.lies_in_one(kLine) ? get_from_line(target, model, piece, request)
                                    : fetch(target, model, piece, request);
  for (std::uint32_t at = 0, bytes; at < piece.bytes; at += bytes) {
    const std::uint64_t offset = first.remote.offset + at;
    bytes = std::min<std::uint64_t>(piece.bytes - at, kLine - offset % kLine);
    const Rows part{{offset, 0, bytes, 1}, first.local + at, 0};
    if (const Status status = get_from_line(target, model, Piece(part), request)) return status;
  }
  return FERRY_OK;
}

// A node that has been expelled may have missed an unsealing, so a hit counts only while this one is known not to be.
Status Transfers::get_from_line(const Target& target, const Action& model, const Piece& piece, RequestId& request) {
  const NodeMemory& memory = attachment_.memory();
  const CacheKey key{model.segment, target.segment->sealing, piece.rows[0].remote.offset & ~(Cache::kLineBytes - 1),
                     raw(owner_of(target.shard))};
  const auto copy = [&](const std::byte* line) {
    const sanitizer::OptimisticReads optimistic;
    piece.copy_from(line, key.start);
  };
  const bool hit = cache_.read(key, copy) && Clock::now() < memory.header().member_until.load();
  Seat& seat = memory.seat(attachment_.seat());
  (hit ? seat.cache_hits : seat.cache_misses).fetch_add(1, std::memory_order_relaxed);
  if (hit) return FERRY_OK;
  const bool is_part = piece.bytes < std::min(Cache::kLineBytes, target.size - key.start) / 2;
  return fetch(target, model, piece, request, cache_.wants(key, is_part) ? &key : nullptr);
}

Status Transfers::fetch(const Target& target, const Action& model, const Piece& piece, RequestId& request,
                        const CacheKey* line) {
  const Rows whole{
      {line ? line->start : 0, 0, line ? std::uint32_t(std::min(Cache::kLineBytes, target.size - line->start)) : 0, 1}};
  const Piece asked = line ? Piece(whole) : piece;
  const Action action = asked.describe(model);
  const Place in_place = !line && piece.is_contiguous() ? buffers_.place_of(piece.rows[0].local, piece.bytes) : Place{};
  Lock lock = ledger_.lock();
  Flight* flight;
  const std::size_t room = in_place != Place{} ? 0 : action.data_offset() + action.bytes;
  if (const Status status = ledger_.begin(lock, target.shard, room, patience(), flight)) return status;
  flight->rows.assign(piece.rows.begin(), piece.rows.end());
  if (line) flight->line = *line;
  asked.store_runs(ledger_.buffer(*flight));
  Op& op = ledger_.op(*flight);
  op.action = action;
  op.landing = in_place != Place{} ? in_place : Place{raw(op.payload) + action.data_offset()};
  op.sealing = target.segment->sealing;
  if (request == RequestId::none) request = ledger_.open_request();
  ledger_.send_get(*flight, has_backlog());
  ledger_.launched(*flight, in_place != Place{} ? Flight::Use::read_in_place : Flight::Use::read, request);
  return FERRY_OK;
}

}  // namespace ferry
