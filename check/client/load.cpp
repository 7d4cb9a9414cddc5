#include "load.h"

#include <functional>

#include "chatter.h"
#include "firm.h"
#include "holder.h"
#include "mixed.h"
#include "rest.h"
#include "signals.h"
#include "still.h"
#include "tips.h"

namespace check {
namespace {

using Blocks = std::vector<const Block*>;

// Each block appears as often as its weight.
Blocks weighted(const Memory& memory, const std::function<bool(const Block&)>& wanted) {
  Blocks blocks;
  for (const Block& block : memory.blocks)
    if (block.segment != &memory.sealed && wanted(block)) blocks.insert(blocks.end(), block.weight, &block);
  return blocks;
}

template <class T>
T pick(Worker& worker, const std::vector<T>& from) {
  return from[worker.below(from.size())];
}

std::vector<int> ranks_where(bool on_my_node) {
  std::vector<int> ranks;
  for (int rank = 0; rank < ferry_size(); ++rank)
    if ((ferry_node_of(rank) == ferry_node_of(ferry_rank())) == on_my_node) ranks.push_back(rank);
  return ranks.empty() ? std::vector{ferry_rank()} : ranks;
}

// Every rank of the job favours the same target for a while, so that accumulates meet and merge.
int hot_rank() { return static_cast<int>(now_ns() / 500'000'000 % ferry_size()); }

void write_burst(Worker& worker, const Blocks& blocks, Tips& tips) {
  const int me = ferry_rank();
  const int target = worker.one_in(3) ? hot_rank() : worker.any_rank();
  const Block* block = nullptr;
  bool wrote = false;
  for (std::size_t left = 1 + worker.below(6); left > 0; --left) {
    if (block == nullptr || block->weight == 1 || worker.one_in(2)) block = pick(worker, blocks);
    wrote = !block->two_writers || me == target || me == opposite(target);
    if (wrote && timed_out(worker.write(*block, target))) break;
  }
  if (wrote && worker.one_in(4)) worker.read({block, target, me});
  if (worker.one_in(12))
    recorded("fence", Json::object(), ferry_fence);
  else if (worker.one_in(2))
    recorded("flush", {{"target", target}}, [&] { return ferry_flush(target); });
  else
    return;
  if (wrote) tips.give(*block, target);
}

void read_one(Worker& worker, const Blocks& blocks, int target) {
  const Block* block = pick(worker, blocks);
  worker.read({block, target, pick(worker, block->writers(target))});
}

// Removing `request` tells whoever made it that an access on this node is open, and will stay so for a moment.
void access_one(Worker& worker, const Blocks& blocks, const std::filesystem::path& request = {}) {
  const int target = worker.one_in(3) ? worker.any_rank() : pick(worker, ranks_where(true));
  worker.access(*pick(worker, blocks), target, worker.one_in(3) ? FERRY_READ : FERRY_WRITE, [&] {
    if (!request.empty() && ferry_node_of(target) == ferry_node_of(ferry_rank()) && remove(request))
      std::this_thread::sleep_for(std::chrono::seconds(1));
  });
}

// In one block, or with accumulates, which those of other ranks must not cover up.
void add_to_owned(Worker& worker, const Memory& memory, const Blocks& blocks) {
  const std::lock_guard lock(memory.owning);
  const Block& block = *pick(worker, blocks);
  const int target = worker.one_in(2) ? hot_rank() : worker.any_rank();
  if (!worker.one_in(5)) return worker.own(block, target, worker.one_in(5) ? FERRY_READ : FERRY_WRITE);
  worker.write(block, target);
  if (worker.one_in(2)) recorded("flush", {{"target", target}}, [&] { return ferry_flush(target); });
}

void write_rows(Worker& worker, const Block& rows) {
  const int target = worker.any_rank();
  worker.write(rows, target);
  recorded("flush", {{"target", target}}, [&] { return ferry_flush(target); });
  if (worker.one_in(4)) worker.read({&rows, worker.any_rank(), worker.any_rank()});
}

void write_watched(Worker& worker, const Block& watched) {
  for (int target = 0; target < ferry_size(); ++target) {
    if (opposite(target) != ferry_rank()) continue;
    worker.write(watched, target);
    recorded("flush", {{"target", target}}, [&] { return ferry_flush(target); });
  }
}

void keep_open(Worker& worker, const Block& open) {
  worker.access(open, ferry_rank(), FERRY_WRITE, [&] {
    worker.nap(500'000);
    sit_out_quiet();
  });
}

void read_held(Worker& worker, const Memory& memory, int target) {
  for (const char* name : {"held", "held-int64"}) worker.read({&memory.named(name), target, target});
}

// The main thread is mostly in a collective while a node is silent, so this one reads sealed memory meanwhile.
void read_sealed(Worker& worker, const Memory& memory) {
  const Block& tile = memory.named("tile-" + std::to_string(worker.below(kTiles)));
  const int target = worker.any_rank();
  give_way_to_chatter(tile);
  const std::lock_guard lock(memory.resealing);
  worker.read({&tile, target, pick(worker, tile.writers(target))});
}

// This rank's cells of the bulk. Each is read several times as often as it is written, since a put covers up what a
// repair has done to it. The writer does not read, and so goes on while a target's mirror is silent.
class Bulk {
 public:
  Bulk(const Memory& memory, std::uint64_t seed) : writer_(seed) {
    for (const Block& block : memory.blocks)
      for (int target = 0; block.is_bulk() && target < ferry_size(); ++target)
        if (std::ranges::count(block.writers(target), ferry_rank())) cells_.push_back({&block, target, ferry_rank()});
    for (const Range& cell : cells_) writer_.write(*cell.block, cell.target);
  }

  void write_one() {
    const Range cell = pick(writer_, cells_);
    writer_.write(*cell.block, cell.target);
  }
  void read_one(Worker& reader) const { reader.read(pick(reader, cells_)); }

 private:
  Worker writer_;
  std::vector<Range> cells_;
};

// Notes each failover, and the first time after ranks have failed that no shard is at risk. Twice a second it notes
// what the agent has received, and for how long some shard has been waiting for a mirror.
class CounterWatch {
 public:
  void operator()(Worker&) {
    std::vector<int> failed;
    for (int rank = 0; rank < ferry_size(); ++rank)
      if (ferry_rank_failed(rank)) failed.push_back(rank);
    ferry_counters counters{.size = sizeof counters};
    if (ferry_node_counters(&counters) != FERRY_OK) return;
    if (counters.failovers != failovers_) note("failovers", {{"count", failovers_ = counters.failovers}});
    const std::int64_t now = now_ns();
    if (now - traffic_noted_at_ > 500'000'000) {
      note("received", {{"bytes", counters.bytes_received}});
      traffic_noted_at_ = now;
    }
    if (counters.shards_at_risk == 0) {
      if (failed != failed_when_safe_) note("safe", {{"failed", failed}});
      failed_when_safe_ = failed;
      safe_at_ = noted_at_ = now;
    } else if (now - noted_at_ > 500'000'000) {
      note("at_risk", {{"from", safe_at_}, {"count", counters.shards_at_risk}});
      noted_at_ = now;
    }
  }

 private:
  std::uint64_t failovers_ = 0;
  std::int64_t safe_at_ = now_ns(), noted_at_ = safe_at_, traffic_noted_at_ = 0;
  std::vector<int> failed_when_safe_;
};

}  // namespace

std::vector<std::jthread> start_load(const Memory& memory, const Options& options) {
  std::vector<std::jthread> threads;
  const auto watch = [&](std::size_t slowness, std::function<void(Worker&)> step) {  // It only reads.
    const std::uint64_t seed = mix(mix(options.seed) + ferry_rank()) + threads.size();
    threads.emplace_back([=, pace = slowness * options.pace_us](std::stop_token stop) {
      for (Worker worker(seed); !stop.stop_requested(); worker.nap(pace)) {
        const Step one;
        step(worker);
      }
    });
  };
  const auto repeat = [&](std::size_t slowness, std::function<void(Worker&)> step) {
    watch(slowness, [step](Worker& worker) {
      const LeaveToWrite leave;
      step(worker);
    });
  };
  const auto blocks = [&](bool unmirrored, auto wanted) {
    return weighted(memory, [&](const Block& b) {
      return b.segment != &memory.owned && (b.segment == &memory.unmirrored) == unmirrored && wanted(b);
    });
  };
  // A file by which whoever injects the faults asks something of this rank.
  const auto request = [&](const char* what) {
    return options.records / ("rank-" + std::to_string(ferry_rank()) + "." + what);
  };
  const auto is_put = [](const Block& b) { return !b.is_sum() && b.update != Update::direct; };
  const auto is_sum = [](const Block& b) { return b.is_sum(); };
  const auto is_direct = [](const Block& b) { return b.update == Update::direct; };
  const auto is_shared = [](const Block& b) { return b.update != Update::direct; };

  const auto tips = std::make_shared<Tips>(memory, options.records);
  repeat(4, [tips, b = blocks(false, is_put)](Worker& w) { write_burst(w, b, *tips); });
  repeat(3, [tips, b = blocks(false, is_sum)](Worker& w) { write_burst(w, b, *tips); });
  repeat(3, [b = blocks(false, is_direct), linger = request("linger")](Worker& w) { access_one(w, b, linger); });
  // A reader of its own node's memory, which still runs when the node is cut off, and a reader of the rest.
  for (const bool local : {true, false})
    watch(1, [b = blocks(false, is_shared), r = ranks_where(local)](Worker& w) { read_one(w, b, pick(w, r)); });
  repeat(2, [&memory, serial = Word{0}](Worker& w) mutable {
    w.one_in(4) ? use_swap(w, memory.mirrored, serial) : use_counter(w, memory.mirrored);
  });
  repeat(10, [&memory](Worker& w) { use_mutex(w, memory.mirrored); });
  if (options.unmirrored) {
    repeat(6, [&memory, tips, shared = blocks(true, is_shared), direct = blocks(true, is_direct)](Worker& w) {
      write_burst(w, shared, *tips);
      read_one(w, shared, w.any_rank());
      w.one_in(2) ? access_one(w, direct) : use_counter(w, memory.unmirrored);
    });
  }
  if (!options.watched_pools) {  // The steps of these two are too long to wait for.
    threads.emplace_back([&memory, &options](std::stop_token stop) {
      for (Worker worker(mix(options.seed) ^ ferry_rank()); !stop.stop_requested(); worker.nap(50 * options.pace_us)) {
        const LeaveToWrite leave;
        keep_mutex(worker, memory.mirrored, std::chrono::milliseconds(options.keep_ms), stop);
      }
    });
    repeat(0, [&block = memory.named("chatter"), versions = std::vector<Version>(ferry_size())](Worker& w) mutable {
      chatter(w, block, versions);
    });
  }
  // One word that only a rank of another node writes. In a hushed rank its reader is the last to hear bad news.
  repeat(4, [&watched = memory.named("watched")](Worker& w) { write_watched(w, watched); });
  watch(2, [&watched = memory.named("watched"), hush = request("hush")](Worker& w) {
    hush_other_threads(exists(hush));
    w.read({&watched, ferry_rank(), opposite(ferry_rank())});
  });
  watch(5, CounterWatch());
  watch(3, [&memory](Worker& w) { read_sealed(w, memory); });
  if (options.bulk_mib > 0) {
    const auto bulk = std::make_shared<Bulk>(memory, mix(options.seed + ferry_rank()));
    repeat(9, [bulk](Worker&) { bulk->write_one(); });
    watch(2, [bulk](Worker& w) { bulk->read_one(w); });
  }
  repeat(10, [&memory, hold = request("hold")](Worker& w) { stop_inside_write_if_asked(w, memory, hold); });
  watch(8, [&memory, turn = ferry_rank()](Worker& w) mutable { read_held(w, memory, ++turn % ferry_size()); });
  if (options.long_accesses) {
    repeat(2, [&rows = memory.named("rows")](Worker& w) { write_rows(w, rows); });
    repeat(1, [&open = memory.named("open")](Worker& w) { keep_open(w, open); });
    watch(4, [file = options.records / "quiet"](Worker&) { set_quiet(exists(file)); });
  }
  threads.emplace_back([&memory, &options](std::stop_token stop) {
    MixedLoad load(memory.mixed);
    Worker scatterer(mix(options.seed + 2) ^ ferry_rank());
    for (Worker worker(mix(options.seed + 1) ^ ferry_rank()); !stop.stop_requested(); worker.nap(2 * options.pace_us)) {
      const Step one;
      const LeaveToWrite leave;
      if (options.nested_accesses && worker.one_in(3))
        worker.one_in(4) ? load.race(worker) : load.nest(worker);
      else
        load.burst(worker);
      if (scatterer.one_in(3)) load.scatter(scatterer);
    }
    load.compare_all();
  });
  if (options.blocks) {
    const Blocks owned = weighted(memory, [&](const Block& b) { return b.segment == &memory.owned; });
    repeat(1, [&memory, owned](Worker& w) { add_to_owned(w, memory, owned); });
  }
  repeat(4, [&memory, sent = LetterNumbers{}](Worker& w) mutable { send_letter(w, memory, sent); });
  // A rank reads its own boxes, and rank 0 also those that it writes.
  for (int sender = 0; sender < ferry_size(); ++sender)
    if (opposite(sender) == ferry_rank() || (sender == 0 && ferry_rank() == 0))
      watch(2, [&memory, sender, seen = LetterNumbers{}](Worker& w) mutable {
        read_letter(w, memory, sender, seen);
      });
  repeat(20, [&memory](Worker& w) { try_mutex(w, memory.mirrored); });
  watch(6, [&memory](Worker& w) { read_firmly_sealed(w, memory.firm); });
  watch(0, [tips](Worker& w) {
    if (const std::optional<Range> flushed = tips->take()) w.read(*flushed);
  });
  return threads;
}

}  // namespace check
