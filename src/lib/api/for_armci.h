// Calls that libarmci needs. They are no part of the public interface.
#pragma once

#include "ferry.h"

#pragma GCC visibility push(default)
extern "C" {

// As ferry_accumulate, but the elements may lie at any offset. Repairs, partial sums and receipts work in blocks, and
// such an element may lie in two. So it gives FERRY_ERR_STATE unless the segment is unmirrored, has no exact sums, and
// is in no phase or pool.
ferry_status ferry_accumulate_misaligned(ferry_address to, const void* from, size_t bytes, ferry_type type,
                                         const void* scale, ferry_request* request);

// Off is for a caller whose job ends at any loss. Its event log then need not outlive the first node's agent.
void ferry_want_standby(int on);

// For a caller whose programs cannot seal. Large gets that repeat then come with guesses (lib/routes/guesses.h).
void ferry_want_guesses(void);

// A profile counts the thread's time between these as a wait for other ranks in `call`, a literal. With null, it does
// not count that time at all.
void ferry_profile_begin_wait(const char* call);
void ferry_profile_end_wait();
}
#pragma GCC visibility pop
