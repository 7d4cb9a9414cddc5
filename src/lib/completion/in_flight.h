// The rank's side of every op that the agent has: what to do when it is done, and who is waiting for it.
// One mutex guards it all. Functions need it held unless they say otherwise, and those that take the Lock drop it to
// sleep.
#pragma once

#include <deque>
#include <map>
#include <mutex>

#include "base/spinner.h"
#include "lib/node/buffers.h"
#include "lib/node/op_pool.h"
#include "lib/patch.h"
#include "lib/routes/own_socket.h"
#include "memory/cache.h"

namespace ferry {

using Lock = std::unique_lock<std::mutex>;
enum class RequestId : std::uint64_t { none };

struct Flight {
  enum class Use : std::uint8_t {
    read,           // `rows` says where its data goes.
    read_in_place,  // Into a registered buffer.
    relayed_write,
    direct_write,  // Applied already, and waiting for the mirror.
    errand,        // Defines, reserves or drops. Only its request hears how it went.
    collective,    // Its outcome is copied to `rows`.
  };
  Slot slot;
  ShardId owed;  // Whose flush covers it: the slot's shard, unless it is a partial sum for another.
  Use use;
  RequestId request;
  std::int64_t* old;  // For an atomic.
  // What a direct exact sum met. It counts only if the op comes back with the value kAppliedHere: otherwise this node's
  // copy had been deposed, and may have held anything, and the result is that of the copy where it was applied anew.
  Status warning;
  static constexpr std::int64_t kAppliedHere = 1;
  std::vector<Rows> rows;
  std::optional<CacheKey>
      line;            // A read fetches this whole line, of which `rows` are a part, and offers it to the cache.
  Shortcut* shortcut;  // For a read that set out on one. It may have been recalled since.
  std::uint64_t serial;

  bool is_read() const { return use <= Use::read_in_place; }
  bool is_write() const { return use >= Use::relayed_write && use <= Use::errand; }
};

class Ledger {
 public:
  Ledger(const Attachment& attachment, Buffers& buffers, Cache& cache);
  Lock lock() { return Lock(mutex_); }

  // ---- Issuing: begin, fill in the op and the flight, hand the op over, and then launched. ----

  // Waits for room. Gives FERRY_ERR_UNREACHABLE if none comes.
  Status begin(Lock& lock, ShardId shard, std::size_t bytes, Patience patience, Flight*& flight);
  Op& op(const Flight& flight) const { return pool_.op(flight.slot); }
  std::byte* buffer(const Flight& flight) const { return pool_.buffer(flight.slot); }
  // Hands a get over: straight to the lane that serves it where that is right and pays, or else to the agent.
  void send_get(Flight& flight, bool has_backlog);
  void launched(Flight& flight, Flight::Use use, RequestId request = {});

  // ---- Requests: each stands for any number of flights. ----

  RequestId open_request();
  bool is_open(RequestId id) const;
  // Unless it times out, this closes the request and gives the worst status of its flights.
  Status wait(Lock& lock, RequestId id, Patience patience);
  bool is_complete(RequestId id);
  void abandon(RequestId id);
  // From now on only `wait` stores the old value of this atomic, so a caller that never waits may let go of it.
  void withhold_old(RequestId id);
  // Waits for the gets from that segment whose data somebody still wants. Their requests stay open.
  Status await_reads(Lock& lock, SegmentId segment);

  // ---- Writes ----

  // Needs no lock. It may be true for writes that are done, but is never false for one that is not.
  bool may_have_relayed_writes() const { return relayed_writes_.load(std::memory_order_acquire) > 0; }
  // Whether a write to the shard is unfinished; with `relayed`, one that the direct path would overtake.
  bool has_writes(ShardId shard, bool relayed);
  // The last of them, if it is an unfinished accumulate just like this.
  bool repeats(ShardId shard, const Action& action) const;
  Status await_writes(Lock& lock, ShardId shard);
  // Both wait for the writes issued so far, to one target or to all. A flush also gives the worst that they met.
  Status await_owed(Lock& lock, std::optional<Rank> target);
  Status flush(Lock& lock, std::optional<Rank> target);
  void note(ShardId shard, Status status) noexcept;  // For the flush that covers it.

 private:
  struct Request {
    std::uint32_t generation = 0, flights = 0;
    Status status = FERRY_OK;
    bool open = false;
    std::int64_t* old = nullptr;  // Where `wait` stores `value`, if that is withheld.
    std::int64_t value = 0;
  };
  struct Writes {
    std::uint32_t all = 0, relayed = 0;
  };

  Request& request(RequestId id) { return requests_[std::uint32_t(raw(id)) - 1]; }
  void close(RequestId id);
  void count_write(const Flight& flight, int change);
  void reap();
  void land(Flight& flight);
  template <class Awaited>
  Status await(Lock& lock, Patience patience, Awaited awaited);
  void sleep_on(Lock& lock, const Flight& flight, Duration limit);

  const Attachment& attachment_;
  Buffers& buffers_;
  Cache& cache_;
  std::mutex mutex_;
  OpPool pool_;
  DirectGets direct_gets_{attachment_};
  std::deque<Flight> flights_;   // By the index of their op. Grows only as far as ops are used.
  std::vector<Flight*> flying_;  // In the order launched.
  std::size_t reads_ = 0;        // Among them.
  std::uint64_t serial_ = 0;
  std::vector<Request> requests_;
  std::vector<std::uint32_t> free_requests_;
  std::pmr::unsynchronized_pool_resource entries_;
  std::pmr::unordered_map<ShardId, Writes> writes_{&entries_};  // Of those in flying_.
  std::atomic<std::uint32_t> relayed_writes_ = 0;               // Over all shards.
  std::map<ShardId, Status> notes_;
};

}  // namespace ferry
