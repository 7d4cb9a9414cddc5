#include "halcyon/meter.h"

#include <optional>
#include <vector>

#include "common/patient.h"

namespace halcyon {

namespace patient = apps::patient;
using apps::Clock;

namespace {

void add_up(std::span<std::array<apps::Histogram, 2>> kinds) {
  std::vector<std::int64_t> counts;
  for (auto& histograms : kinds)
    for (apps::Histogram& histogram : histograms) std::ranges::copy(histogram.counts(), std::back_inserter(counts));
  patient::allreduce(counts, FERRY_SUM);
  auto sum = counts.begin();
  for (auto& histograms : kinds)
    for (apps::Histogram& histogram : histograms)
      for (std::int64_t& count : histogram.counts()) count = *sum++;
}

}  // namespace

// Repairs hold up the ranks, so a thread has to watch them. Every node counts the whole job's repairs: three watchers
// far apart are enough to outlive a crash or two.
Meter::Meter(Timeline& timeline) : timeline_(timeline) {
  const int rank = ferry_rank(), size = ferry_size();
  if (rank == 0 || rank == size / 2 || rank == size - 1)
    watcher_ = std::jthread([this](std::stop_token stop) { watch_repairs(stop); });
}

void Meter::watch_repairs(std::stop_token stop) {
  std::optional<Clock::time_point> since;
  ferry_counters counters{.size = sizeof counters};
  while (!stop.stop_requested() && ferry_node_counters(&counters) == FERRY_OK) {
    const auto now = Clock::now();
    if (since) longest_repair_ = std::max(longest_repair_.load(), now - *since);
    since = counters.shards_at_risk > 0 ? std::optional(since.value_or(now)) : std::nullopt;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

void Meter::look_for_failover() {
  disturbed_ = patient::node_counters().failovers > 0;
  timeline_.skip_lap();  // Or the next wait would seem longer.
}

void Meter::start() {
  add_readings(-1);
  timeline_.enter_pool();
}

void Meter::stop() {
  timeline_.leave_pool();
  add_readings(+1);
}

void Meter::add_readings(int sign) {
  const ferry_counters node = patient::node_counters();
  const auto add = [&](std::int64_t& total, std::int64_t reading) { total += sign * reading; };
  add(totals_.rank_cpu_ns, apps::process_cpu().count());
  add(totals_.agent_cpu_ns, node.agent_cpu_ns);
  add(totals_.cache_hits, node.cache_hits);
  add(totals_.cache_misses, node.cache_misses);
  add(totals_.merges, node.merges);
  add(totals_.sent, node.bytes_sent);
  add(totals_.received, node.bytes_received);
}

std::string Meter::summarise(double operations, std::int64_t own_wall_ns) const {
  const std::int64_t once = patient::leads_node();  // What belongs to the node counts once.
  std::int64_t sums[] = {totals_.rank_cpu_ns + once * totals_.agent_cpu_ns,
                         once * totals_.cache_hits,
                         once * totals_.cache_misses,
                         once * totals_.merges,
                         once * totals_.sent,
                         once};
  std::int64_t maxima[] = {own_wall_ns,
                           longest_stall_.count(),
                           longest_get_.count(),
                           expulsion_wait_.count(),
                           longest_repair_.load().count(),
                           static_cast<std::int64_t>(patient::node_counters().failovers),
                           totals_.sent,
                           totals_.received};
  patient::allreduce(sums, FERRY_SUM);
  patient::allreduce(maxima, FERRY_MAX);
  Waits waits = waits_;
  add_up(std::span(waits).first(2));  // In halves, of 35 kB each.
  add_up(std::span(waits).last(2));
  const auto& [gets, fences, accumulates, claims] = waits;
  const auto percentile_us = [](const auto& kind, int percent) { return (kind[0] + kind[1]).percentile_us(percent); };

  const auto [cpu_ns, hits, misses, merges, sent, nodes] = sums;
  const auto [wall_ns, stall_ns, get_ns, expulsion_ns, repair_ns, failovers, most_sent, most_received] = maxima;
  std::string line = fmt::format(
      "ops_per_s={:.0f} seconds={:.3f} cpu_us_per_op={:.1f} get_p99_us={:.1f} fence_p99_us={:.1f} "
      "longest_stall_ms={:.1f} expulsion_wait_ms={:.0f} cache_hit_rate={:.3f} merged={} failovers={} repair_ms={:.0f}",
      operations * 1e9 / wall_ns, wall_ns / 1e9, cpu_ns / 1e3 / operations, percentile_us(gets, 99),
      percentile_us(fences, 99), stall_ns / 1e6, expulsion_ns / 1e6, hits / std::max<double>(hits + misses, 1), merges,
      failovers, repair_ns / 1e6);
  line += fmt::format(" longest_get_ms={:.1f}", get_ns / 1e6);
  const double mean = std::max<double>(sent, 1) / nodes;  // The busiest nodes' bytes are given as multiples of it.
  line += fmt::format(" wire_kib_per_op={:.1f} busiest_in={:.2f} busiest_out={:.2f}", sent / 1024.0 / operations,
                      most_received / mean, most_sent / mean);
  line += fmt::format(
      " get_p50_us={:.1f} fence_p50_us={:.1f} accumulate_p50_us={:.1f} accumulate_p99_us={:.1f} claim_p50_us={:.1f} "
      "claim_p99_us={:.1f}",
      percentile_us(gets, 50), percentile_us(fences, 50), percentile_us(accumulates, 50),
      percentile_us(accumulates, 99), percentile_us(claims, 50), percentile_us(claims, 99));
  if (failovers > 0)
    line += fmt::format(
        " get_p99_before_us={:.1f} get_p99_after_us={:.1f} fence_p99_before_us={:.1f} fence_p99_after_us={:.1f}",
        gets[0].percentile_us(99), gets[1].percentile_us(99), fences[0].percentile_us(99), fences[1].percentile_us(99));
  return line;
}

}  // namespace halcyon
