#pragma once

#include "bench/calls/rows.h"

namespace calls {

void add_plain_rows();

double* pointer_to(const Scene& scene);  // The target's memory, which must be unmirrored and near.

}  // namespace calls
