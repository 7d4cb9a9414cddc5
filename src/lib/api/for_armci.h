// A call that libarmci needs. It is no part of the public interface.
#pragma once

#include "ferry.h"

#pragma GCC visibility push(default)
extern "C" {

// As ferry_accumulate, but the elements may lie at any offset. Repairs, partial sums and receipts work in blocks, and
// such an element may lie in two. So it gives FERRY_ERR_STATE unless the segment is unmirrored, has no exact sums, and
// is in no phase or pool.
ferry_status ferry_accumulate_misaligned(ferry_address to, const void* from, size_t bytes, ferry_type type,
                                         const void* scale, ferry_request* request);
}
#pragma GCC visibility pop
