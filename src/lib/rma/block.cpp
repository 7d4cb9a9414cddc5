#include "lib/rma/block.h"

#include "base/data/checksum.h"
#include "lib/rma/mutex_word.h"

namespace ferry {
namespace {

constexpr std::size_t kCheckBytes = 1 * MiB;  // Several pieces are under way, and all still fit the processor's cache.

bool are_equal(Bytes a, Bytes b) { return a.data() == b.data() || std::memcmp(a.data(), b.data(), a.size()) == 0; }

}  // namespace

Block::Block(const Attachment& attachment, Rma& rma, const Target& target, const PartRange& range, std::byte* copy,
             bool writes, int& conflict)
    : attachment_(attachment),
      rma_(rma),
      target_(target),
      range_(range),
      copy_(copy),
      expected_(copy, copy + (writes ? range.size() : 0)),
      conflict_(conflict),
      earlier_waived_sums_(rma.in_flight.write_errors().waived_sums()) {}

Status Block::check(const PartRange& some) { return compare(some.within(owned_from_, range_.end)); }

// A block that only reads bars neither a free nor a phase. In a phase this may or may not find the sums.
Status Block::compare(const PartRange& owned) {
  const Segment* segment = rma_.segments.find(range_.segment);
  if (owned.size() == 0 || is_being_freed_ || segment == nullptr) return FERRY_OK;
  if (segment->lost.meet(owner_of(range_.shard), owned.begin, owned.size()))
    return explain(FERRY_ERR_LOST, "partial sums for those bytes");
  const auto found = std::make_unique_for_overwrite<std::byte[]>(std::min(owned.size(), kCheckBytes));
  for (std::uint64_t next = owned.begin; next < owned.end && !has_conflict(); next += kCheckBytes) {
    const PartRange step = owned.within(next, next + kCheckBytes);
    if (const Status status = rma_.reader.get(target_, Patch(found.get(), next, step.size()), nullptr)) return status;
    if (!are_equal(expected(step), {found.get(), step.size()}) && !take_marks(step, found.get())) note_conflict();
  }
  return FERRY_OK;
}

// The mark is in the last byte of the word.
bool Block::ends_held_mutex(std::uint64_t offset) {
  static_assert(std::endian::native == std::endian::little && kMutexMarkAt == 56);
  if (offset % 8 != 7 || offset - 7 < range_.begin) return false;
  const MutexWord word(load<std::int64_t>(expected(range_.within(offset - 7, offset + 1)).data()));
  return word.is_held_in(attachment_, range_.segment);
}

bool Block::has_held_mutex(const PartRange& some) {
  for (std::uint64_t offset = some.begin | 7; offset < some.end; offset += 8)
    if (ends_held_mutex(offset)) return true;
  return false;
}

// Says whether marks are all that differs.
bool Block::take_marks(const PartRange& some, const std::byte* found) {
  const Bytes before = expected(some);
  for (std::size_t i = 0; i < some.size(); ++i) {
    if (found[i] == before[i]) continue;
    const std::uint64_t offset = some.begin + i;
    if (std::uint64_t(found[i] ^ before[i]) > kHighestMutexMark || !ends_held_mutex(offset)) return false;
    if (std::byte& copied = copy_[offset - range_.begin]; copied == before[i]) copied = found[i];
    if (!expected_.empty()) *expected_at(offset) = found[i];
  }
  return true;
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
  if (const Status status = put(element, true)) return status;
  std::ranges::copy(copied(element), expected_at(element.begin));
  return FERRY_OK;
}

Status Block::put(const PartRange& piece, bool is_early) {
  if (has_conflict()) return FERRY_OK;
  Write write{range_.shard, describe_put(*target_.segment)};
  write.model.expect(checksum_of(expected(piece)));
  const Rows row{{piece.begin, 0, std::uint32_t(piece.size()), 1}, const_cast<std::byte*>(copied(piece).data()), 0};
  std::list<Put> entry(1);  // Made first, since nothing may fail once the put is accepted.
  Put& put = entry.front();
  if (!is_early) put.may_repeat = piece;
  if (const Status status = rma_.writer.put_if_expected(write, Piece(row), &put.was_refused, put.request))
    return status;
  const std::lock_guard lock(puts_mutex_);
  puts_.splice(puts_.end(), entry);
  return FERRY_OK;
}

// The primary's checksum includes marks. A mark rises only a few times, so the repeats soon end.
Status Block::settle_refusal(const PartRange& piece) {
  if (!has_held_mutex(piece)) return note_conflict(), FERRY_OK;
  if (const Status status = compare(piece)) return status;
  return put(piece);
}

Status Block::end() {
  Status status = FERRY_OK;
  while (owned_from_ < range_.end && status == FERRY_OK) {
    const std::uint64_t next = aligned_cut(owned_from_, expected_.empty() ? kCheckBytes : kMaxPayload);
    const PartRange piece = range_.within(owned_from_, next);
    status = has_stores(piece) ? put(piece) : check(piece);
    if (status == FERRY_OK) owned_from_ = next;
  }
  if (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_NO_MEMORY) return status;
  for (; !puts_.empty(); puts_.pop_front()) {
    Put& put = puts_.front();
    Status answer = put.was_refused == 0 ? rma_.requests.wait(put.request, Timeout::usual(attachment_)) : FERRY_OK;
    if (answer == FERRY_ERR_TIMEOUT) return refuse_if_timed_out(answer, attachment_, range_.shard);
    if (put.was_refused != 0) {
      answer = settle_refusal(put.may_repeat);
      if (answer == FERRY_ERR_UNREACHABLE || answer == FERRY_ERR_NO_MEMORY) return answer;
    }
    if (!is_done(answer)) status = answer;  // A flush gives the warnings, as after any put.
  }
  // Nothing is asked of the target after a conflict, which would say that the other rank's writes are kept.
  const Segment* segment = rma_.segments.find(range_.segment);
  if (has_conflict() && segment != nullptr && attachment_.is_lost(*segment, owner_of(range_.shard)))
    return explain_if_possible(FERRY_ERR_LOST, [&] { return attachment_.describe(range_.shard); });
  return status;
}

}  // namespace ferry
