// Gets: cuts each into pieces, and sends every piece by the route that route_of_get names.
// Thread-safe. Arguments have been checked.
#pragma once

#include "lib/completion/requests.h"
#include "lib/rma/deferred_writes.h"
#include "lib/rma/route.h"
#include "lib/routes/routes.h"

namespace ferry {

class Reader {
 public:
  Reader(const Attachment& attachment, Buffers& buffers, InFlight& in_flight, Requests& requests, Routes& routes,
         DeferredWrites& deferred)
      : attachment_(attachment),
        buffers_(buffers),
        in_flight_(in_flight),
        requests_(requests),
        routes_(routes),
        deferred_(deferred) {}

  // The commonest case, in a few dozen instructions and without a lock: a whole patch, which is in this node's memory.
  // If this returns false, `get` starts from the beginning.
  [[gnu::always_inline]] bool try_get(const Target& target, const auto& piece) {
    LocalPath path = routes_.shared_memory.path_to(target.shard, target.segment->id, piece.reach());
    const GetFacts facts{.served_here = bool(path), .behind_unapplied_write = may_have_unapplied_writes()};
    if (route_of_get(facts) != GetRoute::shared_memory) return false;
    if (needs_voucher(target) || attachment_.is_lost(target.shard) || piece.may_overlap(path.base())) return false;
    return SharedMemoryRoute::try_get(path, *target.segment, piece);
  }

  // If `request` is null, this waits. Otherwise it is set to what remains to be waited for, if anything.
  Status get(const Target& target, const Patch& patch, RequestId* request);
  // For the thread that is in a collective, and has fenced. It waits as AmongRanks says, and does without the heap
  // if it must. So it fails only with FERRY_ERR_LOST or FERRY_ERR_EXPELLED. `into` is at most one piece.
  Status get_between_rounds(const Target& target, std::uint64_t offset, MutableBytes into);

  // The path to the target's first `reach` bytes, if a get of them would go through shared memory.
  std::optional<LocalPath> path_for_access(const Target& target, std::uint64_t reach);
  // Waits for the proof that bytes read through that path need, if any. It holds for the rest of the call.
  Status end_doubt(const Target& target, std::uint64_t offset, LocalPath& path);
  // Whether sealed bytes count only once another machine has vouched for this node (core/lane/vouchers.h).
  bool needs_voucher(const Target& target) const {
    return target.segment->sealing != 0 && attachment_.memory().header().doubts_membership && !skips_voucher(target);
  }

 private:
  bool may_have_unapplied_writes() const { return !deferred_.is_empty() || in_flight_.may_have_relayed_writes(); }
  bool skips_voucher(const Target& target) const {
    const NodeMemory& memory = attachment_.memory();
    return !ferry::needs_voucher(
        is_surely_firm(*target.segment),
        is_unmirrored(target.shard) && memory.entry(owner_of(target.shard)).home == memory.shape().node);
  }
  GetFacts local_facts(const Target& target, const LocalPath& path);

  // These open `request` when they first leave something in flight.
  Status get_piece(const Target& target, const Piece& piece, RequestId& request);
  Status get_by_lines(const Target& target, const Piece& piece, RequestId& request);
  Status get_from_line(const Target& target, const Piece& piece, RequestId& request);
  GetTicket ask_voucher(ShardId shard) const;
  // For a piece that the rank has read itself: under a seal, or else through `path`.
  Status await_proof(const Target& target, const Piece& piece, const LocalPath* path, RequestId& request);
  Place place_to_land(const Piece& piece);  // Or none, for the op's own buffer. It needs the lock.
  // Sends an op for the piece, or for all of `line` if there is one.
  Status fetch(const Target& target, const Piece& piece, std::optional<Run> line, RequestId& request);
  // Hands the agent just that get, whose bytes then go to `rows`.
  Status fetch_as(const Target& target, const Action& get, std::span<const Rows> rows, RequestId& request);
  void send(PendingOp& pending, PendingOp::Kind kind, RequestId request, bool may_use_socket);
  Status finish(const Target& target, RequestId request, Status so_far);

  // ---- long_gets.cpp ----
  struct SeamedRow {
    OddRow row;
    std::byte* local;
    std::uint64_t shift = 0;  // Any number. It shortens the first piece and the first stretch.
    std::vector<std::array<std::byte, kSeamBytes>> seams;  // What each piece but the last has read of the next.
    std::uint64_t cut(std::uint64_t index) const;
  };
  Status get_odd_row(const Target& target, const OddRow& row, std::byte* local);  // It waits.
  Status send_seamed(const Target& target, SeamedRow& seamed, bool in_stretches, RequestId& request);

  const Attachment& attachment_;
  Buffers& buffers_;
  InFlight& in_flight_;
  Requests& requests_;
  Routes& routes_;
  DeferredWrites& deferred_;
};

}  // namespace ferry
