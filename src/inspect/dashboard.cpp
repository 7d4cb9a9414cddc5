#include "inspect/dashboard.h"

#include <fmt/ranges.h>

#include "inspect/copies.h"
#include "inspect/diagnosis.h"
#include "inspect/status.h"
#include "inspect/words.h"

namespace ferry::inspect {
namespace {

using Lines = std::vector<Line>;

constexpr double kLongWait = 1;
constexpr std::size_t kWaitRows = 4, kMostBlocks = kCallKinds, kMapFrom = 17, kMostMapRows = 8;
constexpr std::size_t kCallsWidth = 53, kBlocksWidth = 52;

// What one node did between two snapshots.
struct Activity {
  std::uint32_t node;
  Health health;
  Counts counts;
  double seconds = 1;
  std::uint64_t backlog = 0;
  std::size_t long_waits = 0;
  Calls all;  // Transfers are counted; every kind of call is timed.

  double cpu() const { return counts.agent_cpu_ns / 1e9 / seconds; }
  double p99() const { return all.latency.quantile(0.99); }
};

std::string rate(double per_second) { return per_second > 0 ? amount_of(per_second) : "-"; }
std::string flow(double per_second) { return per_second > 0 ? volume_of(per_second) : "-"; }
std::string delay(double seconds) { return seconds > 0 ? time_of(seconds) : "-"; }
std::string share(double part, double whole) { return whole > 0 ? fmt::format("{:.0f}%", 100 * part / whole) : "-"; }
Tone tone_of(Health health) {
  if (health == Health::vacant) return Tone::faint;
  return health == Health::up ? Tone::plain : health <= Health::joining ? Tone::warning : Tone::alarm;
}

class Dashboard {
 public:
  Dashboard(const Snapshot& earlier, const Snapshot& job, Frame& frame) : job_(job), frame_(frame) {
    for (std::uint32_t id = 0; id < job.view.nodes; ++id) {
      Activity& node = nodes_.emplace_back(Activity{id, health_of(job, id)});
      if (!job.nodes.contains(id)) continue;
      const NodeReport& now = job.nodes.at(id);
      node.counts = now.counts;
      node.seconds = now.age;
      if (const auto then = earlier.nodes.find(id); then != earlier.nodes.end() && then->second.pid == now.pid) {
        node.counts -= then->second.counts;
        node.seconds -= then->second.age;
      }
      node.seconds = std::max(node.seconds, 1e-3);
      node.backlog = now.mirror_backlog;
      for (const Waiter& waiter : now.waiters) node.long_waits += waiter.seconds >= kLongWait;
      for (std::size_t kind = 0; kind < kCallKinds; ++kind) {
        if (kind <= raw(CallKind::atomic)) node.all.count += node.counts.calls[kind].count;
        node.all.bytes += node.counts.calls[kind].bytes;
        node.all.latency += node.counts.calls[kind].latency;
      }
      total_ += node.counts;
    }
  }

  Lines draw() && {
    lines_ = {{{headline(job_), Tone::strong}}, health(), {}};
    append(agents());
    lines_.emplace_back();
    Lines left = calls(), right = blocks(kMostBlocks);
    const bool is_wide = frame_.columns >= kCallsWidth + 3 + kBlocksWidth;
    for (std::size_t i = 0; is_wide && i < right.size(); ++i) {
      left[i].push_back({"   "});
      left[i].insert(left[i].end(), right[i].begin(), right[i].end());
    }
    append(left);
    section(waits());
    if (nodes_.size() >= kMapFrom) section(map(), 5);
    // On a narrow screen, the blocks get what a short table leaves.
    const std::size_t taken = lines_.size() + std::min<std::size_t>(nodes_.size(), 4) + 4;
    if (!is_wide && frame_.rows > taken) section(blocks(std::min(frame_.rows - taken, kMostBlocks)));
    lines_.emplace_back();
    append(table(std::max(frame_.rows, lines_.size() + 2) - lines_.size() - 1));
    return std::move(lines_);
  }

 private:
  void append(const Lines& more) { lines_.insert(lines_.end(), more.begin(), more.end()); }
  void section(const Lines& more, std::size_t rows_to_leave = 0) {
    if (more.empty() || lines_.size() + 1 + more.size() + rows_to_leave > frame_.rows) return;
    lines_.emplace_back();
    append(more);
  }
  template <class Count>
  double per_second(Count count) const {
    double sum = 0;
    for (const Activity& node : nodes_) sum += std::invoke(count, node.counts) / node.seconds;
    return sum;
  }

