// What libarmci knows between ARMCI_Init and ARMCI_Finalize.
#pragma once

#include <armci.h>

#include <string_view>

#include "base/config/settings.h"
#include "ferry.h"

// Defines PARMCI_name, in the file that defines ARMCI_name. The library itself never calls a plain name that has one.
#define FERRY_ARMCI_ALIAS(name) extern "C" decltype(ARMCI_##name) PARMCI_##name __attribute__((alias("ARMCI_" #name)));

namespace ferry::armci {

struct Job {
  int depth = 0;  // Calls of ARMCI_Init not yet matched by ARMCI_Finalize.
  Settings settings;
  ARMCI_Group world, default_group;
  int domain_size;              // Domain d has the ranks from d * domain_size on.
  ARMCI_Group domain, masters;  // The caller's domain, and the first rank of each.
  MPI_Comm silent;              // Of all ranks. No message is ever sent on it.
  MPI_Comm founding;            // Of all ranks. MPI makes groups by messages, which no program's tag may match.
};
extern Job job;

// Ends the whole job.
[[noreturn, gnu::cold]] void fail(std::string_view message, int code = 1);

// Takes over `comm`, which may be MPI_COMM_NULL.
ARMCI_Group adopt_group(MPI_Comm comm);
void drop_group(ARMCI_Group& group);

}  // namespace ferry::armci
