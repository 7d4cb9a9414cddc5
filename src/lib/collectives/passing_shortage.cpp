#include "lib/collectives/passing_shortage.h"

#include <thread>

#include "memory/node/surplus.h"

namespace ferry {
namespace {

constexpr Duration kTimeToFree = 500ms;                 // At most, for the last copies that were given up.
constexpr std::uint64_t kStrays = 1, kRoomWasMade = 2;  // Flags of the first round.

// Of the copies that this node is sending.
std::uint64_t kib_copied(const NodeMemory& memory) {
  std::uint64_t kib = 0;
  memory.for_each_mirrored([&](ShardId shard) { kib += memory.entry(shard).repair.sent_kib; });
  return kib;
}

}  // namespace

PassingShortage::PassingShortage(const Attachment& attachment, Rounds& rounds)
    : attachment_(attachment), rounds_(rounds), surplus_(surplus_of(attachment.memory())) {
  watch();
}

void PassingShortage::watch() {
  const NodeHeader& header = attachment_.memory().header();
  views_with_strays_ = header.views_with_strays.get();
  had_strays_ = header.shards_astray.get() != 0;
}

Status PassingShortage::wait_out(bool has_made_room) {
  if (has_waited_in_vain_) return FERRY_ERR_NO_MEMORY;
  has_made_room |= await_surplus();
  const bool has_strays = had_strays_ || views_with_strays_ != attachment_.memory().header().views_with_strays.get();
  rounds_.flags = (has_strays ? kStrays : 0) | (has_made_room ? kRoomWasMade : 0);
  if (const Status status = rounds_.run()) return status;
  if (rounds_.flags == 0) return FERRY_ERR_NO_MEMORY;
  if ((rounds_.flags & kRoomWasMade) != 0) return FERRY_OK;

  const Status waited = await_strays();
  if (waited == FERRY_ERR_EXPELLED) return waited;
  std::this_thread::sleep_for(std::min(kTimeToFree, attachment_.settings().lease / 2));
  rounds_.flags = waited != FERRY_OK;
  const Status status = rounds_.run();
  has_waited_in_vain_ = rounds_.flags != 0;
  watch();
  return status;
}

bool PassingShortage::await_surplus() {
  const NodeMemory& memory = attachment_.memory();
  Timeout timeout = Timeout::usual(attachment_);
  while (surplus_ > 0 && surplus_of(memory) > 0 && memory.header().is_recalled &&
         timeout.check(attachment_) == FERRY_OK)
    std::this_thread::sleep_for(nap_after(timeout.waited()));
  return surplus_of(memory) < std::exchange(surplus_, 0);
}

// A move may never end, for instance while this rank has an access open. So the strays must keep getting fewer, or
// this node's copies further. The ranks of nodes that send none wait for these in the next round.
Status PassingShortage::await_strays() {
  const Counter& strays = attachment_.memory().header().shards_astray;
  Timeout timeout(attachment_.settings().timeout + 2 * attachment_.settings().lease);
  for (std::uint64_t fewest = UINT64_MAX, furthest = 0; const std::uint64_t now = strays.get();) {
    ++attachment_.memory().header().room_waits;
    const std::uint64_t copied = kib_copied(attachment_.memory());
    if (now < fewest || copied > furthest) fewest = std::min(fewest, now), furthest = copied, timeout.restart();
    if (const Status status = timeout.check(attachment_)) return status;
    std::this_thread::sleep_for(timeout.slice());
  }
  return FERRY_OK;
}

}  // namespace ferry
