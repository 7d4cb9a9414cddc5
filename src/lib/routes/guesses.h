// Guesses for gets of unsealed memory (memory/ops/guess.h), from the node's cache. Thread-safe.
//
// A piece that the node has asked for several times is kept there, in as many lines as it needs. One that has changed
// is thrown out, and must earn its place again.
#pragma once

#include "lib/completion/pending_op.h"
#include "lib/node/attachment.h"
#include "memory/node/cache.h"

namespace ferry {

class Guesses final : public GetHandler {
 public:
  Guesses(const Attachment& attachment, Cache& cache) : attachment_(attachment), cache_(cache) {}

  // It is for programs that cannot seal. Others would only pay for the memory, and for the guesses that are wrong.
  // It holds for the whole process.
  static void turn_on();

  // Counts the request. If this is true, the get must land in its op's buffer, and be given to `attend`.
  bool concerns(ShardId shard, const Action& get, const Piece& piece);
  // Once the op has its action and rows. The get is given a guess if there is one, and otherwise its data will be kept.
  void attend(PendingOp& get);

 private:
  void on_data(const Op& op, Bytes data, const Piece& wanted) override;

  const Attachment& attachment_;
  Cache& cache_;
  static inline std::atomic<bool> is_on_ = false;
  static inline std::atomic<std::uint64_t> seed_ = 0;
};

}  // namespace ferry
