// For the programs whose runtime is ferry's own interface.
#pragma once

#include "bench/calls/rows.h"
#include "common/patient.h"

namespace calls {

inline void ok(ferry_status status) {
  if (status != FERRY_OK) apps::patient::require(status);
}

// An element of the scene's segment.
inline ferry_address at(const Scene& scene, int rank, std::size_t offset = 0) {
  return {scene.at.segment, rank, offset * sizeof(double)};
}

void add_signal_rows();

// What rows do `around` their steps. The Fortran rows use them too.
extern "C" {
ferry_segment segment_to_save();  // That of the next three: `source`, on every rank.
void make_segment_to_save(Scene& scene);
void make_save(Scene& scene);
void read_save_back(Scene& scene);  // Into `local`. It frees the segment.
}

}  // namespace calls
