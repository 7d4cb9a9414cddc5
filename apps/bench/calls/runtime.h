// What the harness needs of the runtime beneath a program's rows. Each program links one: ferry, libarmci or MPI.
#pragma once

#include <span>

#include "bench/calls/rows.h"

namespace calls::runtime {

int rank();
int ranks();

// All of these are collective.
void barrier();
double largest(double value);
void allocate(std::size_t doubles);  // The memory that every row works on.
void release();
// Chooses that memory for the next row, and describes the scene's transfer in the runtime's own terms.
void aim(Scene& scene, Place place);
// The start of the caller's own part of it.
void store(std::span<const double> values);
void load(std::span<double> values);

}  // namespace calls::runtime
