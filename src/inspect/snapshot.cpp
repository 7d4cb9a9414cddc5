#include "inspect/snapshot.h"

namespace ferry::inspect {
namespace {

template <class Combine>
void combine(Counts& into, const Counts& other, Combine apply) {
  for (std::size_t kind = 0; kind < kCallKinds; ++kind) {
    apply(into.calls[kind].count, other.calls[kind].count);
    apply(into.calls[kind].bytes, other.calls[kind].bytes);
    apply(into.calls[kind].latency, other.calls[kind].latency);
  }
  for (const auto field : {&Counts::agent_cpu_ns, &Counts::requests_served, &Counts::bytes_sent, &Counts::merges,
                           &Counts::retries, &Counts::cache_hits, &Counts::cache_misses, &Counts::parked_bytes,
                           &Counts::replayed_bytes})
    apply(into.*field, other.*field);
  apply(into.mirror_delay, other.mirror_delay);
}

// Threads that share a ThreadStats can set a counter back a little.
void deduct(std::uint64_t& later, std::uint64_t earlier) { later -= std::min(later, earlier); }
void deduct(Latencies& later, const Latencies& earlier) { later -= earlier; }

}  // namespace

void Latencies::operator+=(const Latencies& other) {
  for (const auto& [bucket, count] : other.buckets) buckets[bucket] += count;
  total_ns += other.total_ns;
}

void Latencies::operator-=(const Latencies& earlier) {
  for (const auto& [bucket, count] : earlier.buckets) deduct(buckets[bucket], count);
  deduct(total_ns, earlier.total_ns);
}

std::uint64_t Latencies::count() const {
  std::uint64_t all = 0;
  for (const auto& [bucket, count] : buckets) all += count;
  return all;
}

double Latencies::quantile(double share) const {
  double rest = share * count();
  for (const auto& [bucket, count] : buckets) {
    const Duration start = Histogram::start_of(bucket), end = Histogram::start_of(bucket + 1);
    if (count > 0 && rest <= count) return (start + (end - start) * rest / count) / 1.0s;
    rest -= count;
  }
  return 0;
}

void Counts::operator+=(const Counts& other) {
  combine(*this, other, [](auto& sum, const auto& more) { sum += more; });
}

void Counts::operator-=(const Counts& earlier) {
  combine(*this, earlier, [](auto& later, const auto& less) { deduct(later, less); });
}

std::vector<Block> hottest(const std::vector<Block>& blocks, std::size_t most) {
  std::map<std::tuple<std::uint32_t, std::uint32_t, std::uint64_t, CallKind>, Block> sums;
  for (const Block& block : blocks) {
    const auto [sum, is_new] = sums.try_emplace({block.segment_slot, block.rank, block.offset, block.kind}, block);
    if (sum->second.name.empty()) sum->second.name = block.name;
    if (!is_new) sum->second.per_second += block.per_second, sum->second.samples += block.samples;
  }
  std::vector<Block> sorted;
  for (const auto& [address, sum] : sums) sorted.push_back(sum);
  std::ranges::stable_sort(sorted, std::greater(), &Block::per_second);
  sorted.resize(std::min(sorted.size(), most));
  return sorted;
}

Ranks ViewReport::dead_ranks() const {
  Ranks dead = failed_ranks;
  for (const std::uint32_t rank : vacant_ranks) dead.erase(rank);
  return dead;
}

void Snapshot::merge(Snapshot other) {
  job = other.job;
  fingerprint = other.fingerprint;
  if (other.view.nodes > 0 && other.view.version >= view.version) view = std::move(other.view);
  for (auto& [id, node] : other.nodes)
    if (!nodes.contains(id) || node.age < nodes[id].age) nodes[id] = std::move(node);
}

double Snapshot::age() const {
  double oldest = 0;
  for (const auto& [id, node] : nodes) oldest = std::max(oldest, node.age);
  return oldest;
}

}  // namespace ferry::inspect
