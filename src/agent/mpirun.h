// The process of mpirun on this machine, if that has started this agent's ranks.
#pragma once

#include <sys/types.h>

namespace ferry {

class Mpirun {
 public:
  Mpirun();  // While the rank that has started this agent still waits for it.

  // It has ended, and nobody reads the standard error that this agent has from that rank. Never true in doubt.
  bool has_gone() const;

 private:
  pid_t pid_ = 0;
};

}  // namespace ferry
