#include "sim/mixed_campaign.h"

#include "sim/mixer.h"

namespace ferry::sim {

MixedJob::MixedJob(Config& config, Random& random) : random_(random) {
  const std::uint32_t nodes = random.one_of({2, 3, 3, 3, 4, 4}), local_ranks = random.one_of({1, 1, 2});
  config.node_of.clear();
  for (std::uint32_t rank = 0; rank < nodes * local_ranks; ++rank) config.node_of.push_back(rank / local_ranks);
  config.exact_sums = random.one_in(3);
  config.mixes = true;
  config.staging_per_op = 4 * kMostMixedBytes;
  config.latency = random.one_of<Duration>({200us, 500us, 1ms});
  config.limits.stream_window = random.one_of<std::size_t>({700, 8 * KiB, MiB, MiB});
  config.limits.shard_quota = random.one_of<std::size_t>({3000, 32 * KiB, MiB, MiB});
  config.limits.image_bytes = random.one_of<std::size_t>({512, 4 * KiB, 4 * KiB, 16 * KiB});
  config.limits.repair_window = random.one_of<std::size_t>({1, 1, 2 * config.limits.image_bytes});

  // The Words lie anywhere in a block, or across the border of two.
  std::uint64_t shard_bytes = 0;
  for (std::uint32_t slot = 1, slots = random.between(1, 2); slot <= slots; ++slot) {
    const std::uint64_t chunks = random.one_in(40) ? 160 : random.between(2, 32);
    const std::uint64_t field = chunks * config.limits.image_bytes - 8 * random.below(64);
    shard_bytes +=
        round_up(segments_.emplace_back(Segment{SegmentId{kSegmentSlots + slot}, false, field}).bytes(), kPageBytes);
  }

  // A full node has room for its two copies of everything, and perhaps for a part of one more, or for just one.
  config.memory.assign(nodes, 16 * MiB);
  if (random.one_in(2)) return;
  for (std::uint64_t& memory : config.memory)
    memory =
        2 * local_ranks * shard_bytes + random.one_of<std::uint64_t>({0, 0, shard_bytes - kPageBytes, shard_bytes});
}

// Some shards are written all the time and others never again, and some ranks fall quiet early. Others seek
// out the shards that are being copied.
void MixedJob::write_programs(Cluster& cluster, Duration length) {
  for (const Segment& segment : segments_) cluster.give_all({Order::alloc, segment});
  const auto any_rank = [&] { return Rank{random_.below(cluster.processes.size())}; };
  const Rank hot = any_rank(), warm = any_rank();
  const bool some_chase = random_.one_in(2);
  for (Process& process : cluster.processes) {
    for (const Segment& segment : segments_)
      process.give(
          {.what = Order::mixed, .segment = segment, .target = process.rank, .which = 1, .mix = Order::Mix::fill});
    const Duration busy = random_.one_in(4) ? random_.up_to(length) : length;
    const bool chases = some_chase && random_.one_in(2);
    const Rank own = random_.one_in(2) ? process.rank : hot;
    const std::uint32_t bursts = random_.between(4, 48);
    for (std::uint32_t burst = 0; burst < bursts; ++burst) {
      add_burst(process, random_.one_of({hot, hot, warm, own}));
      process.give({.what = chases ? Order::chase : Order::think,
                    .segment = any_segment(),
                    .duration = random_.up_to(2 * busy / bursts)});
    }
  }
}

void MixedJob::add_burst(Process& process, Rank target) {
  Order order{Order::mixed, any_segment(), target, random_.between(1, 12)};
  if (random_.one_in(32))
    process.give({.what = Order::mixed,
                  .segment = order.segment,
                  .target = target,
                  .which = random_.between(20, 400),
                  .mix = Order::Mix::scattered_atomics});
  process.give(order);
  if (!random_.one_in(3)) return;
  order.what = random_.one_of({Order::access, Order::access, Order::accumulate, Order::fetch_add, Order::get});
  order.duration = random_.any_scale_up_to(kLease / 2);
  process.give(order);
}

}  // namespace ferry::sim
