#include "lib/tasks/ledger.h"

#include <thread>

#include "memory/node/cache.h"
#include "memory/ops/mark_note.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

constexpr Duration kNapForLog = 5ms;
constexpr Duration kTimeForLastWords = 5s;  // Others may report a node's loss before its launcher hears of it.

// Three times this node's share of the copies that the crash of a machine takes, or of a node if there is one machine.
std::uint64_t copies_that_crashes_bring(const NodeHeader& header, std::uint64_t held) {
  const std::uint64_t ranks = header.shape.ranks, own = header.shape.local_ranks;
  const std::uint64_t lost = header.ranks_on_machine.get() < ranks ? std::max(own, header.ranks_on_machine.get()) : own;
  const std::uint64_t others = std::max<std::uint64_t>(ranks - lost, 1);
  return std::min(std::max<std::uint64_t>((3 * held * lost + others - 1) / others, 2), held);
}

// What each copy may grow by, so that the `brought` copies of a shard of that size still fit into `left`, or as many as
// do now. So do as many as it has `held`, which the loss of a zone can bring. One share is for the counter and cells.
std::uint64_t growth_that_spares_repairs(std::uint64_t bytes, std::uint64_t held, std::uint64_t brought,
                                         std::uint64_t left) {
  const std::uint64_t fit = bytes == 0 ? 0 : left / bytes, more = fit >= held ? held : std::min(fit, brought);
  const std::uint64_t growth = (left - more * bytes) / (held + more + 1);
  return growth - growth % kPageBytes;
}

// A pool gets only a sixteenth of what the node has left, and none that a repair would need.
std::uint64_t affordable_growth(const Attachment& attachment, std::span<const std::uint64_t> shard_bytes) {
  const NodeMemory& memory = attachment.memory();
  const std::uint64_t left = std::min(memory.header().allowance.get(), spare_memory(Cache(memory, {}).excess()));
  const std::uint64_t held = 2 * memory.shape().local_ranks;
  const std::uint64_t brought = copies_that_crashes_bring(memory.header(), held);
  std::uint64_t growth = left / 16 / held;
  for (const std::uint64_t bytes : shard_bytes)
    growth = std::min(growth, growth_that_spares_repairs(bytes, held, brought, left));
  return growth;
}

}  // namespace

// A rank knows its own shard from its segments, whichever groups they belong to. Its node knows the copies that it
// holds, a moment late, and speaks for the ranks that have failed.
void Ledger::measure_shards(const Attachment& attachment, SegmentTable& segments, std::span<std::uint64_t> bytes) {
  const NodeMemory& memory = attachment.memory();
  memory.for_each_mirrored([&](ShardId shard) {
    const bool is_here = std::ranges::count(attachment.holders_of(shard), memory.shape().node) > 0;
    if (is_here && owner_of(shard) != attachment.rank()) bytes[raw(owner_of(shard))] += memory.entry(shard).copy_bytes;
  });
  segments.for_each([&](const Segment& segment) {
    if (!segment.unmirrored) bytes[raw(attachment.rank())] += round_up(segment.sizes.of(attachment.rank()), kPageBytes);
  });
}

// Tallies get at least enough for two cells a rank. This is only an offer: the allocation that follows decides whether
// it fits.
std::uint64_t Ledger::affordable_tallies(const Attachment& attachment, std::span<const std::uint64_t> shard_bytes,
                                         std::uint64_t kinds) {
  const std::uint64_t ranks = attachment.ranks(), most = ranks + std::min<std::uint64_t>(1024 * ranks, 65536);
  if (shard_bytes.empty()) return most;
  const std::uint64_t for_each_copy = std::max(affordable_growth(attachment, shard_bytes) / kinds,
                                               std::min<std::uint64_t>(2 * ranks, kLeastSharedRoom) * kTallyRoom);
  return std::min(most, round_up(for_each_copy, kPageBytes) / kTallyRoom);
}

std::uint64_t Ledger::affordable_parking(const Attachment& attachment, std::span<const std::uint64_t> shard_bytes,
                                         std::uint64_t tallies) {
  const std::uint64_t growth = shard_bytes.empty() ? 0 : affordable_growth(attachment, shard_bytes);
  return growth - std::min(growth, round_up(tallies * kTallyRoom, kPageBytes));
}

