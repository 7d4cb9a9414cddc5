#include "lib/rma/get.h"

#include "wire/image.h"

namespace ferry {
namespace {

// Only a reply to the agent is packed. Between machines that is worth the detour.
bool gains_by_packing(const Attachment& attachment, const Target& target, const Action& get) {
  if (!target.segment->has_precision || get.bytes < wire::kPackImagesFrom) return false;
  const NodeId primary = attachment.holders_of(target.shard)[0];
  const Switch setting = attachment.settings().pack;
  return setting == Switch::on ||
         (setting != Switch::off && primary != kNoNode && !attachment.memory().entry(primary).same_machine);
}

}  // namespace

Status Reader::get(const Target& target, const Patch& patch, RequestId* request) {
  // Deferred writes are to other segments than a sealed one, so its gets need not follow them.
  const bool may_pass = target.segment->sealing != 0 && !attachment_.is_lost(target.shard);
  Status status = may_pass ? FERRY_OK : deferred_.admit(target.shard);
  if (status != FERRY_OK) return status;
  RequestId id = RequestId::none;
  try {
    patch.untyped().cut([&](const Piece& piece) {
      if (!piece.cut_from || target.segment->sealing != 0)
        status = get_piece(target, piece, id);
      else if (piece.rows[0].remote.offset == piece.cut_from->begin)
        status = get_odd_row(target, *piece.cut_from, piece.rows[0].local);
      return status == FERRY_OK;
    });
    // Any piece that is fetched brings a ticket along.
    if (status == FERRY_OK && id == RequestId::none && patch.bytes() > 0 && needs_voucher(target))
      status = await_proof(target, Piece(Rows{{0, 0, 1, 1}}), nullptr, id);
  } catch (const std::bad_alloc&) {
    status = FERRY_ERR_NO_MEMORY;  // Earlier pieces are in flight, and must be abandoned.
  }
  if (request != nullptr && status == FERRY_OK) {
    *request = id;
    return FERRY_OK;
  }
  return finish(target, id, status);
}

Status Reader::finish(const Target& target, RequestId request, Status so_far) {
  if (request == RequestId::none) return so_far;
  const Status status = so_far == FERRY_OK ? requests_.wait(request, Timeout::usual(attachment_)) : so_far;
  if (status != FERRY_OK) requests_.abandon(request);
  return refuse_if_timed_out(status, attachment_, target.shard);
}

Status Reader::end_doubt(const Target& target, std::uint64_t offset, LocalPath& path) {
  const bool is_sealed = target.segment->sealing != 0;
  if (!(is_sealed ? needs_voucher(target) : path.doubts_lease())) return FERRY_OK;
  std::byte unused{};
  const Rows row{{offset, 0, 1, 1}, &unused, 0};
  RequestId request = RequestId::none;
  const Status status = await_proof(target, Piece(row), is_sealed ? nullptr : &path, request);
  if (!is_sealed) path.leave_doubt_to_ticket();
  return finish(target, request, status);
}

GetTicket Reader::ask_voucher(ShardId shard) const {
  const std::uint32_t lane = attachment_.channel_of(shard);
  const GetTicket ticket(attachment_.memory().header().inboxes[lane].horizon);
  attachment_.ring(lane);
  return ticket;
}

Status Reader::await_proof(const Target& target, const Piece& piece, const LocalPath* path, RequestId& request) {
  const Action action = piece.describe({.segment = target.segment->id, .verb = Verb::get});
  Lock lock = in_flight_.lock();
  PendingOp* pending = nullptr;
  if (const Status status =
          in_flight_.reserve(lock, target.shard, action.data_offset() + action.bytes, Timeout::usual(attachment_),
                             pending, path ? OpUse::get : OpUse::sealed_get))
    return status;
  pending->rows.assign(piece.rows.begin(), piece.rows.end());
  piece.store_runs(pending->buffer);
  Op& op = *pending->op;
  op.action = action;
  op.landing = Place{raw(op.payload) + action.data_offset()};
  op.sealing = 0;
  op.seal = {};
  op.state.store(Op::done, std::memory_order_relaxed);
  if (request == RequestId::none) request = in_flight_.requests().open();
  if (path != nullptr) {
    pending->ticket = path->draw_ticket();
    attachment_.ring(attachment_.channel_of(target.shard));
    const Duration patience = 100ms + 2 * attachment_.memory().header().pace.round_trip.load();
    pending->ticket_due = Clock::now() + std::min(patience, attachment_.settings().timeout / 4);
  } else {
    pending->ticket = ask_voucher(target.shard);
  }
  in_flight_.track(*pending, PendingOp::Kind::copied_get, request);
  return FERRY_OK;
}

Status Reader::fetch_as(const Target& target, const Action& get, std::span<const Rows> rows, RequestId& request) {
  Lock lock = in_flight_.lock();
  PendingOp* pending = nullptr;
  const Timeout timeout = Timeout::usual(attachment_);
  if (const Status status = in_flight_.reserve(lock, target.shard, get.bytes, timeout, pending, OpUse::get))
    return status;
  pending->rows.assign(rows.begin(), rows.end());
  Op& op = *pending->op;
  op.action = get;
  op.landing = op.payload;
  op.sealing = 0;
  op.seal = {};
  if (request == RequestId::none) request = in_flight_.requests().open();
  send(*pending, PendingOp::Kind::get, request, false);
  return FERRY_OK;
}

Status Reader::get_between_rounds(const Target& target, std::uint64_t offset, MutableBytes into) {
  const Patch patch(into.data(), offset, into.size());
  const AmongRanks among_ranks(AmongRanks::Stage::midway);
  Status status;
  do status = get(target, patch, nullptr);
  while (status == FERRY_ERR_UNREACHABLE);  // A deferred write lacks heap.
  if (status != FERRY_ERR_NO_MEMORY) return status;

  struct Copier final : GetHandler {
    void on_data(const Op&, Bytes data, const Piece&) override { std::ranges::copy(data, to); }
    std::byte* to;
  } copier;
  copier.to = into.data();
  const Action action{
      .segment = target.segment->id, .offset = offset, .bytes = std::uint32_t(into.size()), .verb = Verb::get};
  RequestId request;
  status = routes_.via_agent.send_get(target.shard, action, copier, request);
  return status != FERRY_OK ? status : requests_.wait(request, Timeout::never());
}

std::optional<LocalPath> Reader::path_for_access(const Target& target, std::uint64_t reach) {
  const LocalPath path = routes_.shared_memory.path_to(target.shard, target.segment->id, reach);
  if (route_of_get(local_facts(target, path)) != GetRoute::shared_memory) return std::nullopt;
  return path;
}

// What decides between the routes that need no op. The lock is taken only where the answer can depend on it.
GetFacts Reader::local_facts(const Target& target, const LocalPath& path) {
  GetFacts facts{.sealed = target.segment->sealing != 0,
                 .served_here = bool(path),
                 .behind_unapplied_write = may_have_unapplied_writes()};
  if (facts.served_here && !facts.sealed && facts.behind_unapplied_write) {
    const Lock lock = in_flight_.lock();
    facts.behind_unapplied_write = !deferred_.is_empty() || in_flight_.has_relayed_writes(target.shard);
  }
  return facts;
}

Status Reader::get_piece(const Target& target, const Piece& piece, RequestId& request) {
  LocalPath path = routes_.shared_memory.path_to(target.shard, target.segment->id, piece.reach());
  GetFacts facts = local_facts(target, path);
  facts.cacheable = piece.is_contiguous() || piece.lies_in_one(Cache::kLineBytes);
  const MirrorPath mirror = routes_.shared_memory.path_to_mirror(target, piece.reach());
  facts.mirrored_here = bool(mirror);
  const GetRoute route = route_of_get(facts);
  if (route == GetRoute::local_mirror && SharedMemoryRoute::try_get(mirror, piece)) return FERRY_OK;
  if (route == GetRoute::cache) return get_by_lines(target, piece, request);
  if (route == GetRoute::shared_memory && !facts.sealed && path.doubts_lease() && !piece.may_overlap(path.base())) {
    path.leave_doubt_to_ticket();
    if (SharedMemoryRoute::try_get(path, *target.segment, piece)) return await_proof(target, piece, &path, request);
  } else if (route == GetRoute::shared_memory) {
    if (const auto status = routes_.shared_memory.get(path, target, piece)) return *status;
  }
  return fetch(target, piece, std::nullopt, request);
}

Status Reader::get_by_lines(const Target& target, const Piece& piece, RequestId& request) {
  if (!piece.is_contiguous()) return get_from_line(target, piece, request);
  const Rows& row = piece.rows[0];
  for (std::uint64_t from = row.remote.offset, end = from + piece.bytes, to; from < end; from = to) {
    to = std::min(end, round_up(from + 1, Cache::kLineBytes));
    if (const Status status = get_from_line(target, Piece(row.part(from, to)), request)) return status;
  }
  return FERRY_OK;
}

Status Reader::get_from_line(const Target& target, const Piece& piece, RequestId& request) {
  if (routes_.cache.get(target, piece)) return FERRY_OK;
  return fetch(target, piece, routes_.cache.line_to_fetch(target, piece), request);
}

// The agent can write straight into whole pages of a registered buffer. Other data lands in the op's own buffer.
// So does that for pages which the agent has for an earlier get, since it keeps them if that one is given up.
Place Reader::place_to_land(const Piece& piece) {
  const Place registered = piece.is_contiguous() ? buffers_.place_of(piece.rows[0].local, piece.bytes) : Place{};
  if (registered == Place{} || in_flight_.has_get_in_place({piece.rows[0].local, piece.bytes})) return {};
  return buffers_.prepare_to_withdraw(in_flight_.gets() + 1) ? registered : Place{};
}

Status Reader::fetch(const Target& target, const Piece& piece, std::optional<Run> line, RequestId& request) {
  const std::uint64_t sealing = target.segment->sealing;
  const Rows whole_line{line.value_or(Run{})};
  const Piece asked = line ? Piece(whole_line) : piece;
  const Action action = asked.describe(
      {.segment = target.segment->id, .verb = Verb::get, .flags = std::uint8_t(sealing != 0 ? Action::sealed : 0)});
  const bool is_guessable = routes_.guesses.concerns(target.shard, action, piece);

  Lock lock = in_flight_.lock();
  PendingOp* pending;
  const auto reserve = [&](bool in_place) {
    const std::size_t room = in_place ? 0 : action.data_offset() + action.bytes;
    const OpUse use = sealing != 0 ? OpUse::sealed_get : OpUse::get;
    return in_flight_.reserve(lock, target.shard, room, Timeout::usual(attachment_), pending, use);
  };
  const Place registered = line || is_guessable ? Place{} : place_to_land(piece);
  bool in_place = registered != Place{};
  if (const Status status = reserve(in_place)) return status;
  // The lock was dropped if that had to wait, so another thread's get may have taken the pages.
  if (in_place && place_to_land(piece) != registered) {
    in_place = false;
    if (const Status status = reserve(in_place)) return status;
  }
  pending->rows.assign(piece.rows.begin(), piece.rows.end());
  if (line) pending->handler = &routes_.cache;
  asked.store_runs(pending->buffer);
  Op& op = *pending->op;
  op.action = action;
  if (is_guessable) routes_.guesses.attend(*pending);
  op.landing = in_place ? registered : Place{raw(op.payload) + action.data_offset()};
  op.sealing = sealing;
  op.seal = sealing != 0 ? target.segment->seal.load() : Seal{};
  if (request == RequestId::none) request = in_flight_.requests().open();
  if (needs_voucher(target)) pending->ticket = ask_voucher(target.shard);
  op.needs_no_log = sealing != 0 && (pending->ticket || skips_voucher(target));
  send(*pending, in_place ? PendingOp::Kind::get_in_place : PendingOp::Kind::get, request,
       !gains_by_packing(attachment_, target, action));
  return FERRY_OK;
}

// Decides between the routes that need an op.
void Reader::send(PendingOp& pending, PendingOp::Kind kind, RequestId request, bool may_use_socket) {
  const Action& get = pending.op->action;
  GetFacts facts{.sealed = get.has(Action::sealed), .socket_pays = may_use_socket && routes_.own_socket.pays(get)};
  if (facts.socket_pays && !facts.sealed)
    facts.behind_unfinished_write = !deferred_.is_empty() || in_flight_.has_writes(pending.slot.shard);
  if (route_of_get(facts) != GetRoute::own_socket || !routes_.own_socket.send(pending, kind, request))
    routes_.via_agent.send(pending, kind, request);
}

}  // namespace ferry
