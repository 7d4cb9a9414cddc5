// Remote memory access, put together. This only owns the parts; each may use those above it.
//
// Whatever is built on gets and writes takes one of these, as mutexes, collectives and partial sums do.
#pragma once

#include "lib/rma/flush.h"
#include "lib/rma/get.h"

namespace ferry {

struct Rma {
  Rma(const Attachment& attachment, const SegmentTable& segments, Buffers& buffers)
      : in_flight(attachment),
        requests(in_flight, buffers),
        routes(attachment, segments, in_flight),
        pieces(attachment, in_flight, routes),
        deferred(attachment, pieces),
        reader(attachment, buffers, in_flight, requests, routes, deferred),
        writer(attachment, pieces, deferred),
        flusher(attachment, in_flight, deferred, writer) {}

  InFlight in_flight;
  Requests requests;
  Routes routes;
  PieceWriter pieces;
  DeferredWrites deferred;
  Reader reader;
  Writer writer;
  Flusher flusher;
};

}  // namespace ferry
