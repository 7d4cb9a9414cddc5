// How an heir reads a segment whose phase has not ended. Nobody writes any more, but the fold may have begun.
#pragma once

#include "lib/partial_sums/parked_terms.h"
#include "lib/partial_sums/slots.h"

namespace ferry {

// A get that adds the partial sums, and what is parked. It gives FERRY_ERR_STATE if some may be lost or freed, or a
// total is rounded. Throws std::bad_alloc.
Status get_unfolded(Rma& rma, const ParkedTerms& parked, const Target& home, const Patch& patch);

}  // namespace ferry
