#include "memory/node/receive_pool.h"

#include "base/debug/check.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

constexpr std::size_t kSizeStep = 64 * KiB;
constexpr std::size_t kBusyFrom = 8 * kHugePageBytes;

}  // namespace

std::optional<ReceivePool::Buffer> ReceivePool::take(std::size_t bytes) {
  if (memory_.header().is_machine_full.load(std::memory_order_relaxed)) return std::nullopt;
  Page* const found = page_with_room(round_up(bytes, kSizeStep));
  if (found == nullptr) return std::nullopt;
  Page& page = *found;
  // The kernel looks up every page that it is lent, so huge ones are cheaper, but only a busy lane should pay for them.
  // Small pages can be gathered into a huge one only while none of them is lent.
  taken_bytes_ += bytes;
  if (taken_bytes_ >= kBusyFrom && page.in_use == 0 && !page.reserved) {
    page.reserved = true;
    (void)reserve_pages(memory_.at(page.start), kHugePageBytes);
  }
  FERRY_CHECK(!page.forfeited && !page.free.empty());  // The network may still read any buffer of a forfeited page.
  const Buffer buffer{page.free.back(), &page};
  page.free.pop_back();
  ++page.in_use;
  return buffer;
}

void ReceivePool::give_back(Buffer buffer) {
  Page& page = *buffer.page;
  FERRY_CHECK(page.in_use > 0);
  page.free.push_back(buffer.start);
  --page.in_use;
  if (!page.forfeited || page.in_use > 0) return;
  heap_.release_receiving_page(page.start);  // The heap discards it whole before it hands it out again.
  pages_.remove_if([&](const Page& other) { return &other == &page; });
}

ReceivePool::Page* ReceivePool::page_with_room(std::size_t buffer_bytes) {
  for (Page& page : pages_)
    if (page.buffer_bytes == buffer_bytes && !page.free.empty() && !page.forfeited) return &page;

  // A heap that a ulimit has made very small needs all its room, in one piece, for segments.
  if (memory_.shape().cramped_by != 0 && memory_.shape().heap_bytes < GiB) return nullptr;
  const Place start = heap_.allocate_receiving_page();
  if (start == Place{}) return nullptr;
  Page& page = pages_.emplace_back();
  page.start = start;
  page.buffer_bytes = buffer_bytes;
  for (std::size_t index = kHugePageBytes / buffer_bytes; index-- > 0;)
    page.free.push_back(memory_.at(page.start) + index * buffer_bytes);
  return &page;
}

}  // namespace ferry
