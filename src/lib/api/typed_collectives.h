// Collectives for the bindings, whose arrays have types. These are no part of the public interface.
#pragma once

#include "ferry.h"

#pragma GCC visibility push(default)
extern "C" {

// With negative `members`, it is for the whole job. `kind` stands for the type and the shape, and must be the same on
// all ranks. In the first two, others may make the public call, which knows no types.
ferry_status ferry_alloc_typed(const int* ranks, int members, uint64_t kind, size_t bytes,
                               const ferry_alloc_options* options, ferry_segment* segment);
ferry_status ferry_restore_typed(uint64_t kind, const char* path, ferry_segment* segment);
ferry_status ferry_allreduce_typed(const int* ranks, int members, uint64_t kind, void* values, size_t count,
                                   ferry_type type, ferry_reduction reduction);
ferry_status ferry_broadcast_typed(const int* ranks, int members, uint64_t kind, void* data, size_t bytes, int root);
ferry_status ferry_allgather_typed(const int* ranks, int members, uint64_t kind, const void* mine, void* all,
                                   size_t bytes);
}
#pragma GCC visibility pop
