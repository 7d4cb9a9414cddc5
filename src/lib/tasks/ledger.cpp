#include "lib/tasks/ledger.h"

namespace ferry {
namespace {

// For each kReceiptsPerShard that a rank writes, it clears one shard of the receipts of finished tasks. All ranks
// go round all shards, from evenly spaced starts. So the job holds a few thousand receipts for each rank, besides those
// of the tasks that are running, however long it runs and however long any one task takes.
constexpr std::uint64_t kReceiptsPerShard = 256, kShardsPerSweep = 16;

constexpr std::uint32_t kShardsAtOnce = 128;
constexpr std::size_t kFirstPage = 8;  // Receipts. Most shards have none of a given task.

}  // namespace

Ledger::Ledger(const Attachment& attachment, Rma& rma, const Segment& segment, Rank host)
    : attachment_(attachment),
      rma_(rma),
      host_{&segment, shard_of(host, segment.unmirrored), segment.sizes.of(host)},
      next_to_sweep_(raw(attachment.rank()) * kShardsPerSweep) {}

// ---- The counter and the cells ----

Status Ledger::atomic(Verb verb, std::uint64_t offset, std::uint32_t bytes, std::int64_t value, Pending& pending) {
  if (pending.request == RequestId::none) {
    const Action action{
        .segment = host_.segment->id, .offset = offset, .bytes = bytes, .verb = verb, .type = FERRY_INT64};
    const Status status = rma_.writer.atomic(host_, action, {value}, &pending.old, pending.request);
    if (pending.request == RequestId::none) return status;
  }
  const Status status = rma_.requests.wait(pending.request, Timeout::usual(attachment_));
  if (status != FERRY_ERR_TIMEOUT) pending.request = RequestId::none;
  return is_done(status) ? FERRY_OK : status;  // The next fence gives the same warning.
}

Status Ledger::take_extra_cell(Pending& pending) {
  if (const Status status = atomic(Verb::fetch_add, kExtraCellsOffset, 8, 1, pending)) return status;
  pending.old += attachment_.ranks();
  if (offset_of_cell(pending.old) < host_.size) return FERRY_OK;
  return explain(FERRY_ERR_NO_MEMORY, "too many threads have taken part in this pool");
}

Status Ledger::claim(std::uint64_t cell, Pending& pending) {
  return atomic(Verb::claim, kCounterOffset, offset_of_cell(cell + 1), 0, pending);
}

Status Ledger::store(std::uint64_t cell, Cell value, Pending& pending) {
  return atomic(Verb::swap, offset_of_cell(cell), sizeof value, value.word(), pending);
}

Status Ledger::record_inexact_sum() {
  const std::uint64_t yes = 1;
  return rma_.writer.put(host_, Patch(&yes, kInexactOffset, sizeof yes));
}

Status Ledger::read(Table& table) {
  std::uint64_t head[3];
  if (const Status status = rma_.reader.get(host_, Patch(head, kCounterOffset, sizeof head), nullptr)) return status;
  table.counter = head[0];
  table.inexact = head[2] != 0;
  table.cells.resize(attachment_.ranks() + std::min(head[1], extra_cells(attachment_.ranks())));
  const Patch cells(table.cells.data(), offset_of_cell(0), table.cells.size() * sizeof(Cell));
  return rma_.reader.get(host_, cells, nullptr);
}

// ---- Receipts ----

// A part that went to a partial sum has its receipt there, so any shard may hold some.
Status Ledger::gather_receipts(std::uint64_t task, std::vector<Receipt>& receipts) {
  receipts.clear();
  for (std::uint32_t first = 0; first < attachment_.ranks(); first += kShardsAtOnce) {
    const std::uint32_t ranks = std::min(kShardsAtOnce, attachment_.ranks() - first);
    if (const Status status = list_receipts(first, ranks, {.task = task, .pool = pool()}, kFirstPage, receipts))
      return status;
  }
  return FERRY_OK;
}

// A shard that is lost has neither receipts nor the terms that they stood for, and the end of the pool reports that.
Status Ledger::list_receipts(std::uint32_t first_rank, std::uint32_t ranks, Receipt from, std::size_t each,
                             std::vector<Receipt>& receipts) {
  std::vector<Receipt> pages(ranks * each);
  const auto page_of = [&](std::uint32_t i) { return std::span(pages).subspan(i * each, each); };
  const RequestId request = rma_.requests.open();
  Status status = FERRY_OK;
  for (std::uint32_t i = 0; i < ranks && status == FERRY_OK; ++i)
    status = rma_.routes.via_agent.send_for_receipts(shard_of(Rank{first_rank + i}, false), from, page_of(i), request);
  if (status == FERRY_OK) status = rma_.requests.wait(request, Timeout::usual(attachment_));
  rma_.requests.abandon(request);
  if (status == FERRY_ERR_TIMEOUT) return explain(FERRY_ERR_UNREACHABLE, "some receipts of a task cannot be read yet");
  if (status != FERRY_OK && status != FERRY_ERR_LOST) return status;

  std::ranges::copy_if(pages, std::back_inserter(receipts), [](const Receipt& some) { return !some.is_empty(); });
  for (std::uint32_t i = 0; i < ranks; ++i) {
    if (page_of(i).back().is_empty()) continue;
    from.first = page_of(i).back().end;
    if (const Status more = list_receipts(first_rank + i, 1, from, kMostReceipts, receipts)) return more;
  }
  return FERRY_OK;
}

// The table is read after the claims below `claimed`, and a task never moves between cells. So one of those tasks that
// is in no cell has counted in full. The newest are spared, which keeps most running tasks off the list.
Status Ledger::sweep(std::uint64_t claimed) {
  const std::uint32_t ranks = attachment_.ranks();
  const std::uint64_t written = unswept_;
  if (written < kReceiptsPerShard * kShardsPerSweep) return FERRY_OK;
  Table table;
  if (const Status status = read(table)) return status;
  unswept_ = 0;

  const std::uint64_t below = claimed - std::min<std::uint64_t>(claimed, table.cells.size());
  std::vector<std::uint64_t> running;
  for (const Cell& cell : table.cells)
    if (cell.holds_task(below)) running.push_back(cell.task());
  const Bytes list = std::as_bytes(std::span(running));
  if (list.size() > kMaxPayload) return FERRY_OK;

  const Action forget{.bytes = std::uint32_t(list.size()), .verb = Verb::forget, .receipt = {below, pool()}};
  const std::uint64_t shards = std::min<std::uint64_t>(written / kReceiptsPerShard, ranks);
  const std::uint64_t first = next_to_sweep_.fetch_add(shards);
  for (std::uint64_t i = first; i < first + shards; ++i) {
    const ShardId shard = shard_of(Rank(i % ranks), false);
    if (const Status status = rma_.routes.via_agent.send_control(shard, forget, {}, Timeout::usual(attachment_), list))
      return status;
  }
  return FERRY_OK;
}

// The rank lives on, so no lane will adopt them.
Status Ledger::on_task_given_back(std::uint64_t task) {
  const std::vector<Receipt> receipts = rma_.routes.shared_memory.receipts_of(task);
  if (receipts.empty()) return FERRY_OK;
  const Bytes list = std::as_bytes(std::span(receipts));
  const Action deposit{.bytes = std::uint32_t(list.size()), .verb = Verb::deposit};
  const ShardId own = shard_of(attachment_.rank(), false);
  if (const Status status = rma_.routes.via_agent.send_control(own, deposit, {}, Timeout::usual(attachment_), list))
    return status;
  rma_.routes.shared_memory.forget_receipts_of(task);
  return FERRY_OK;
}

}  // namespace ferry
