// The sums that dead ranks had parked, and that never reached their targets. An heir keeps them in its own heap, and
// adds them to what it reads. Since it writes nothing, any number of heirs may do so, and die at any point.
#pragma once

#include <map>

#include "lib/rma/rma.h"

namespace ferry {

// Its functions may throw std::bad_alloc.
class ParkedTerms {
 public:
  bool is_empty() const { return rows_.empty(); }
  // They will be added in the order of these calls.
  void keep(const ParkedPiece& piece, Bytes payload);
  // Gets the bytes as if the terms had arrived. Gives FERRY_ERR_INEXACT if those take an exact sum out of its range.
  Status get(Rma& rma, const Target& target, std::uint64_t offset, MutableBytes into) const;

 private:
  struct Row {
    std::size_t turn;
    Action action;
    std::vector<std::byte> terms;
  };
  std::multimap<std::tuple<SegmentId, ShardId, std::uint64_t>, Row> rows_;  // By where they begin.
};

}  // namespace ferry