Ledger::Ledger(const Attachment& attachment, Rma& rma, const Segment& segment, Rank host, std::uint64_t cells)
    : attachment_(attachment),
      rma_(rma),
      host_{&segment, segment.has_ledger_apart ? shard_of(host, ShardKind::ledger) : segment.shard(host),
            ledger_bytes(cells, attachment.ranks())},
      cells_(cells) {}

// ---- The counter and the cells ----

Status Ledger::atomic(Verb verb, std::uint64_t offset, std::uint32_t bytes, std::int64_t value, Resumable& pending) {
  const Action action{
      .segment = host_.segment->id, .offset = offset, .bytes = bytes, .verb = verb, .type = FERRY_INT64};
  const Status status = rma_.atomic(host_, action, {value}, pending, Timeout::usual(attachment_));
  return is_done(status) ? FERRY_OK : status;  // The next fence gives the same warning.
}

Status Ledger::ask_for_cell(bool to_run_ahead, Resumable& pending) {
  const CellRequests one{.all = 1, .to_run_ahead = to_run_ahead};
  return atomic(Verb::fetch_add, kExtraCellsOffset, sizeof one, std::bit_cast<std::int64_t>(one), pending);
}

Status Ledger::claim(std::uint64_t cell, Resumable& pending) {
  return atomic(Verb::claim, kCounterOffset, offset_of_cell(cell + 1), 0, pending);
}

Status Ledger::store(std::uint64_t cell, Cell value, Resumable& pending) {
  return atomic(Verb::swap, offset_of_cell(cell), sizeof value, value.word(), pending);
}

Status Ledger::swap_own(std::size_t offset, std::uint64_t value, Resumable& pending) try {
  const std::uint64_t at = offset_of_standing(cells_, raw(attachment_.rank())) + offset;
  const Status status = atomic(Verb::swap, at, sizeof value, std::int64_t(value), pending);
  if (status == FERRY_OK || status == FERRY_ERR_LOST) return FERRY_OK;
  if (status == FERRY_ERR_EXPELLED) return status;
  return explain(FERRY_ERR_UNREACHABLE, "the pool cannot be told yet how this rank's calls have fared");
} catch (const std::bad_alloc&) {
  return FERRY_ERR_UNREACHABLE;
}

Status Ledger::swap_mark(Status failure, Resumable& pending) {
  return swap_own(offsetof(Standing, mark), mark_of(raw(attachment_.rank()), failure), pending);
}

Status Ledger::record_pledge(bool is_given) {
  place().owes_last_word = true;
  Resumable swap;
  const Status status = swap_own(offsetof(Standing, pledge), is_given ? attachment_.incarnation() + 1ULL : 0, swap);
  rma_.requests.abandon(swap.request);
  if (status == FERRY_OK) place().owes_last_word = is_given;
  return status;
}

Status Ledger::record_mark(Status failure) {
  Resumable swap;
  const Status status = swap_mark(failure, swap);
  rma_.requests.abandon(swap.request);
  return status;
}

// The conductor shows what the log has only when it is awake.
void Ledger::ask_log_to_keep(Status failure) {
  for (std::uint64_t word = place().note;;) {
    const MarkNote last = MarkNote::in(word), next{std::uint8_t(failure), name_in_notes(), last.serial + 1U};
    const bool is_asked = last.failure == next.failure && last.pool == next.pool;
    if (is_asked || place().note.compare_exchange_weak(word, next.word())) break;
  }
  attachment_.ring(NodeHeader::kConductor);
}

bool Ledger::has_log_kept(Status failure) const {
  const std::uint64_t word = place().note;
  const MarkNote note = MarkNote::in(word);
  return Status(note.failure) == failure && note.pool == name_in_notes() && place().logged_note == word;
}

Status Ledger::announce_mark(Status failure, Announcement& announcement) {
  Deadline::begin_call();
  Deadline::cut_short(Timeout::kSlice);
  announcement.is_logged = has_log_kept(failure);
  if (announcement.is_logged) return FERRY_ERR_UNREACHABLE;
  if (!attachment_.has_left() && swap_mark(failure, announcement.swap) == FERRY_OK) return FERRY_OK;
  ask_log_to_keep(failure);
  std::this_thread::sleep_for(kNapForLog);
  return FERRY_ERR_UNREACHABLE;
}

