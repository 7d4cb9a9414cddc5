#include "inspect/prometheus.h"

#include <fmt/format.h>

#include "inspect/copies.h"
#include "inspect/diagnosis.h"

namespace ferry::inspect {
namespace {

constexpr std::uint32_t kBucketStep = 8;  // Bounds grow fourfold, which keeps the series few.

// The format wants each family's series together.
class Exposition {
 public:
  void counter(const std::string& name, const char* help, const std::string& labels, double value) {
    add(family(name, "counter", help), name, labels, value);
  }
  void gauge(const std::string& name, const char* help, const std::string& labels, double value) {
    add(family(name, "gauge", help), name, labels, value);
  }
  void histogram(const std::string& name, const char* help, const std::string& labels, const Latencies& latencies) {
    std::string& text = family(name, "histogram", help);
    auto next = latencies.buckets.begin();
    std::uint64_t below = 0;
    for (std::uint32_t end = kBucketStep; end < Histogram::kBuckets; end += kBucketStep) {
      for (; next != latencies.buckets.end() && next->first < end; ++next) below += next->second;
      add(text, name + "_bucket", fmt::format(R"({},le="{}")", labels, Histogram::start_of(end).count() / 1e9), below);
    }
    add(text, name + "_bucket", labels + R"(,le="+Inf")", latencies.count());
    add(text, name + "_sum", labels, latencies.total_ns / 1e9);
    add(text, name + "_count", labels, latencies.count());
  }

  std::string text() const {
    std::string all;
    for (const auto& [name, text] : families_) all += text;
    return all;
  }

 private:
  std::string& family(const std::string& name, const char* type, const char* help) {
    std::string& text = families_[name];
    if (text.empty()) text = fmt::format("# HELP ferry_{0} {1}\n# TYPE ferry_{0} {2}\n", name, help, type);
    return text;
  }
  static void add(std::string& text, const std::string& name, const std::string& labels, double value) {
    fmt::format_to(std::back_inserter(text), "ferry_{}{{{}}} {}\n", name, labels, value);
  }

