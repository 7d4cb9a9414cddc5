// Remote memory access, put together. Each part may use those above it.
//
// Whatever is built on gets and writes takes one of these, as mutexes, collectives and partial sums do.
#pragma once

#include "lib/rma/flush.h"
#include "lib/rma/get.h"
#include "lib/rma/plain_writes.h"

namespace ferry {

// An atomic whose wait has timed out is kept here, to be resumed rather than repeated. It must not move meanwhile.
struct Resumable {
  RequestId request{};
  std::int64_t old = 0;
};

struct Rma {
  Rma(const Attachment& attachment, const SegmentTable& segments, Buffers& buffers)
      : segments(segments),
        in_flight(attachment),
        requests(in_flight, buffers),
        routes(attachment, segments, in_flight),
        parking(attachment, in_flight, requests, routes.via_agent),
        pieces(attachment, in_flight, routes, parking),
        deferred(attachment, pieces),
        reader(attachment, buffers, in_flight, requests, routes, deferred),
        writer(attachment, pieces, deferred),
        flusher(attachment, in_flight, routes.via_agent, parking, deferred, writer) {}

  // Makes the atomic, or resumes the one that `call` holds, and waits for its old value.
  Status atomic(const Target& target, const Action& action, AtomicOperands operands, Resumable& call, Timeout timeout) {
    if (call.request == RequestId::none) {
      const Status status =
          writer.atomic(target, action, operands, &call.old, call.request, target.segment->has_tallies());
      if (call.request == RequestId::none) return status;
    }
    const Status status = requests.wait(call.request, timeout);
    if (status != FERRY_ERR_TIMEOUT) call.request = RequestId::none;
    return status;
  }

  const SegmentTable& segments;
  PlainWrites plain_writes;
  InFlight in_flight;
  Requests requests;
  Routes routes;
  Parking parking;
  PieceWriter pieces;
  DeferredWrites deferred;
  Reader reader;
  Writer writer;
  Flusher flusher;
};

}  // namespace ferry
