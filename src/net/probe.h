// Tells a process that has ended from one that is paused or cut off, by dialling a port that it always listens on.
//
// The kernel of a paused process still accepts, and a cut gives silence or an ICMP error. Only a machine that is up and
// has no such listener answers with a reset.
#pragma once

#include "base/job/endpoint.h"
#include "base/sys/fd.h"

namespace ferry {

class Probe {
 public:
  explicit Probe(Endpoint to);
  bool was_reset() const;  // Ask once, when the answer has had time to come.
  bool was_accepted() const;
  bool is_unanswered() const;
  // Accepted, and not closed since. A probe sends nothing, so a firewall has nothing to answer with a reset.
  bool is_held_open() const;
  int socket() const { return socket_.get(); }

 private:
  Fd socket_;
  int error_ = 0;
};

// Whether the address is this machine's, and nobody listens at the port. Unlike a reset, no firewall can feign that.
bool is_free_here(Endpoint endpoint);

}  // namespace ferry