  Line health() const {
    std::map<Health, std::size_t> nodes;
    for (const Activity& node : nodes_) ++nodes[node.health];
    Line line{{"nodes ", Tone::faint}};
    for (const auto& [health, count] : nodes)
      line.push_back({fmt::format(" {} {} ", count, kHealthNames[raw(health)]), tone_of(health)});
    const ViewReport& view = job_.view;
    line.push_back({"  ranks ", Tone::faint});
    line.push_back({fmt::format(" {}/{} ", view.ranks - view.failed_ranks.size(), view.ranks),
                    view.dead_ranks().empty() ? Tone::plain : Tone::alarm});
    const Copies copies = copies_of(job_);
    if (copies.unmirrored > 0 || !copies.unmirrored_lost.empty()) {
      line.push_back({"  unmirrored ", Tone::faint});
      line.push_back({fmt::format(" {} ", volume_of(copies.unmirrored))});
    }
    if (!copies.unmirrored_lost.empty())
      line.push_back({fmt::format(" lost on {} ", counted(copies.unmirrored_lost.size(), "rank")), Tone::alarm});
    if (!uses_shards(job_)) return line;
    std::map<ShardState, std::size_t> shards;
    RepairReport repairs;
    const Ranks in_doubt = shards_in_doubt(job_);
    std::size_t usual = job_.view.ranks - in_doubt.size();
    for (const auto& [rank, shard] : job_.view.shards) {
      if (in_doubt.contains(rank)) continue;
      --usual;
      ++shards[state_of(shard)];
      if (const auto repair = repair_of(job_, rank))
        repairs.sent_bytes += repair->sent_bytes, repairs.total_bytes += repair->total_bytes;
    }
    line.push_back({"  shards ", Tone::faint});
    line.push_back({fmt::format(" {} at home ", usual)});
    if (!in_doubt.empty()) line.push_back({fmt::format(" {} with a silent holder ", in_doubt.size()), Tone::alarm});
    for (const auto& [state, count] : shards) {
      line.push_back({fmt::format(" {} {} ", count, kShardStateNames[raw(state)]),
                      state == ShardState::moved ? Tone::warning : Tone::alarm});
      if (state == ShardState::repairing && repairs.total_bytes > 0)
        line.back().text += fmt::format("({}) ", share(repairs.sent_bytes, repairs.total_bytes));
    }
    return line;
  }

  Lines agents() const {
    std::uint64_t backlog = 0;
    for (const Activity& node : nodes_) backlog += node.backlog;
    Lines lines(2);
    const auto show = [](Line& line, const char* name, const std::string& value) {
      line.push_back({fmt::format("{} ", name), Tone::faint});
      line.push_back({fmt::format("{:{}}", value, 19 - std::strlen(name))});
    };
    show(lines[0], "agents", fmt::format("{:.1f} cores", per_second(&Counts::agent_cpu_ns) / 1e9));
    show(lines[0], "served/s", rate(per_second(&Counts::requests_served)));
    show(lines[0], "sent/s", flow(per_second(&Counts::bytes_sent)));
    show(lines[0], "retries/s", rate(per_second(&Counts::retries)));
    show(lines[1], "cache hits", share(total_.cache_hits, total_.cache_hits + total_.cache_misses));
    show(lines[1], "merges/s", rate(per_second(&Counts::merges)));
    show(lines[1], "mirror p99", delay(total_.mirror_delay.quantile(0.99)));
    show(lines[1], "backlog", flow(backlog));
    return lines;
  }

  Lines calls() const {
    constexpr auto kRow = "{:11}{:>9}{:>11}{:>11}{:>11}";
    Lines lines{{{fmt::format(kRow, "call", "calls/s", "bytes/s", "p50", "p99"), Tone::heading}}};
    for (std::size_t kind = 0; kind < kCallKinds; ++kind) {
      const double count = per_second([kind](const Counts& counts) { return counts.calls[kind].count; });
      const double bytes = per_second([kind](const Counts& counts) { return counts.calls[kind].bytes; });
      const Latencies& latency = total_.calls[kind].latency;
      lines.push_back({{fmt::format(kRow, kCallKindNames[kind], rate(count), flow(bytes), delay(latency.quantile(0.5)),
                                    delay(latency.quantile(0.99))),
                        count > 0 ? Tone::plain : Tone::faint}});
    }
    return lines;
  }

  Lines blocks(std::size_t most) const {
    std::vector<Block> all;
    for (const auto& [id, node] : job_.nodes) all.insert(all.end(), node.hot.begin(), node.hot.end());
    constexpr auto kRow = "{:15}{:>8}{:>7}{:>13}{:>9}  {}";
    Lines lines{{{fmt::format(kRow, "hottest blocks", "segment", "rank", "offset", "calls/s", "name"), Tone::heading}}};
    for (const Block& block : hottest(all, all.size()))
      if (block.samples >= 3 && lines.size() <= most)  // Fewer are chance.
        lines.push_back({{fmt::format(kRow, kCallKindNames.at(raw(block.kind)), block.segment_slot, block.rank,
                                      block.offset, rate(block.per_second), block.name)}});
    return lines;
  }