Status Ledger::erase_mark() {
  if (const Status status = record_mark(FERRY_OK)) return status;
  if (MarkNote::in(place().note).pool != name_in_notes()) return FERRY_OK;
  for (Timeout timeout = Timeout::usual(attachment_); !has_log_kept(FERRY_OK);) {
    ask_log_to_keep(FERRY_OK);
    std::this_thread::sleep_for(kNapForLog);
    const Status status = timeout.check(attachment_, std::nullopt);
    if (status == FERRY_ERR_TIMEOUT) return explain(FERRY_ERR_UNREACHABLE, "no answer from the event log");
    if (status != FERRY_OK) return status;
  }
  return FERRY_OK;
}

Status Ledger::put(std::uint64_t offset, Bytes bytes) {
  const Write put{.shard = host_.shard, .model = describe_put(*host_.segment), .cover = Cover::waived};
  return rma_.writer.write(put, Patch(bytes.data(), offset, bytes.size()));
}

Status Ledger::record_inexact() { return put(kInexactOffset, bytes_of(std::uint32_t{1})); }

Status Ledger::record_loss() { return put(kLossOffset, bytes_of(std::uint32_t{1})); }

Status Ledger::record(std::uint64_t cell, Cell value) { return put(offset_of_cell(cell), bytes_of(value)); }

Status Ledger::record_runners(std::uint64_t cell, const Runners& runners) {
  return put(offset_of_runners(cells_, attachment_.ranks(), cell), bytes_of(runners));
}

Status Ledger::read(Head& head) {
  struct {
    std::uint64_t counter;
    CellRequests extra_cells;
    std::uint32_t inexact, loss;
  } raw;
  const Status status =
      rma_.reader.get_between_rounds(host_, kCounterOffset, std::as_writable_bytes(std::span(&raw, 1)));
  if (status == FERRY_OK)
    head = {raw.counter, raw.inexact != 0, raw.loss != 0,
            std::min<std::uint64_t>(attachment_.ranks() + raw.extra_cells.all, cells_)};
  return status;
}

Status Ledger::read(std::uint64_t first, std::span<HeldTask> cells) {
  Cell values[kCellsAtOnce];
  Runners runners[kCellsAtOnce];
  const auto get = [&](std::uint64_t offset, auto* into) {
    return rma_.reader.get_between_rounds(host_, offset, std::as_writable_bytes(std::span(into, cells.size())));
  };
  if (const Status status = get(offset_of_cell(first), values)) return status;
  if (const Status status = get(offset_of_runners(cells_, attachment_.ranks(), first), runners)) return status;
  for (std::uint32_t i = 0, cell = first; i < cells.size(); ++i, ++cell) {
    const bool is_untouched = cell < attachment_.ranks() && runners[i] == Runners();
    cells[i] = {cell, is_untouched ? Runners::at_first(Rank{cell}) : runners[i], values[i]};
  }
  return FERRY_OK;
}

Status Ledger::count_victims(const Head& head, std::uint64_t count, bool is_meeting, bool& has_waited,
                             Victims& victims) {
  Status status = FERRY_OK;
  holds_despite_warnings(attachment_, has_waited, [&] {
    victims = {};
    status = for_each_cell(head, [&](const HeldTask& held) {
      if (!is_meeting && held.runners.may_be_in_hand(attachment_)) return;
      if (held.value.holds_task(count) && !held.value.is_finished) held.runners.add_victims(attachment_, victims);
    });
    return status == FERRY_OK && victims.stop_the_pool(attachment_);
  });
  return status;
}

bool Ledger::lacks_last_word(Rank rank, const Standing& standing) const {
  const RankEntry& entry = attachment_.memory().entry(rank);
  return standing.pledge != 0 && entry.ended >= standing.pledge && (entry.heard & life_bit(standing.pledge - 1)) == 0;
}

