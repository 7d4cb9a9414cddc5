// The rank's private record of one op in flight: what to do when it is done, and who is waiting for it.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "lib/completion/request_table.h"
#include "lib/cover.h"
#include "lib/node/deadline.h"
#include "lib/node/op_pool.h"
#include "lib/patch.h"
#include "memory/ops/horizon.h"

namespace ferry {

using Lock = std::unique_lock<std::mutex>;  // Of InFlight's mutex.

// Something that carries ops while the rank itself drives it, unlike the agent, which needs no help.
// Every call is made with the lock held.
class Transport {
 public:
  // Does what can be done without waiting.
  virtual void progress() = 0;
  // If so, the op moves only during the rank's calls. One that meets silence is passed to the agent.
  virtual bool has(const Op& op) const = 0;
  // Returns false at once if the op is not here any more. Otherwise waits for at most `limit`, without the lock.
  virtual bool wait(Lock& lock, Op& op, Duration limit) = 0;
  // Returns whether the op was here. If so, nothing will touch it or its buffers again.
  virtual bool cancel(Op& op) = 0;

 protected:
  ~Transport() = default;
};

// Takes the data of a get that fetched something other than exactly the caller's rows.
class GetHandler {
 public:
  virtual void on_data(const Op& op, Bytes data, const Piece& wanted) = 0;

 protected:
  ~GetHandler() = default;
};

struct PendingOp {
  enum class Kind : std::uint8_t {
    get,            // Its data is copied to `rows`.
    get_in_place,   // The agent writes its data straight into a registered buffer.
    copied_get,     // The rank has read the bytes itself. Its op counts as done, and is sent only if its ticket fails.
    relayed_write,  // The agent has it, and it may not be applied yet.
    logged_write,   // This rank has applied it in shared memory, and it waits only for the mirror.
    control,        // Defines, reserves or drops a segment. Only its request hears how it went.
    collective,     // Its outcome goes to `handler`.
  };
  // The value with which a logged exact sum comes back, unless it had to be applied anew on another copy.
  static constexpr std::int64_t kAppliedHere = 1;

  bool is_get() const { return kind == Kind::get || kind == Kind::get_in_place || kind == Kind::copied_get; }
  bool lacks_only_proof() const { return ticket && op->is_done() && op->result.status == FERRY_OK; }
  bool is_relayed_write() const { return kind == Kind::relayed_write || kind == Kind::control; }
  bool is_write() const { return is_relayed_write() || kind == Kind::logged_write; }
  bool is_diverted() const { return is_write() && destination != slot.shard; }
  bool is_sum_of(std::uint32_t cell) const {
    return is_write() && !op->action.receipt.is_empty() && op->action.receipt.cell == cell;
  }

  OpSlot slot;
  Op* op;
  std::byte* buffer;  // The op's payload.
  Kind kind;
  std::uint64_t serial;  // Counts up, in the order in which ops were issued.
  RequestId request;
  ShardId destination;           // As Write::destination. A flush of its owner covers this op.
  std::uint32_t node_failed_at;  // Of its shard's owner, before it was issued.

  std::vector<Rows> rows;  // Empty, and without a handler, if nobody wants the data any more.
  GetHandler* handler;     // Or null, for a plain copy.
  std::unique_ptr<std::byte[]> guess;  // Of a get that has one (memory/ops/guess.h).
  Transport* transport;    // Or null, for the agent. It may have passed the op on to the agent since.
  // What a logged exact sum met. It counts only if the op comes back with kAppliedHere. Otherwise this node's copy had
  // been deposed and may have held anything, and the op's own status is the true one.
  Status local_warning;
  bool is_range_checked;  // As in Write.
  bool drops_old_value;   // An atomic that may tell its caller nothing, and so needs a flush as a put does.

  GetTicket ticket;    // Of a get that is not complete without it.
  Instant ticket_due;  // If it can lapse, the agent gets the op then.

  Cover cover;
  Instant issued_at;  // Of a task's sum or a parked copy. Otherwise kNever.
  bool is_held;       // See held_writes.cpp. Its slot then only names its shard.
  // Its payload, while it is held, or if a lane may add to the one in its buffer.
  std::vector<std::byte> copy;

  // No request in the node's queue is ahead of an op that is on the rank's own socket, or lacks only a proof.
  Waiting waiting() const {
    const bool is_on_socket = transport != nullptr && transport->has(*op);
    return is_on_socket || lacks_only_proof() ? Waiting::outside_queue : Waiting::in_queue;
  }
};

}  // namespace ferry
