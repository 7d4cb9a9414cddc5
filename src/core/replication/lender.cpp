#include "core/replication/lender.h"

#include "base/data/checksum.h"
#include "base/debug/check.h"
#include "memory/pages/pages.h"

namespace ferry {

bool Lender::answer(NodeId to, const Action& get, wire::Data reply) {
  const bool is_one_large_range = get.runs == 0 && !get.has(Action::receipts) && get.bytes >= context_.limits.lend_from;
  if (!is_one_large_range || to == context_.self || !context_.outbox.can_lend(to) || !have_ranks_left()) return false;
  const Bytes bytes(copy_.find(get.segment, get.offset + get.bytes) + get.offset, get.bytes);
  const wire::Repay repay = repay_of(reply);
  std::byte* const page = page_around(get.segment, bytes);
  // A node that has restarted uses its tags again, and must not repay what its former self may yet read.
  const auto is_namesake = [&](const LentReply& loan) { return loan.to == to && loan.repay == repay; };
  reply.lent = page != nullptr && has_room_for_loan() && std::ranges::none_of(loans_, is_namesake);
  Message message = reply;
  message.payload_checksum = checksum_for(get, bytes);
  if (reply.lent) {
    loans_.push_back({to, repay, get.segment, page, context_.outbox.now()});
    ++context_.lent_replies;
    context_.outbox.lend(to, message, bytes);
  } else {
    context_.outbox.send(to, message, bytes);
  }
  return true;
}

void Lender::repay(NodeId from, const wire::Repay& repay) {
  context_.lent_replies -=
      std::erase_if(loans_, [&](const LentReply& loan) { return loan.to == from && loan.repay == repay; });
}

// The copy may have been the primary's. Its gate stays closed, so a rank that has left cannot come back.
bool Lender::have_ranks_left() {
  FERRY_CHECK(copy_.gate().opening.load(std::memory_order_relaxed) == 0);
  return have_ranks_left_ = have_ranks_left_ || (!copy_.has_shadows() && !copy_.is_occupied());
}

std::uint64_t Lender::checksum_for(const Action& get, Bytes bytes) {
  std::vector<KnownSum>& sums = sums_[get.segment];
  if (sums.empty()) sums.resize(copy_.segments().at(get.segment) / kLendFrom + 1);
  KnownSum& known = sums[get.offset / kLendFrom];
  if (known.offset != get.offset || known.bytes != get.bytes) known = {get.offset, get.bytes, checksum_of(bytes)};
  return known.checksum;
}

// Null unless the bytes lie in one page that belongs to this segment alone. See LendablePage for why it must be huge.
std::byte* Lender::page_around(SegmentId segment, Bytes bytes) const {
  const std::uint64_t size = context_.limits.lending.page_bytes;
  const std::uint64_t start = raw(context_.memory.place_of(copy_.find(segment, 0)));
  const std::uint64_t end = start + round_up(copy_.segments().at(segment), kPageBytes);
  const std::uint64_t first = raw(context_.memory.place_of(bytes.data())), page = first - first % size;
  const bool fits = start <= page && page + size <= end && first + bytes.size() <= page + size;
  return fits ? context_.memory.at(Place{page}) : nullptr;
}

// A lane has few loans open, since one turn may have to recall all. Those of lost replies would stay for ever.
bool Lender::has_room_for_loan() {
  if (replies_to_copy_ > 0) {
    --replies_to_copy_;
    return false;
  }
  if (context_.lent_replies < context_.limits.lending.most_loans) return true;
  if (!loans_.empty() && context_.outbox.now() > loans_.front().at + context_.view->rules().lease)
    replace(loans_.front().page);
  return false;
}

void Lender::recall(SegmentId segment) {
  const auto is_affected = [segment](SegmentId other) { return slot_of(other) == slot_of(segment); };
  if (std::erase_if(sums_, [&](const auto& entry) { return is_affected(entry.first); }) == 0) return;
  for (auto loan = loans_.end();
       (loan = std::ranges::find_if(loans_, is_affected, &LentReply::segment)) != loans_.end();)
    replace(loan->page);
}

void Lender::recall_all() {
  while (!sums_.empty()) recall(sums_.begin()->first);
  FERRY_CHECK(loans_.empty());
}

// Ranks that copy from the page meanwhile may see zeros, but then find that the copy was closed.
void Lender::replace(std::byte* page) {
  context_.lent_replies -= std::erase_if(loans_, [page](const LentReply& loan) { return loan.page == page; });
  replies_to_copy_ += context_.limits.lending.copies_per_recall;
  if (planted(Bug::write_into_lent_page)) return;
  copy_.close_mirror();
  const std::vector<std::byte> bytes(page, page + context_.limits.lending.page_bytes);
  discard_pages(page, bytes.size());
  (void)reserve_pages(page, bytes.size());  // For speed. The copy below would fault the pages in.
  std::memcpy(page, bytes.data(), bytes.size());
}

}  // namespace ferry
