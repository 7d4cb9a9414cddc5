#include "lib/entry/segment_record.h"

#include "lib/partial_sums/slots.h"

namespace ferry {
namespace {

std::vector<SizeStep> steps_of(const Sizes& sizes) {
  if (sizes.dense.empty()) return {sizes.steps.begin(), sizes.steps.end()};
  std::vector<SizeStep> steps;
  for (std::uint32_t rank = 0; rank <= sizes.dense.size(); ++rank) steps.push_back({sizes.of(Rank{rank}), rank});
  return steps;
}

void adopt(const SegmentRecord& record, Segment& segment) {
  const SegmentRecord::Facts& facts = record.facts;
  static_cast<SegmentKind&>(segment) = facts.kind;
  segment.team = Team(record.members);
  segment.absent = record.absent;
  segment.sizes.own = record.sizes;
  segment.sizes.steps = segment.sizes.own;
  segment.lost = LostBlocks(record.lost, facts.has_lost_all);
  segment.accumulating = facts.accumulating;
  segment.in_pool = facts.in_pool;
  segment.seal = facts.seal;
  segment.sealing = facts.sealing;
  segment.is_firm = facts.is_firm;
  segment.id = facts.id;
}

}  // namespace

SegmentRecord::SegmentRecord(const Segment& segment, std::span<const SegmentId> named)
    : facts{.id = segment.id,
            .kind = segment,
            .sealing = segment.sealing,
            .seal = segment.seal,
            .is_firm = segment.is_firm,
            .accumulating = segment.accumulating,
            .in_pool = segment.in_pool,
            .has_lost_all = segment.lost.are_all()},
      members(segment.team.runs),
      absent(segment.absent),
      sizes(steps_of(segment.sizes)),
      lost(segment.lost.listed()) {
  for (std::uint32_t position = 0; position < named.size(); ++position)
    if (named[position] == facts.id) positions.push_back(position);
  if (!segment.partial_sums) return;
  const PartialPlan& plan = segment.partial_sums->plan();
  facts.scratch = segment.partial_sums->scratch().id;
  facts.failures = plan.failures;
  facts.sets = plan.sets;
  for (const Hosts& some : plan.nodes) hosts.insert(hosts.end(), some.begin(), some.end());
}

SegmentRecord::SegmentRecord(FieldReader& from)
    : facts(from.take<Facts>()),
      members(from.take_list<RankRun>()),
      absent(from.take_list<Rank>()),
      sizes(from.take_list<SizeStep>()),
      lost(from.take_list<LostBlocks::Block>()),
      hosts(from.take_list<Rank>()),
      positions(from.take_list<std::uint32_t>()),
      claims(from.take_list<Claim>()) {}

void SegmentRecord::write(FieldWriter& to) const {
  to.add(facts);
  to.add_list(members);
  to.add_list(absent);
  to.add_list(sizes);
  to.add_list(lost);
  to.add_list(hosts);
  to.add_list(positions);
  to.add_list(claims);
}

bool SegmentRecord::is_for(Rank rank) const { return is_among(members, rank); }

std::vector<SegmentId> named_for(Rank rank, std::span<const SegmentRecord> records, std::size_t count) {
  std::vector<SegmentId> named(count);
  for (const SegmentRecord& record : records)
    for (const std::uint32_t position : record.positions)
      if (record.is_for(rank)) named[position] = record.facts.id;
  return named;
}

void adopt(std::span<const SegmentRecord> records, const Attachment& attachment, Rma& rma, SegmentTable& segments) {
  for (const SegmentRecord& record : records)
    if (record.is_for(attachment.rank())) adopt(record, segments.free_entry(slot_of(record.facts.id)));
  for (const SegmentRecord& record : records) {
    const SegmentRecord::Facts& facts = record.facts;
    Segment* scratch = segments.find(facts.scratch);
    if (scratch == nullptr) continue;
    auto sums = std::make_shared<PartialSums>(attachment, rma,
                                              PartialPlan(attachment, record.hosts, facts.sets, facts.failures));
    sums->keep_in(*scratch);
    segments.find(facts.id)->partial_sums = std::move(sums);
  }
}

}  // namespace ferry