  Lines waits() const {
    const std::vector<Holdup> all = holdups(job_, kLongWait);
    Lines lines;
    std::size_t shown = 0;
    for (; shown < all.size() && lines.size() < kWaitRows; ++shown) {
      std::string text = describe(all[shown], 12);
      if (const std::size_t cut = text.find(": ") + 1; text.size() > frame_.columns) {
        lines.push_back({{text.substr(0, cut), Tone::warning}});
        text.replace(0, cut, 1, ' ');
      }
      lines.push_back({{text, Tone::warning}});
    }
    if (shown < all.size())
      lines.push_back({{fmt::format("and {} more: see ferry status", all.size() - shown), Tone::faint}});
    return lines;
  }

  // One cell for each node or, in a very large job, for the worst of several.
  Lines map() const {
    constexpr std::array kBars{"▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"}, kDigits{"0", "1", "2", "3", "4", "5", "6", "7"};
    const std::size_t width = std::bit_floor(std::max<std::size_t>(frame_.columns, 15) - 7);
    const std::size_t step = (nodes_.size() - 1) / (width * kMostMapRows) + 1;
    const double most = std::max(std::ranges::max(nodes_, {}, &Activity::cpu).cpu(), 0.01);
    Lines lines{{{fmt::format("agent CPU by node, up to {}; ! is a node in trouble", share(most, 1)), Tone::faint}}};
    for (std::size_t first = 0; first < nodes_.size(); first += step) {
      if (first % (width * step) == 0) lines.push_back({{fmt::format("{:>5}  ", first), Tone::faint}});
      const auto group = std::span(nodes_).subspan(first, std::min(step, nodes_.size() - first));
      const Activity& worst = *std::ranges::max_element(group, {}, [](const Activity& node) {
        return std::tuple(node.health != Health::vacant, node.health, node.cpu());
      });
      const char* bar = (frame_.unicode ? kBars : kDigits)[std::min(7.0, 8 * worst.cpu() / most)];
      lines.back().push_back({worst.health == Health::up       ? bar
                              : worst.health == Health::unseen ? "?"
                              : worst.health == Health::vacant ? "."
                                                               : "!",
                              tone_of(worst.health)});
    }
    return lines;
  }

  Lines table(std::size_t rows) {
    std::vector<std::pair<std::pair<bool, double>, const Activity*>> sorted;
    for (const Activity& node : nodes_) {
      const std::array keys{node.cpu(), node.all.count / node.seconds, node.p99(), 0.0};
      sorted.push_back(
          {{node.health > Health::unseen && node.health != Health::vacant, keys[raw(frame_.order)]}, &node});
    }
    std::ranges::stable_sort(sorted, std::greater(), [](const auto& entry) { return entry.first; });
    rows = std::min(rows, sorted.size());
    frame_.first_node = std::min(frame_.first_node, sorted.size() - rows);

    // Columns that do not fit are left off, so the most telling come first.
    const auto row = [&](const std::vector<std::string>& cells, Tone tone) -> Line {
      constexpr std::array<std::size_t, 14> kWidths{5, 8, 5, 8, 9, 9, 6, 9, 10, 11, 10, 10, 10, 8};
      std::string text;
      for (std::size_t i = 0; i < cells.size() && text.size() + kWidths[i] <= frame_.columns; ++i)
        text += fmt::format("{:>{}}", cells[i], kWidths[i]);
      return {{text, tone}};
    };
    Lines lines{row({"node", "state", "CPU", "calls/s", "p99", "served/s", "cache", "merges/s", "retries/s",
                     "mirror p99", "backlog", "bytes/s", "sent/s", "waiting"},
                    Tone::heading)};
    for (const auto& [key, node] : std::span(sorted).subspan(frame_.first_node, rows)) {
      const Counts& did = node->counts;
      const double seconds = node->seconds;
      lines.push_back(row({fmt::to_string(node->node), kHealthNames[raw(node->health)], share(node->cpu(), 1),
                           rate(node->all.count / seconds), delay(node->p99()), rate(did.requests_served / seconds),
                           share(did.cache_hits, did.cache_hits + did.cache_misses), rate(did.merges / seconds),
                           rate(did.retries / seconds), delay(did.mirror_delay.quantile(0.99)), flow(node->backlog),
                           flow(node->all.bytes / seconds), flow(did.bytes_sent / seconds), rate(node->long_waits)},
                          tone_of(node->health)));
    }
    return lines;
  }

  const Snapshot& job_;
  Frame& frame_;
  std::vector<Activity> nodes_;
  Counts total_;
  Lines lines_;
};

}  // namespace

std::vector<Line> draw(const Snapshot& earlier, const Snapshot& job, Frame& frame) {
  return Dashboard(earlier, job, frame).draw();
}

}  // namespace ferry::inspect
