#include "memory/node/node_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "memory/node/cache.h"
#include "memory/node/surplus.h"
#include "memory/pages/process_limits.h"

namespace ferry {
namespace {

constexpr std::uint32_t kOpsPerRank = 1024;
constexpr std::uint64_t kEncryptedEndBytes = 48 * KiB;  // Its state, and a record each way.

// The agent may come to map the whole file, and needs room beside it for its threads, logs and queues.
std::uint64_t address_space_for_file() {
  const std::uint64_t limit = limit_on(kAddressSpace);
  if (limit == kNoLimit) return kNoLimit;
  return limit - std::min(limit, address_space_in_use() + own_share_of(limit));
}

// The logs, two copies of them and the send queues each get an eighth (LaneLimits::within, Links::congested).
std::uint64_t least_queues(const NodeShape& shape) { return least_working_memory(shape.local_ranks) / 2; }

std::uint64_t round_down(std::uint64_t bytes, std::uint64_t unit) { return bytes / unit * unit; }

std::runtime_error too_small(std::uint32_t limits) {
  return std::runtime_error(std::string(names_of_limits(limits)) + " leaves no room for the node's memory");
}

Fd create(std::uint64_t bytes) {
  Fd file(or_throw(memfd_create("ferry", MFD_CLOEXEC), "memfd_create"));
  or_throw(ftruncate(file.get(), bytes), "cannot size the node's memory file");
  return file;
}

// The agent uses the tables and every rank's bounce buffers from the start.
std::byte* map_fixed_part(Window& window, const NodeShape& shape) {
  if (!window.keep(0, NodeMemory::fixed_bytes(shape)))
    throw std::runtime_error("cannot map the node's memory: " + why_mapping_failed());
  return window.base();
}

}  // namespace

// The file gets its final size at once, which costs nothing since it is sparse. So nobody ever makes it grow beyond
// ulimit -f, which would raise SIGXFSZ, or touches a page beyond its end, which would raise SIGBUS.
NodeFile::Plan NodeFile::plan(NodeId node, const Layout& layout, const Settings& settings) {
  // The kernel would free or zero a larger page whole, with the neighbours of what was to go.
  if (const std::size_t page = getpagesize(); page != kPageBytes)
    throw std::runtime_error("this kernel has pages of " + std::to_string(page / KiB) +
                             " KiB, and ferry needs one with pages of 4 KiB");
  const std::uint64_t by_addresses = address_space_for_file(), by_file_size = limit_on(kFileSize);
  const std::uint64_t room = round_down(std::min(by_addresses, by_file_size), kHugePageBytes);
  const std::uint32_t tightest = by_addresses < by_file_size ? kAddressSpace : kFileSize;
  const std::uint64_t wanted = settings.memory == Size{} ? installed_memory() : raw(settings.memory);
  const std::uint32_t local_ranks = layout.ranks_on(node).size();
  if (const std::uint64_t least = least_working_memory(local_ranks); layout.nodes() > 1 && working_memory() < least)
    throw std::runtime_error("ulimit -d or ulimit -v leaves the agent " + std::to_string(working_memory() / MiB) +
                             " MiB to work with, and it needs " + std::to_string(least / MiB) + " MiB for its ranks");

  // Buffers and the cache only save time, so where room is short each kind gets a sixteenth of it.
  const std::uint64_t share = room / 16;
  // A local rank's bounce buffers take whole huge pages, and one more that is lent from.
  // The agent copies from them whatever a socket does not take at once, so they must fit its own memory too.
  const std::uint64_t staging_pages = std::min(share, working_memory() / 2) / local_ranks / kHugePageBytes;
  const std::uint64_t most_staging = staging_pages >= 2 ? (staging_pages - 1) * kHugePageBytes : kLeastStaging;
  NodeShape shape{.node = node,
                  .ranks = layout.ranks(),
                  .nodes = layout.nodes(),
                  .local_ranks = local_ranks,
                  .ops_per_rank = kOpsPerRank,
                  .staging_bytes = round_up(std::min(raw(settings.staging), most_staging), kMaxPayload),
                  .buffer_bytes = round_down(std::min<std::uint64_t>(512 * MiB, share / local_ranks), kHugePageBytes),
                  .cache_bytes = std::min({raw(settings.cache), wanted / (settings.memory == Size{} ? 2 : 8), share})};
  const std::uint64_t before_heap = NodeMemory::bytes_needed(shape);
  if (before_heap >= room) throw too_small(tightest);
  shape.heap_bytes = std::min(2 * wanted + 4 * GiB, room - before_heap);  // With room for gaps, if it can be had.

  // Gates, tables and receive pools share the heap with the segments.
  const std::uint64_t metadata = 4 * MiB + local_ranks * MiB + shape.receiving_bytes();
  if (metadata >= shape.heap_bytes) throw too_small(tightest);
  const std::uint64_t limit = std::min(wanted, shape.heap_bytes - metadata);
  if (shape.heap_bytes < 2 * wanted) shape.cramped_by = tightest;
  const std::uint64_t for_queues = std::max(wanted, least_working_memory(local_ranks));
  return {shape, limit, std::min(working_memory(), settings.memory == Size{} ? kNoLimit : for_queues)};
}

NodeFile::NodeFile(NodeId node, const Layout& layout, const Settings& settings)
    : plan_(plan(node, layout, settings)),
      file_(create(NodeMemory::bytes_needed(plan_.shape))),
      window_(file_.get(), NodeMemory::bytes_needed(plan_.shape)),
      memory_(NodeMemory::format(map_fixed_part(window_, plan_.shape), plan_.shape, layout).through(window_)),
      heap_(memory_, plan_.limit) {
  memory_.header().agent_pid = getpid();
  if (layout.nodes() > 1) memory_.header().queue_bytes.set(least_queues(plan_.shape));
}

// It may take half of the slack, since nothing works without it.
void NodeFile::require_least_memory(std::uint32_t nodes, std::uint32_t ranks_each, bool has_peers) {
  const std::uint64_t buffers = ranks_each * (kLeastStaging + kOpsPerRank * sizeof(Op) + sizeof(LoggedWrite));
  const std::uint64_t needed = nodes * (buffers + (has_peers ? least_working_memory(ranks_each) : 0));
  if (const std::uint64_t spare = spare_memory(slack_of_memory() / 2); needed > spare)
    throw std::runtime_error(std::to_string(nodes * ranks_each) + " ranks need " +
                             std::to_string(round_up(needed, MiB) / MiB) +
                             " MiB for buffers and queues, and their machine or control group can spare " +
                             std::to_string(spare / MiB) + " MiB; free some memory, or start fewer ranks there");
}

void NodeFile::take_least_memory() {
  if (has_least_memory_) return;
  const NodeShape& shape = plan_.shape;
  require_least_memory(1, shape.local_ranks, shape.nodes > 1);
  const auto take = [this](const void* start, std::uint64_t bytes) {
    or_throw(TEMP_FAILURE_RETRY(fallocate(fd(), 0, raw(memory_.place_of(start)), bytes)),
             "cannot take memory for the ranks' buffers");
  };
  for (std::uint32_t rank = 0; rank < shape.local_ranks; ++rank) {
    take(memory_.at(memory_.staging(rank)) + kHugePageBytes, kLeastStaging);
    take(memory_.ops(rank), kOpsPerRank * sizeof(Op));
    take(&memory_.local_rank(rank).logged_write, sizeof(LoggedWrite));
  }
  has_least_memory_ = true;
}

// The queues get half of what is free, the slack included.
//
// A kernel without memory kills the largest process, after the ranks (lib/node/attachment.cpp). So an agent makes
// itself small when its last rank has gone, and for as long as half of the slack is.
bool NodeFile::share_machine(Instant now) {
  const bool is_alone = memory_.header().have_ranks_gone();
  const bool was_just_left = is_alone && !is_alone_ && !is_alone_.exchange(true);
  if (was_just_left) window_.begin_to_shed();
  if (Instant due = share_again_at_; now < due || !share_again_at_.compare_exchange_strong(due, now + 250ms))
    return was_just_left;
  std::uint64_t nodes = 0;
  for (std::uint32_t node = 0; node < plan_.shape.nodes; ++node) nodes += memory_.entry(NodeId{node}).same_machine;
  const std::uint64_t free = spare_memory(slack_);
  share_of_machine_ =
      std::max(free / 2 / std::max<std::uint64_t>(nodes, 1), least_working_memory(plan_.shape.local_ranks));
  NodeHeader& header = memory_.header();
  const std::uint64_t connections = 2 * (lanes_ + 1) * (plan_.shape.nodes - nodes);
  if (nodes > 0 && plan_.shape.nodes > 1)
    header.queue_bytes.set(least_queues(plan_.shape) + connections * kEncryptedEndBytes);
  header.is_machine_full = spare_beside_queues(memory_) == 0;
  // A program can fill the slack in less than the usual time between two looks.
  Cache cache(memory_, {});
  cache.fit_into(free - std::min(free, slack_ + header.promised));
  is_watchful_ = cache.excess() > slack_ / 4;
  if (is_watchful_) share_again_at_ = now + 20ms;
  if (free < slack_) recall_surplus(memory_);
  if (free < slack_ / 2) window_.begin_to_shed();
  return was_just_left || free < slack_;
}

}  // namespace ferry
