// What the rows of collectives share. In a work "in halves", the even ranks make one group and the odd ranks another.
#pragma once

#include <algorithm>
#include <vector>

#include "bench/calls/rows.h"

namespace calls {

inline std::vector<int> half_of(const Scene& s) {
  std::vector<int> half;
  for (int rank = s.rank % 2; rank < s.ranks; rank += 2) half.push_back(rank);
  return half;
}

// Puts `source` together in `local`, from a share of each member, by allgather(mine, all, doubles). If there are too
// few doubles for that, each gives them all.
void gather_shares(Scene& s, std::size_t member, std::size_t members, auto&& allgather) {
  if (const std::size_t share = s.count / members; share > 0) {
    std::copy(s.source + share * members, s.source + s.count, s.local + share * members);
    return allgather(s.source + share * member, s.local, share);
  }
  std::vector<double> all(s.count * members);
  allgather(s.source, all.data(), s.count);
  std::copy_n(&all[(member + 1) % members * s.count], s.count, s.local);
}

void add_collective_rows();  // Those of ferry.h.

}  // namespace calls
