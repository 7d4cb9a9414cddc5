#include "lib/rma/block.h"

#include "base/data/checksum.h"

namespace ferry {
namespace {

constexpr std::size_t kCheckBytes = 1 * MiB;  // Several pieces are under way, and all still fit the processor's cache.

bool are_equal(Bytes a, Bytes b) { return a.data() == b.data() || std::memcmp(a.data(), b.data(), a.size()) == 0; }

}  // namespace

Block::Block(Rma& rma, const Target& target, const PartRange& range, const std::byte* copy, bool writes, int& conflict)
    : rma_(rma),
      target_(target),
      range_(range),
      copy_(copy),
      expected_(copy, copy + (writes ? range.size() : 0)),
      conflict_(conflict),
      earlier_waived_sums_(rma.in_flight.write_errors().waived_sums()) {}

// A block that only reads bars neither a free nor a phase. In a phase this may or may not find the sums.
Status Block::check(const PartRange& some) {
  const PartRange owned = some.within(owned_from_, range_.end);
  const Segment* segment = rma_.segments.find(range_.segment);
  if (owned.size() == 0 || is_being_freed_ || segment == nullptr) return FERRY_OK;
  if (segment->lost.meet(owner_of(range_.shard), owned.begin, owned.size()))
    return explain(FERRY_ERR_LOST, "partial sums for those bytes");
  const auto found = std::make_unique_for_overwrite<std::byte[]>(std::min(owned.size(), kCheckBytes));
  for (std::uint64_t next = owned.begin; next < owned.end && !has_conflict(); next += kCheckBytes) {
    const PartRange step = owned.within(next, next + kCheckBytes);
    if (const Status status = rma_.reader.get(target_, Patch(found.get(), next, step.size()), nullptr)) return status;
    if (!are_equal(expected(step), {found.get(), step.size()})) note_conflict();
  }
  return FERRY_OK;
}

bool Block::has_stores(const PartRange& some) { return !are_equal(copied(some), expected(some)); }

bool Block::overrules_target(const PartRange& sum) {
  if (has_conflict() || !has_stores(sum)) return false;
  has_overruled_ = true;
  return true;
}

void Block::restore_warnings() {
  if (rma_.in_flight.write_errors().waived_sums() != earlier_waived_sums_)
    rma_.flusher.report_later(range_.shard, FERRY_ERR_INEXACT);
}

Status Block::put_early(const PartRange& element) {
  if (element.begin < owned_from_ || !has_stores(element)) return FERRY_OK;
  if (const Status status = put(element)) return status;
  std::ranges::copy(copied(element), expected_at(element.begin));
  return FERRY_OK;
}

Status Block::put(const PartRange& piece) {
  if (has_conflict()) return FERRY_OK;
  Write write{range_.shard, describe_put(*target_.segment)};
  write.model.expect(checksum_of(expected(piece)));
  const Rows row{{piece.begin, 0, std::uint32_t(piece.size()), 1}, const_cast<std::byte*>(copied(piece).data()), 0};
  std::list<Put> entry(1);  // Made first, since nothing may fail once the put is accepted.
  Put& put = entry.front();
  if (const Status status = rma_.writer.put_if_expected(write, Piece(row), &put.was_refused, put.request))
    return status;
  const std::lock_guard lock(puts_mutex_);
  puts_.splice(puts_.end(), entry);
  return FERRY_OK;
}

Status Block::end(const Attachment& attachment) {
  Status status = FERRY_OK;
  while (owned_from_ < range_.end && status == FERRY_OK) {
    const std::uint64_t next = aligned_cut(owned_from_, expected_.empty() ? kCheckBytes : kMaxPayload);
    const PartRange piece = range_.within(owned_from_, next);
    status = has_stores(piece) ? put(piece) : check(piece);
    if (status == FERRY_OK) owned_from_ = next;
  }
  if (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_NO_MEMORY) return status;
  for (; !puts_.empty(); puts_.pop_front()) {
    const Status answer = rma_.requests.wait(puts_.front().request, Timeout::usual(attachment));
    if (answer == FERRY_ERR_TIMEOUT) return refuse_if_timed_out(answer, attachment, range_.shard);
    if (!is_done(answer)) status = answer;  // A flush gives the warnings, as after any put.
    if (puts_.front().was_refused != 0) note_conflict();
  }
  // Nothing is asked of the target after a conflict, which would say that the other rank's writes are kept.
  const Segment* segment = rma_.segments.find(range_.segment);
  if (has_conflict() && segment != nullptr && attachment.is_lost(*segment, owner_of(range_.shard)))
    return explain_if_possible(FERRY_ERR_LOST, [&] { return attachment.describe(range_.shard); });
  return status;
}

}  // namespace ferry
