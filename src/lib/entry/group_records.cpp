#include "lib/entry/group_records.h"

#include <numeric>
#include <set>

#include "lib/collectives/late_writes.h"
#include "lib/collectives/untold_sums.h"

namespace ferry {
namespace {

// Every rank has zeros where the others have anything.
Status merge(Rounds& rounds, MutableBytes rest) {
  while (!rest.empty()) {
    const MutableBytes some = rest.first(std::min(rest.size(), rounds.room()));
    if (const Status status = rounds.run(Combine::bitwise_or, some)) return status;
    rest = rest.subspan(some.size());
  }
  return FERRY_OK;
}

// In the order of the ranks. It has gaps if one has failed meanwhile.
Status join_all(const Attachment& attachment, Rounds& rounds, Bytes mine, std::vector<std::byte>& all) {
  const std::uint32_t me = raw(attachment.rank());
  std::vector<std::uint64_t> ends(attachment.ranks());
  ends[me] = mine.size();
  if (const Status status = merge(rounds, std::as_writable_bytes(std::span(ends)))) return status;
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  all.assign(round_up(ends.back(), 8), {});
  std::ranges::copy(mine, all.data() + ends[me] - mine.size());
  const Status status = merge(rounds, all);
  all.resize(ends.back());
  return status;
}

bool is_orphan(const Rounds& rounds, const SegmentRecord& record) {
  for (const RankRun& run : record.members)
    for (std::uint32_t rank = run.first; rank < run.first + run.count; ++rank)
      if (!rounds.went_without(Rank{rank})) return false;
  return true;
}

using Naming = std::set<std::pair<std::uint32_t, SegmentId>>;

Naming naming_of_survivors(const Rounds& rounds, std::span<const SegmentRecord> records) {
  Naming naming;
  for (const SegmentRecord& record : records)
    if (!is_orphan(rounds, record))
      for (const std::uint32_t position : record.positions) naming.emplace(position, record.facts.id);
  return naming;
}

}  // namespace

Status gather_group_records(const Attachment& attachment, const SegmentTable& segments, Rounds& rounds,
                            std::span<const SegmentId> named, std::vector<SegmentRecord>& records) {
  std::vector<std::byte> all;
  std::uint32_t failures = 0;
  do {
    failures = rounds.failures();
    FieldWriter mine;
    segments.for_each([&](const Segment& segment) {
      if (!segment.team.is_all_of(attachment.ranks()) && rounds.first_survivor_of(segment.team) == attachment.rank())
        SegmentRecord(segment, named).write(mine);
    });
    if (const Status status = join_all(attachment, rounds, mine.bytes, all)) return status;
  } while (failures != rounds.failures());
  for (FieldReader reader(all); !reader.is_at_end();) records.emplace_back(reader);
  return FERRY_OK;
}

// Where the survivors have come to name other segments, so might the dead have. An orphan must not pass for those.
// One that was sealed may have been changed and sealed again, so no cache may answer for it.
bool keep_orphans(const Rounds& rounds, std::span<const SegmentRecord> earlier, const std::vector<bool>& is_for_groups,
                  std::vector<SegmentRecord>& records) {
  const Naming before = naming_of_survivors(rounds, earlier), now = naming_of_survivors(rounds, records);
  Naming changes;
  std::ranges::set_symmetric_difference(before, now, std::inserter(changes, changes.end()));
  const auto is_named = [&](SegmentId id) { return std::ranges::count(now, id, &Naming::value_type::second) > 0; };
  bool has_witness_moved = false, has_regained_all = false;
  const auto has_other_use = [&](std::uint32_t position) {
    return position >= is_for_groups.size() || !is_for_groups[position] ||
           std::ranges::count(changes, position, &Naming::value_type::first) > 0;
  };
  for (const SegmentRecord& record : earlier) {
    if (!is_orphan(rounds, record)) continue;
    SegmentRecord& kept = records.emplace_back(record);
    for (const std::uint32_t position : kept.positions)
      if (const auto at = before.lower_bound({position, {}});
          at != before.end() && at->first == position && !now.contains(*at))
        kept.claims.push_back({position, at->second});
    std::erase_if(kept.positions, has_other_use);
    const auto regained = std::erase_if(kept.claims, [&](const SegmentRecord::Claim& claim) {
      const bool is_due = now.contains({claim.position, claim.witness});
      if (is_due) kept.positions.push_back(claim.position);
      return is_due;
    });
    std::erase_if(kept.claims, [&](const SegmentRecord::Claim& claim) { return !is_named(claim.witness); });
    for (const SegmentRecord::Claim& claim : kept.claims)
      has_witness_moved |= std::ranges::count(changes, claim.witness, &Naming::value_type::second) > 0;
    has_regained_all |= regained > 0 && kept.claims.empty();
    kept.facts.is_orphan = true;
    if (kept.facts.sealing == 0) continue;
    kept.facts.sealing = rounds.number();
    kept.facts.seal = rounds.seal();
  }
  return has_witness_moved && !has_regained_all;
}

bool has_new_orphan_left_range(const Attachment& attachment, Rma& rma, const Rounds& rounds,
                               std::span<const SegmentRecord> earlier, std::uint64_t era) {
  return std::ranges::any_of(earlier, [&](const SegmentRecord& record) {
    if (record.facts.kind.sums != FERRY_SUMS_EXACT || record.facts.is_orphan || !is_orphan(rounds, record))
      return false;
    const Team members(record.members);
    Receipt question{.task = era, .inexact = true};
    members.for_each([&](Rank rank) { question.check |= writer_bit(rank); });
    const auto has_mark = [&](Rank owner) {
      return std::ranges::any_of(kShardKinds, [&](ShardKind kind) {
        const ShardId shard = shard_of(owner, kind);
        return attachment.memory().has(shard) && ask_for_tally(shard, question, rma).value_or(TaskTally{}).inexact;
      });
    };
    return members.find(has_mark).has_value();
  });
}

// They may have died halfway through, so every part is asked for.
bool was_freed(Rma& rma, const SegmentRecord& record) {
  if (!record.facts.is_orphan) return false;
  Segment segment;
  static_cast<SegmentKind&>(segment) = record.facts.kind;
  segment.id = record.facts.id;
  segment.sizes.steps = record.sizes;
  for (const RankRun& run : record.members)
    for (std::uint32_t rank = run.first; rank < run.first + run.count; ++rank) {
      const Target part{&segment, segment.shard(Rank{rank}), segment.sizes.of(Rank{rank})};
      std::byte first{};
      Status status = part.size > 0 ? FERRY_ERR_UNREACHABLE : FERRY_OK;
      const AmongRanks among_ranks(AmongRanks::Stage::midway);
      while (status == FERRY_ERR_UNREACHABLE) status = rma.reader.get(part, Patch(&first, 0, 1), nullptr);
      if (status == FERRY_ERR_BOUNDS) return true;
    }
  return false;
}

}  // namespace ferry
