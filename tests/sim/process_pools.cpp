// A rank's part in a pool of tasks, by the steps of lib/tasks, on the shipped claims, merges, receipts and repairs.
//
// The pool lies before the Words of its segment. Each part of each task adds 1 to a nibble of its own, in both halves
// of a ledger. It may go to any shard, as if to a partial sum, so the ledgers of all shards must add up to ones.
#include "lib/tasks/cell.h"
#include "sim/process.h"

namespace ferry::sim {
namespace {

constexpr std::uint32_t kPartsPerTask = 4, kHalfWords = kMostPoolTasks * kPartsPerTask / 16;
using PoolLedger = std::array<std::uint64_t, 2 * kHalfWords>;
constexpr std::uint64_t kLedgerOffset = 256;
static_assert(offset_of_cell(kMostRanks) <= kLedgerOffset && kLedgerOffset + sizeof(PoolLedger) <= kPoolBytes);

Rank some_of(RankSet ranks, std::uint64_t which) {
  for (which %= std::popcount(ranks); which > 0; --which) ranks &= ranks - 1;
  return Rank(std::countr_zero(ranks));
}

}  // namespace

struct Process::Pool {
  Order order;
  RankSet holders;
  bool lost = false;  // Some op has found a shard gone.
  std::array<Cell, kMostRanks> cells{};
  // Of the last op that was awaited.
  std::int64_t value = 0;
  Words data{};