  std::map<std::string, std::string> families_;
};

void expose_node(Exposition& out, const std::string& labels, const NodeReport& node) {
  const Counts& counts = node.counts;
  for (std::size_t kind = 0; kind < kCallKinds; ++kind) {
    const std::string of_kind = fmt::format(R"({},call="{}")", labels, kCallKindNames[kind]);
    const Calls& calls = counts.calls[kind];
    out.counter("calls_total", "Calls by the node's ranks.", of_kind, calls.count);
    if (kind <= raw(CallKind::atomic)) out.counter("call_bytes_total", "Bytes that they moved.", of_kind, calls.bytes);
    out.histogram("call_seconds", "Time spent in a call, estimated from samples.", of_kind, calls.latency);
  }
  out.counter("agent_cpu_seconds_total", "Processor time of the agent.", labels, counts.agent_cpu_ns / 1e9);
  out.counter("requests_served_total", "Requests that the agent carried out.", labels, counts.requests_served);
  out.counter("sent_bytes_total", "Bytes that the agent sent to other nodes.", labels, counts.bytes_sent);
  out.counter("merges_total", "Accumulates that were added to another before leaving.", labels, counts.merges);
  out.counter("retries_total", "Times that unconfirmed requests were sent again.", labels, counts.retries);
  const auto damaged = [&](const std::string& from, std::uint64_t count) {
    out.counter("damaged_messages_total", "Messages that failed their checksum, by their sender.",
                fmt::format(R"({},from="{}")", labels, from), count);
  };
  for (const auto& [from, count] : node.damaged) damaged(std::to_string(from), count);
  damaged("store", node.damaged_log_records);
  out.counter("cache_hits_total", "Gets that the node's cache answered.", labels, counts.cache_hits);
  out.counter("cache_misses_total", "Gets of sealed memory that it did not.", labels, counts.cache_misses);
  out.counter("parked_bytes_total", "Copies of late sums that fences have parked.", labels, counts.parked_bytes);
  out.counter("replayed_bytes_total", "Parked sums delivered for dead ranks.", labels, counts.replayed_bytes);
  out.histogram("mirror_lag_seconds", "From logging a sampled write to the mirror's answer.", labels,
                counts.mirror_delay);
  out.gauge("mirror_backlog_bytes", "Bytes that mirrors have not yet confirmed.", labels, node.mirror_backlog);
  double longest = 0;
  for (const Waiter& waiter : node.waiters) longest = std::max(longest, waiter.seconds);
  out.gauge("longest_wait_seconds", "The longest wait that a rank of the node is in.", labels, longest);
}

std::string escaped(const std::string& text) {
  std::string safe;
  for (char letter : text) safe += letter == '"' || letter == '\\' ? std::string{'\\', letter} : std::string{letter};
  return safe;
}

}  // namespace

std::string prometheus_text(std::span<const Snapshot> jobs) {
  Exposition out;
  for (const Snapshot& job : jobs) {
    const std::string of_job = fmt::format(R"(ferry_job="{}")", escaped(job.job));  // Prometheus sets "job" itself.
    const ViewReport view = view_in_use(job);
    out.counter("failovers_total", "Times that a shard lost its primary or its mirror.", of_job, view.failovers);
    out.counter("evictions_total", "Times that a shard left a slow node.", of_job, view.evictions);
    out.gauge("failed_nodes", "Nodes that are out of the job.", of_job,
              job.view.failed_nodes.size() - job.view.vacant_nodes.size());
    out.gauge("failed_ranks", "Ranks that have failed.", of_job, job.view.dead_ranks().size());
    out.gauge("live_nodes", "Nodes that are in the job.", of_job,
              job.view.nodes - job.view.failed_nodes.size() - job.view.absent_nodes.size());
    out.gauge("live_ranks", "Ranks that have a process in the job.", of_job,
              job.view.ranks - job.view.failed_ranks.size());
    std::array<std::size_t, kShardStateNames.size()> shards{};
    for (const auto& [rank, shard] : view.shards) ++shards[raw(state_of(shard))];
    for (std::size_t state = 0; state < shards.size(); ++state)
      out.gauge("shards", "Shards that are not at home and mirrored.",
                fmt::format(R"({},state="{}")", of_job, kShardStateNames[state]), shards[state]);
    const Copies copies = copies_of(job, /*is_share=*/true);
    for (const auto& [state, bytes] :
         {std::pair("mirrored", copies.mirrored), std::pair("unprotected", copies.unprotected),
          std::pair("unmirrored", copies.unmirrored)})
      out.gauge("exposed_bytes", "Memory that this machine's nodes serve. Only what is mirrored has two copies.",
                fmt::format(R"({},state="{}")", of_job, state), bytes);
    for (std::uint32_t id = 0; id < job.view.nodes; ++id)  // One that has crashed has no report.
      if (const Health health = health_of(job, id);
          job.nodes.contains(id) || health == Health::failed || health == Health::silent)
        out.gauge("node_up", "Whether the node is in the job and its agent runs.",
                  fmt::format(R"({},node="{}")", of_job, id), health == Health::up);
    for (const auto& [id, node] : job.nodes) {
      const std::string of_node = fmt::format(R"({},node="{}")", of_job, id);
      out.gauge("node_slow", "Whether messages have waited far longer for the node than for others.", of_node,
                job.view.slow.contains(id));
      for (const auto& [name, bytes] : node.arrays)
        out.gauge("array_bytes", "The parts that the node's ranks have in segments of that name.",
                  fmt::format(R"({},array="{}")", of_node, escaped(name)), bytes);
      expose_node(out, of_node, node);
    }
  }
  return out.text();
}

}  // namespace ferry::inspect
