// Every way in which a piece can travel. route_of_get and route_of_write choose among them.
#pragma once

#include "lib/routes/cache.h"
#include "lib/routes/guesses.h"
#include "lib/routes/own_socket.h"
#include "lib/routes/shared_memory.h"
#include "lib/routes/via_agent.h"

namespace ferry {

struct Routes {
  Routes(const Attachment& attachment, const SegmentTable& segments, InFlight& in_flight)
      : shared_memory(attachment, in_flight),
        cache(attachment, segments),
        guesses(attachment, cache.lines()),
        own_socket(attachment, in_flight),
        via_agent(attachment, in_flight) {}

  SharedMemoryRoute shared_memory;
  CacheRoute cache;
  Guesses guesses;
  OwnSocketRoute own_socket;
  AgentRoute via_agent;
};

}  // namespace ferry
