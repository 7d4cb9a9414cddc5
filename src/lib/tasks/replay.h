// Delivers what dead ranks had parked (lib/rma/parking.h), with its receipts, as far as no tally has it. So it may be
// repeated, by whoever comes next, after a death at any point.
//
// Only the first run of a task parks, and its copies count only until another run begins. So a cell's latest runner
// says where to look. A task that was finished then leaves its cell. If its copies cannot be read, as after two crashes
// or for lack of heap, it stays there, and is run again like any other.
#pragma once

#include "lib/partial_sums/parked_terms.h"
#include "lib/tasks/ledger.h"
#include "lib/tasks/parking_plan.h"

namespace ferry {

// For the tasks of one rank, or of all. Nothing more may arrive from their runs, and nobody may take them up meanwhile.
// It waits for as long as it takes. Unless it gives FERRY_ERR_EXPELLED, everything that it wrote is durable. After any
// other error, some copies are undelivered.
Status replay_parked(const Attachment& attachment, Rma& rma, Ledger& ledger, const ParkingPlan& plan,
                     std::uint64_t tasks, std::optional<Rank> only);

// For an heir, which delivers them only to itself. After any error, some may be missing.
Status collect_parked(const Attachment& attachment, Rma& rma, Ledger& ledger, const ParkingPlan& plan,
                      std::uint64_t tasks, ParkedTerms& terms);

}  // namespace ferry
