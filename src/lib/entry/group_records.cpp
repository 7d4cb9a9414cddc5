#include "lib/entry/group_records.h"

#include <numeric>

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

}  // namespace ferry