// The notes are read last, since a last word may bring one.
Status Ledger::read_standings(std::uint64_t& highest_mark, std::uint64_t& vanished) {
  constexpr std::uint32_t kRanksAtOnce = 512;
  Standing standings[kRanksAtOnce];
  Timeout patience(kTimeForLastWords);
  for (std::uint32_t first = 0; first < attachment_.ranks(); first += kRanksAtOnce) {
    const std::span some(standings, std::min(kRanksAtOnce, attachment_.ranks() - first));
    const std::uint64_t offset = offset_of_standing(cells_, first);
    if (const Status status = rma_.reader.get_between_rounds(host_, offset, std::as_writable_bytes(some)))
      return status;
    for (std::uint32_t rank = first; const Standing& standing : some) {
      highest_mark = std::max(highest_mark, standing.mark);
      while (lacks_last_word(Rank{rank}, standing) && patience.check(attachment_) == FERRY_OK)
        std::this_thread::sleep_for(kNapForLog);
      if (lacks_last_word(Rank{rank++}, standing)) vanished = rank;
    }
  }
  for (std::uint32_t rank = 0; rank < attachment_.ranks(); ++rank)
    if (const MarkNote note = MarkNote::in(attachment_.memory().entry(Rank{rank}).mark); note.pool == name_in_notes())
      highest_mark = std::max(highest_mark, mark_of(rank, Status(note.failure)));
  return FERRY_OK;
}

// A last word that has not come by now never counts.
Status Ledger::read_own_standing(bool& fails_pool) {
  Standing own;
  const std::uint64_t offset = offset_of_standing(cells_, raw(attachment_.rank()));
  const Status status = rma_.reader.get_between_rounds(host_, offset, std::as_writable_bytes(std::span(&own, 1)));
  const std::uint32_t heard = attachment_.memory().entry(attachment_.rank()).heard;
  fails_pool = own.mark != 0 || (own.pledge != 0 && (heard & life_bit(own.pledge - 1)) == 0);
  return status;
}

// ---- Receipts ----

// A part that went to a partial sum has its receipt there, so any shard may hold some. One that is lost has neither
// receipts nor the terms that they stood for, and the end of the pool reports that.
// A tally leaves its shard only once its archive has it. So the archives are read again, when all shards have answered.
// Gets that time out are resumed. If more joined them at every try, they could crowd each other out for ever.
Status Ledger::gather(const Receipt& name, Gathering& gathering, Resumable& pending) {
  constexpr std::uint32_t kShardsAtOnce = 128;
  const TallyPlan& plan = host_.segment->tallies;
  const TallyPlan::Job job = job_of(attachment_);
  const std::uint32_t kinds = host_.segment->is_also_general ? 2 : 1, shards = kinds * job.ranks;
  const std::uint32_t archives = plan.is_visitor(name.cell) ? kinds * std::min(job.lanes, job.ranks) : 0;
  const auto shard_at = [&](std::uint32_t index) {
    const ShardKind kind = index % kinds == 0 ? host_.segment->shard_kind() : ShardKind::general;
    return index < shards ? shard_of(Rank{index / kinds}, kind)
                          : plan.archive_of(name.cell, (index - shards) / kinds, job, kind);
  };
  auto& [first, tallies, counted, only] = gathering;
  for (; first < shards + archives; first += tallies.size()) {
    const bool reads_archives = first == shards;
    Status status = FERRY_OK;
    if (pending.request == RequestId::none) {
      tallies.assign(reads_archives ? archives : std::min(kShardsAtOnce, shards - first), {});
      pending.request = rma_.requests.open();
      for (std::uint32_t i = 0; i < tallies.size() && status == FERRY_OK; ++i) {
        const ShardId shard = shard_at(first + i);
        if (!reads_archives && !only.empty() && !only.contains(shard)) continue;
        status = rma_.routes.via_agent.send_for_tally(shard, name, tallies[i], pending.request);
      }
    }
    if (status == FERRY_OK) status = rma_.requests.wait(pending.request, Timeout::usual(attachment_));
    if (status == FERRY_ERR_TIMEOUT) return explain(FERRY_ERR_UNREACHABLE, "a task's receipts cannot be read yet");
    rma_.requests.abandon(std::exchange(pending.request, {}));
    if (status != FERRY_OK && (status != FERRY_ERR_LOST || reads_archives)) return status;
    for (std::uint32_t i = 0; i < tallies.size(); ++i)
      counted.add(archives > 0 ? Counted::kAnyHome : shard_at(first + i), tallies[i]);
  }
  const NodeMemory& memory = attachment_.memory();
  for (std::uint32_t writer = 0; memory.shape().nodes == 1 && writer < memory.shape().local_ranks; ++writer)
    memory.local_rank(writer).unlogged_tasks.for_each_mark(
        name.task, [&](ShardId shard, auto end, auto check) { gathering.counted.add_mark(shard, end, check); });
  return FERRY_OK;
}

}  // namespace ferry
