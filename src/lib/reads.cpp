// The half of Transfers that gets.
#include "lib/stripe_locks.h"
#include "lib/transfers.h"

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
  if (target.segment->sealing == 0) {
    const Lock lock = ledger_.lock();
    if (has_backlog() || ledger_.has_writes(target.shard, true)) return std::nullopt;
  }
  const DirectPath path = path_to(target.shard, target.segment->id, reach);
  return path ? std::optional(path) : std::nullopt;
}

Status Transfers::get_piece(const Target& target, const Action& model, const Piece& piece, RequestId& request) {
  auto path = direct_path(target, piece.reach());
  if (!path) return fetch(target, model, piece, request);
  if (read_directly(*path, model, piece)) return FERRY_OK;
  // With a mirror, the agent knows when the bytes are durable. Without, it is only a matter of finding them at rest.
  if (!path->is_logged()) {
    if (const Status status = lock_patiently(attachment_, *path, target.shard, piece.stripes(model.segment)))
      return status;
    const bool read = read_directly(*path, model, piece);
    path->unlock();
    if (read) return FERRY_OK;
  }
  return fetch(target, model, piece, request);
}

bool Transfers::read_directly(DirectPath& path, const Action& model, const Piece& piece) {
  if (!path.begin_read(piece.stripes(model.segment), model.has(Action::sealed))) return false;
  piece.for_each_row(
      [&](std::byte* to, std::uint64_t offset, std::size_t bytes) { std::memmove(to, path.base() + offset, bytes); });
  return path.end_read() && path.may_trust(Clock::now);
}

Status Transfers::fetch(const Target& target, const Action& model, const Piece& piece, RequestId& request) {
  const Action action = piece.describe(model);
  const Place in_place = piece.is_contiguous() ? buffers_.place_of(piece.rows[0].local, piece.bytes) : Place{};
  Lock lock = ledger_.lock();
  Flight* flight;
  const std::size_t room = in_place != Place{} ? 0 : action.data_offset() + action.bytes;
  if (const Status status = ledger_.begin(lock, target.shard, room, patience(), flight)) return status;
  flight->rows.assign(piece.rows.begin(), piece.rows.end());
  piece.store_runs(ledger_.buffer(*flight));
  Op& op = ledger_.op(*flight);
  op.action = action;
  op.landing = in_place != Place{} ? in_place : Place{raw(op.payload) + action.data_offset()};
  op.sealing = target.segment->sealing;
  if (request == RequestId::none) request = ledger_.open_request();
  attachment_.submit(op, attachment_.channel_of(target.shard));
  ledger_.launched(*flight, in_place != Place{} ? Flight::Use::read_in_place : Flight::Use::read, request);
  return FERRY_OK;
}

}  // namespace ferry
