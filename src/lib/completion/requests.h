// Waiting for, testing and giving up requests. Thread-safe, but a request belongs to one thread at a time.
#pragma once

#include "lib/completion/in_flight.h"
#include "lib/node/buffers.h"

namespace ferry {

inline bool is_live(ferry_request request) { return request.id != 0 && request.id != FERRY_REQUEST_REPORTED; }

class Requests {
 public:
  Requests(InFlight& in_flight, Buffers& buffers) : in_flight_(in_flight), buffers_(buffers) {}

  RequestId open();
  RequestId open_spare();  // See RequestTable.
  bool is_open(RequestId id);

  // These need an open request.
  // Unless it times out, this closes the request and gives the worst status of its ops.
  Status wait(RequestId id, Timeout timeout);
  // The same with no deadline, for a request that waits for ranks. Before each sleep, check() may end it for good.
  Status wait_for_ranks(RequestId id, auto check) {
    Lock lock = in_flight_.lock();
    const auto is_done = [&] { return in_flight_.reap(), in_flight_.requests()[id].unfinished_ops == 0; };
    for (const Instant began = Clock::now(); !is_done();) {
      if (const Status status = check()) return abandon(lock, id), status;
      in_flight_.sleep_on(lock, **std::ranges::find(in_flight_.ops(), id, &PendingOp::request),
                          Progress::nap(Timeout::kSlice));
      if (Progress::is_due(began) && !is_done()) Progress::make_without(lock);
    }
    return conclude(id);
  }
  // Waits until all are complete, and leaves them open. `sorted` may hold RequestId::none.
  Status await_together(std::span<const RequestId> sorted, Timeout timeout);
  bool is_complete(RequestId id);
  // The same as a wait if it is complete. Otherwise its tests together count as one wait, and so may time out.
  Status test(RequestId id, const Attachment& attachment);
  // As ferry_wait_any and ferry_wait_all. The first leaves `index` alone unless it has one to give.
  Status wait_any(std::span<ferry_request> list, Timeout timeout, int& index);
  Status wait_all(std::span<ferry_request> list, Timeout timeout, Status* statuses);

  // The program has this request, of an atomic, and may never wait for it. So if a flush comes first, or the request is
  // abandoned, the atomic counts as a write that needs a flush.
  void leave_atomic(RequestId id, ShardId shard);

  // Closes the request if it is open. Its ops go on, but touch none of the caller's memory.
  void abandon(RequestId id);
  // Waits for the gets from that segment, or from any, whose data somebody still wants. Their requests stay open.
  Status wait_for_gets(std::optional<SegmentId> segment, Timeout timeout);
  bool has_untold_loss();  // Whether the wait for some open request would give FERRY_ERR_LOST.

 private:
  // These need InFlight's lock.
  void abandon(Lock& lock, RequestId id);
  Status conclude(RequestId id);  // Closes one that is complete, and gives its status.
  Status number_list(std::span<const ferry_request> list, std::uint64_t& number);
  Status await_list(Lock& lock, std::span<ferry_request> list, Timeout timeout, auto is_enough);

  InFlight& in_flight_;
  Buffers& buffers_;
  std::uint64_t last_list_ = 0;
};

}  // namespace ferry
