#include "inspect/drain.h"

#include <fmt/format.h>

#include <thread>

#include "cli/commands.h"
#include "cli/observer.h"
#include "inspect/diagnosis.h"
#include "inspect/words.h"

namespace ferry::cli {
namespace {

using inspect::DrainOrder;
using inspect::Snapshot;

constexpr Duration kTimeToGiveUp = 75s;  // A last holder takes twice FERRY_EXPEL.
constexpr Duration kPatience = 30s;      // Without any sign of progress.

struct Options {
  Observer observer;
  std::uint32_t node = 0;
  bool undo = false, force = false, no_wait = false, gone = false;
};

// An order reaches the log through a node's agent and its launcher.
std::uint32_t healthy_node(const Snapshot& job) {
  for (const auto& [id, report] : job.nodes)
    if (health_of(job, id) == inspect::Health::up && !report.launcher_is_stopped) return id;
  throw std::runtime_error("no node that can be seen from here has both its agent and its launcher running");
}

bool is_drained(const Snapshot& job, std::uint32_t node) {
  const auto found = job.view.vacating.find(node);
  return found != job.view.vacating.end() && (found->second.reasons & raw(Vacancy::drained)) != 0;
}

// Changes for as long as the job moves anything.
std::uint64_t progress_of(const Snapshot& job) {
  std::uint64_t sum = 0;
  for (const auto& [id, vacating] : job.view.vacating) sum += vacating.roles;
  for (const auto& [id, node] : job.nodes)
    for (const auto& [rank, repair] : node.repairs) sum += repair.sent_bytes;
  return sum;
}

// Returns false if the job stands still before that.
bool await(Observer& observer, const std::function<bool(const Snapshot&)>& is_done) {
  std::uint64_t progress = 0;
  for (Instant until = Clock::now() + kPatience; Clock::now() < until;) {
    const std::optional<Snapshot> job = observer.look();
    if (!job) throw std::runtime_error("the job has ended");
    if (is_done(*job)) return true;
    if (std::exchange(progress, progress_of(*job)) != progress) until = Clock::now() + kPatience;
    std::this_thread::sleep_for(200ms);
  }
  return false;
}

int give_up(Observer& observer, const Snapshot& job, std::uint32_t node) {
  const auto has_failed = [&](const Snapshot& now) { return health_of(now, node) >= inspect::Health::failed; };
  if (job.nodes.contains(node) && !has_failed(job))
    throw std::runtime_error(fmt::format("node {} has not gone: its agent is still there", node));
  observer.order({node, DrainOrder::give_up, healthy_node(job)}, job);
  // The job may end at once, for the memory that it has lost.
  for (const Instant until = Clock::now() + kTimeToGiveUp; Clock::now() < until; std::this_thread::sleep_for(200ms)) {
    const std::optional<Snapshot> now = observer.look();
    if (!now) return fmt::print("the job has ended\n"), 0;
    if (has_failed(*now)) return fmt::print("node {} has been given up\n", node), 0;
  }
  throw std::runtime_error(
      fmt::format("node {} has not been given up: it answers, or the view store is down or deleted, or it has a last "
                  "copy and has not been silent for twice FERRY_EXPEL; the order stands while it is silent",
                  node));
}

int drain(Options& options) {
  const std::uint32_t node = options.node;
  const Snapshot job = options.observer.look().value();
  if (node >= job.view.nodes)
    throw std::invalid_argument(fmt::format("the job has only {}", inspect::counted(job.view.nodes, "node")));
  if (options.gone) return give_up(options.observer, job, node);
  if (!options.undo && !options.force)
    if (const std::string obstacle = obstacle_to_draining(job, node); !obstacle.empty())
      throw std::runtime_error(fmt::format("node {} cannot be drained: {}; --force moves what it can", node, obstacle));

  options.observer.order({node, options.undo ? DrainOrder::undo : DrainOrder::drain, healthy_node(job)}, job);
  if (!await(options.observer, [&](const Snapshot& now) { return is_drained(now, node) != options.undo; }))
    throw std::runtime_error("the job has not taken the order yet; its view store may be down");
  if (options.undo || options.no_wait) {
    fmt::print("node {} {}\n", node, options.undo ? "may hold shards again" : "is being drained");
    return 0;
  }
  const auto is_empty = [&](const Snapshot& now) {
    if (!is_drained(now, node)) throw std::runtime_error("the drain has been undone");
    return now.view.vacating.at(node).roles == 0;
  };
  if (!await(options.observer, is_empty))
    throw std::runtime_error(
        fmt::format("node {} still holds copies, which move as soon as they can; see `ferry status`", node));
  fmt::print("node {} is drained: it neither serves nor mirrors any shard\n", node);
  return 0;
}

}  // namespace

Action define_drain(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  // Gives the job the node's room again; the gain was not measured. It is off because it is the opposite order. Use it
  // once the machine is mended. journal/background-repair.md has how shards are moved, but nothing on this flag or the
  // next two.
  command.add_flag("--undo", options->undo, "Let the node hold shards again, and take its own back");
  // Saves the caller the time of the move, which was not measured. It is off because success then does not mean that
  // the node holds nothing. Use it to drain several nodes at once, and ask `ferry status` before switching one off.
  command.add_flag("--no-wait", options->no_wait, "Return once the job has taken the order");
  // Takes some load off a node that cannot be emptied; the gain was not measured. It is off because the node may keep
  // copies, or the others may all be on one machine. Use it if the node is failing, and a part is better than nothing.
  command.add_flag("--force", options->force, "Move what can be moved, even if that may not be all");
  // Ends a wait that has no other end, so there is no gain to measure. It is off because it gives up memory, and
  // holders that were only cut off still answer their own gets. Use it only once the node is switched off for good.
  // See journal/bugs/last_holders_lose_power.md and journal/bugs/given_up_holders_go_on.md.
  command.add_flag("--gone", options->gone, "The node is switched off for good: give it up, even with the last copies")
      ->excludes("--undo");
  options->observer.define(command);
  options->observer.define_secret(command);
  command.get_option("job")->required()->description("The job's name");
  command.add_option("node", options->node, "The node's number")
      ->required()
      ->option_text("NODE REQUIRED")
      ->check(CLI::Range(0u, kMaxRanks - 1))
      ->group("Positionals");
  return [options] { return drain(*options); };
}

}  // namespace ferry::cli
