// The route for sealed memory on other nodes: the node's cache (memory/node/cache.h). Thread-safe.
//
// A miss takes another route. If the cache wants the line, that get asks for all of it, and on_data receives it.
#pragma once

#include "lib/completion/pending_op.h"
#include "lib/node/attachment.h"
#include "lib/node/segment.h"
#include "memory/node/cache.h"

namespace ferry {

// Once this rank has entered an unsealing, the others may finish it at any time.
inline bool is_surely_firm(const Segment& segment) { return !segment.is_in_doubt && segment.is_firm; }

class CacheRoute final : public GetHandler {
 public:
  CacheRoute(const Attachment& attachment, const SegmentTable& segments);

  Cache& lines() { return cache_; }
  void grow() { cache_.grow(); }
  bool has(const Target& target, std::uint64_t offset) const;  // That line, at this moment.

  // These two are for a piece that lies within one line. After a miss, the caller's rows may hold anything.
  bool get(const Target& target, const Piece& piece);
  // The range of the piece's line, if the cache would keep it.
  std::optional<Run> line_to_fetch(const Target& target, const Piece& piece) const;

 private:
  void on_data(const Op& op, Bytes line, const Piece& wanted) override;

  const Attachment& attachment_;
  Cache cache_;
};

}  // namespace ferry
