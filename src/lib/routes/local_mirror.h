// The route for gets of a sealed segment whose mirror is on this node: the rank loads the bytes by itself.
#pragma once

#include "lib/node/attachment.h"
#include "lib/node/segment.h"
#include "lib/patch.h"
#include "memory/shard/mirror_path.h"

namespace ferry {

class LocalMirrorRoute {
 public:
  explicit LocalMirrorRoute(const Attachment& attachment) : attachment_(attachment) {}

  MirrorPath path_to(const Target& target, std::uint64_t reach) const {
    return MirrorPath(attachment_.memory(), target.shard, target.segment->id, reach, target.segment->seal);
  }

  // If this fails, the caller's rows may hold anything.
  static bool get(const MirrorPath& path, const Piece& piece) {
    const sanitizer::OptimisticReads optimistic;
    piece.copy_from(path.base(), 0);
    return path.may_trust(Clock::now);
  }

 private:
  const Attachment& attachment_;
};

}  // namespace ferry