  SegmentId segment() const { return order.segment.id; }
  ShardId host() const { return shard_of(some_of(holders, 0), false); }
  Action on_word(Verb verb, std::uint64_t offset, std::uint32_t bytes) const {
    return {.segment = segment(), .offset = offset, .bytes = bytes, .verb = verb, .type = FERRY_INT64};
  }
};

Task Process::run_pool(Order order, RankSet holders) {
  Pool pool{order, holders};
  const std::uint64_t count = order.which;
  co_await agree(everybody_, 0, FERRY_OK);  // As Rounds::confirm, so that all survivors agree on the holders.
  while (!pool.lost) {
    co_await call(pool, pool.host(), pool.on_word(Verb::claim, kCounterOffset, offset_of_cell(raw(rank) + 1)));
    const std::uint64_t task = pool.value;
    if (pool.lost || task >= count) break;
    co_await run_task(pool, task, {});
    if (world_.random.one_in(3)) co_await sweep(pool, task);
  }
  for (bool any_orphan = true; any_orphan;) {
    co_await agree(everybody_, 0, FERRY_OK);
    co_await read_cells(pool);
    co_await agree(everybody_, 0, pool.lost ? FERRY_ERR_LOST : FERRY_OK);
    const Outcome outcome = outcomes[everybody_].back();
    if (outcome.refusal != FERRY_OK) co_return;
    any_orphan = false;
    for (std::uint32_t cell = 0; cell < kMostRanks; ++cell) {
      if (!pool.cells[cell].holds_task(count)) continue;
      any_orphan = true;
      if (some_of(outcome.present, cell) == rank) co_await adopt(pool, cell);
    }
  }
  co_await check_pool(pool);
}

// Makes one op, and waits for it and for all before it.
Task Process::call(Pool& pool, ShardId shard, Action action, Bytes payload) {
  co_await fence();
  Slot& slot = prepare(shard, action);
  std::ranges::copy(payload, payload_of(slot).begin());
  if (is_atomic(action.verb))
    co_await send(slot, world_.random.one_in(8));
  else
    relay(slot);
  co_await fence();
  pool.value = slot.op->result.value;
  pool.data = load<Words>(memory_.at(slot.op->landing));
  pool.lost |= slot.op->result.status != FERRY_OK && slot.op->result.status != FERRY_ERR_UNPROTECTED;
}

Task Process::run_task(Pool& pool, std::uint64_t task, std::set<std::uint32_t> counted) {
  world_.trace("rank {} runs task {}, without parts {}", raw(rank), task, fmt::join(counted, " "));
  for (std::uint32_t part = 0; part < kPartsPerTask; ++part) {
    if (world_.random.one_in(4)) {
      const Duration thinking = world_.random.up_to(pool.order.duration);
      world_.note_thinking(thinking);
      co_await sleep(thinking);
    }
    if (counted.contains(part)) continue;
    for (reap(); free_slot() == nullptr; reap()) co_await wait();
    Rank target = world_.random.one_of({pool.order.target, pool.order.target, rank, Rank{kMostRanks}});
    if (!(pool.holders & set_of(target))) target = some_of(pool.holders, world_.random.below(kMostRanks));

    Action sum = pool.on_word(Verb::accumulate, kLedgerOffset, sizeof(PoolLedger));
    sum.flags = Action::mergeable;
    sum.receipt = {task, pool_of(pool.segment()), part, part + 1};
    const std::uint64_t nibble = task * kPartsPerTask + part;
    PoolLedger terms{};
    terms[nibble / 16] = terms[kHalfWords + nibble / 16] = std::uint64_t{1} << nibble % 16 * 4;
    Slot& slot = prepare(shard_of(target, false), sum);
    std::ranges::copy(bytes_of(terms), payload_of(slot).begin());
    co_await send(slot, world_.random.one_in(8));
  }
}

Task Process::read_cells(Pool& pool) {
  co_await call(pool, pool.host(), pool.on_word(Verb::get, offset_of_cell(0), sizeof pool.cells));
  pool.cells = load<decltype(pool.cells)>(&pool.data);
}

Task Process::sweep(Pool& pool, std::uint64_t claimed) {
  co_await read_cells(pool);
  if (pool.lost) co_return;
  std::vector<std::uint64_t> running;
  for (const Cell& cell : pool.cells)
    if (cell.holds_task(claimed)) running.push_back(cell.task());
  const Bytes list = std::as_bytes(std::span(running));
  const Action forget{
      .bytes = std::uint32_t(list.size()), .verb = Verb::forget, .receipt = {claimed, pool_of(pool.segment())}};
  co_await call(pool, shard_of(some_of(pool.holders, world_.random.below(kMostRanks)), false), forget, list);
}

Task Process::adopt(Pool& pool, std::uint32_t cell) {
  using Page = std::array<Receipt, 2 * kPartsPerTask>;
  const std::uint64_t task = pool.cells[cell].task();
  const Action list{.bytes = sizeof(Page),
                    .verb = Verb::get,
                    .flags = Action::lists_receipts,
                    .receipt = {task, pool_of(pool.segment())}};
  std::set<std::uint32_t> counted;
  for (std::uint32_t owner = 0; owner < memory_.shape().ranks; ++owner) {
    co_await call(pool, shard_of(Rank{owner}, false), list);
    if (pool.lost) co_return;
    for (const Receipt& receipt : load<Page>(&pool.data))
      world_.require(receipt.is_empty() || counted.insert(receipt.first).second, "a part of task {} has two receipts",
                     task);
  }
  ++tasks_repeated;
  parts_dropped += counted.size();
  co_await run_task(pool, task, counted);
  co_await call(pool, pool.host(), pool.on_word(Verb::swap, offset_of_cell(cell), sizeof(Cell)));
}

Task Process::check_pool(Pool& pool) {
  std::array<std::uint32_t, 16 * std::tuple_size_v<PoolLedger>> times{};
  for (int holder = 0; holder < std::popcount(pool.holders); ++holder) {
    const ShardId shard = shard_of(some_of(pool.holders, holder), false);
    co_await call(pool, shard, pool.on_word(Verb::get, kLedgerOffset, sizeof(PoolLedger)));
    for (std::size_t nibble = 0; nibble < times.size(); ++nibble)
      times[nibble] += pool.data[nibble / 16] >> nibble % 16 * 4 & 15;
  }
  if (pool.lost) co_return;
  ++pools_checked;
  for (std::size_t nibble = 0; nibble < times.size(); ++nibble) {
    const std::size_t task = nibble / kPartsPerTask % kMostPoolTasks;
    world_.require(times[nibble] == (task < pool.order.which), "part {} of task {} counted {} times",
                   nibble % kPartsPerTask, task, times[nibble]);
  }
}

}  // namespace ferry::sim
