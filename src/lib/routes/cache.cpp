#include "lib/routes/cache.h"

namespace ferry {
namespace {

CacheKey key_of(const Target& target, std::uint64_t offset) {
  const std::uint64_t start = offset / Cache::kLineBytes * Cache::kLineBytes;
  return {target.segment->id, target.segment->sealing, start, raw(owner_of(target.shard))};
}

CacheKey key_of(const Target& target, const Piece& piece) { return key_of(target, piece.rows[0].remote.offset); }

}  // namespace

CacheRoute::CacheRoute(const Attachment& attachment, const SegmentTable& segments)
    : attachment_(attachment), cache_(attachment.memory(), [&segments](SegmentId id, std::uint64_t sealing) {
        const Segment* segment = segments.find(id);
        return segment != nullptr && segment->sealing == sealing;
      }) {}

bool CacheRoute::has(const Target& target, std::uint64_t offset) const { return cache_.has(key_of(target, offset)); }

// A node that has been expelled may have missed an unsealing, so a hit counts only while this one is known not to be.
// But nobody misses the end of a firm seal.
bool CacheRoute::get(const Target& target, const Piece& piece) {
  const NodeMemory& memory = attachment_.memory();
  const CacheKey key = key_of(target, piece);
  const auto copy = [&](const std::byte* line) {
    const sanitizer::OptimisticReads optimistic;
    piece.copy_from(line, key.start);
  };
  const bool hit =
      cache_.read(key, copy) && (is_surely_firm(*target.segment) || Clock::now() < memory.header().in_job_until.load());
  LocalRank& local_rank = memory.local_rank(attachment_.local_rank());
  auto& counter = hit ? local_rank.cache_hits : local_rank.cache_misses;
  counter.fetch_add(1, std::memory_order_relaxed);
  return hit;
}

std::optional<Run> CacheRoute::line_to_fetch(const Target& target, const Piece& piece) const {
  const CacheKey key = key_of(target, piece);
  const std::uint32_t line_bytes = std::min(Cache::kLineBytes, target.size - key.start);
  const bool is_small_part = piece.bytes < line_bytes / 2;
  if (!cache_.wants(key, is_small_part)) return std::nullopt;
  return Run{key.start, 0, line_bytes, 1};
}

void CacheRoute::on_data(const Op& op, Bytes line, const Piece& wanted) {
  const CacheKey key{op.action.segment, op.sealing, op.action.offset, raw(owner_of(op.shard))};
  wanted.copy_from(line.data(), key.start);
  try {
    cache_.insert(key, line);
  } catch (const std::bad_alloc&) {
    // The get is complete without it.
  }
}

}  // namespace ferry
