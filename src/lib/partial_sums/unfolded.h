// How an heir reads a segment whose phase has not ended. Nobody writes any more, but the fold may have begun.
#pragma once

#include "lib/partial_sums/slots.h"

namespace ferry {

// A get that adds the partial sums. It gives FERRY_ERR_STATE if some may be lost or freed. Throws std::bad_alloc.
Status get_unfolded(Rma& rma, const Target& home, const Patch& patch);

}  // namespace ferry
