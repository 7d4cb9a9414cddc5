// `ferry bench`: starts ferry-bench on the cluster that each benchmark is meant for, and shows what it measured.
#include <fmt/format.h>

#include <chrono>
#include <cmath>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/bench_calls.h"
#include "cli/bench_jobs.h"
#include "cli/commands.h"
#include "launcher/process.h"

namespace ferry::cli {
namespace {

using Json = nlohmann::ordered_json;

struct Job {
  std::string benchmark;  // What the user asks for.
  std::string name, mode;
  int nodes, ranks_per_node;
  std::string setting;
};

const Job kJobs[] = {
    {"latency", "latency", "latency", 2, 2},
    {"bandwidth", "bandwidth", "bandwidth", 2, 2},
    {"agent", "agent_4k", "agent-small", 9, 16},
    {"agent", "agent_64k", "agent-large", 9, 16},
    {"idle", "idle", "idle", 9, 16},
    {"hot", "hot_unmerged", "hot", 16, 16, "FERRY_MERGE=off"},
    {"hot", "hot", "hot", 16, 16},
    {"hot", "hot_counter", "hot-counter", 16, 16},
    {"hot", "hot_neighbours", "hot-neighbours", 16, 16},
    {"footprint", "footprint", "footprint", 16, 16},
};
const std::vector<std::string> kBenchmarks = {"latency", "bandwidth", "agent", "idle", "hot", "footprint"};

struct Options {
  std::vector<std::string> benchmarks = kBenchmarks;
  int nodes = 0, ranks_per_node = 0;
  double seconds = 3;
  bool json = false;
  CallsOptions calls;
};

Json run_job(const Job& job, const Options& options) {
  const int nodes = options.nodes ? options.nodes : job.nodes;
  const int ranks = options.ranks_per_node ? options.ranks_per_node : job.ranks_per_node;
  const std::chrono::nanoseconds now = std::chrono::steady_clock::now().time_since_epoch();
  std::vector<std::string> command = launcher_of(nodes, ranks);
  command.insert(command.end(),
                 {beside_this_program("ferry-bench"), job.mode, fmt::format("--seconds={}", options.seconds),
                  fmt::format("--launched-ns={}", now.count())});
  if (!job.setting.empty()) command.insert(command.begin(), {"env", job.setting});
  const auto [status, text, errors] = output_of(command, Errors::shown);

  const Json printed = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!printed.is_object() || (status != 0 && printed.at("verified")))
    throw std::runtime_error(fmt::format("the {} benchmark failed", job.name));
  Json result = {{"nodes", nodes}, {"ranks_per_node", ranks}, {"setting", job.setting}};
  result.update(printed);
  return result;
}

void add_gain_of_merging(Json& results) {
  const auto rate = [&](const char* job) -> double { return results[job]["figures"]["accumulates_per_s"]["value"]; };
  const double gain = rate("hot") / rate("hot_unmerged");
  results["hot"]["figures"]["merged_to_unmerged_ratio"] = {{"value", gain},
                                                           {"meaning", "the rate against FERRY_MERGE=off"}};
}

// A figure's name ends in its unit.
std::string_view unit_of(std::string_view name) {
  constexpr std::pair<std::string_view, std::string_view> kUnits[] = {
      {"_us", "us"}, {"_ms", "ms"}, {"_kib", "KiB"}, {"_mb_per_s", "MB/s"}, {"_per_s", "/s"}, {"_cores", "cores"}};
  for (const auto& [suffix, unit] : kUnits)
    if (name.ends_with(suffix)) return unit;
  return "";
}

void print_table(const Job& job, const Json& result) {
  fmt::print("{}: {} nodes of {} ranks{}{}; {}\n", job.name, result["nodes"].get<int>(),
             result["ranks_per_node"].get<int>(), job.setting.empty() ? "" : ", ", job.setting,
             result["verified"] ? "every answer was right" : "WRONG ANSWERS");
  for (const auto& [name, figure] : result["figures"].items()) {
    const double value = figure["value"].is_number() ? figure["value"].get<double>() : NAN;
    fmt::print("  {:>9} {:<5}  {}\n", with_three_digits(value), unit_of(name), figure["meaning"].get<std::string>());
  }
  fmt::print("\n");
  std::fflush(stdout);
}

int run_benchmarks(const Options& options) {
  Json results = Json::object();
  bool verified = true;
  for (const Job& job : kJobs) {
    if (std::ranges::count(options.benchmarks, job.benchmark) == 0) continue;
    results[job.name] = run_job(job, options);
    if (job.name == "hot") add_gain_of_merging(results);
    if (!options.json) print_table(job, results[job.name]);
    verified = verified && results[job.name]["verified"];
  }
  if (options.json) fmt::print("{}\n", results.dump(2));
  return verified ? 0 : 1;
}

int run_calls(const Options& options) {
  if (options.benchmarks.size() > 1) throw std::invalid_argument("calls has a table of its own, so ask for it alone");
  CallsOptions calls = options.calls;
  if (options.nodes) calls.nodes = options.nodes;
  if (options.ranks_per_node) calls.ranks_per_node = options.ranks_per_node;
  calls.seconds = options.seconds / 100;
  calls.json = options.json;
  return bench_calls(calls);
}

}  // namespace

Action define_bench(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  std::vector<std::string> names = kBenchmarks;
  names.push_back("calls");
  command.add_option("benchmarks", options->benchmarks, "Which to run (default: all but calls)")
      ->check(CLI::IsMember(names));
  command
      .add_option("--seconds", options->seconds,
                  "How long to measure each load; one kind of transfer gets a tenth, and a row of calls a hundredth")
      ->check(CLI::Range(0.001, 3600.0))
      ->capture_default_str();
  command.add_option("--nodes", options->nodes, "Instead of each benchmark's own number")->check(CLI::PositiveNumber);
  command.add_option("--ranks-per-node", options->ranks_per_node, "Likewise")->check(CLI::PositiveNumber);
  // For scripts; off because people read tables. There is no gain to measure, and no journal entry.
  command.add_flag("--json", options->json, "Print one JSON object instead of tables");

  CallsOptions& calls = options->calls;
  const std::vector<CLI::Option*> of_calls = {
      command.add_option("--only", calls.only, "The rows whose line in --list matches this regular expression"),
      // Shows what --only can choose; off because it measures nothing. It has no gain, and no journal entry.
      command.add_flag("--list", calls.list, "Name the rows, and time nothing"),
      command.add_option("--seed", calls.seed, "Chooses the sizes and the data")->capture_default_str(),
      command.add_option("--large-kib", calls.large_kib, "About how large a large input is")
          ->check(CLI::Range(1, 65536))
          ->capture_default_str(),
      command.add_option("--python", calls.python, "An interpreter that has NumPy")->capture_default_str()};
  for (CLI::Option* option : of_calls) option->group("Options of calls");
  return [options, of_calls] {
    if (std::ranges::count(options->benchmarks, "calls")) return run_calls(*options);
    for (const CLI::Option* option : of_calls)
      if (*option) throw std::invalid_argument(option->get_name() + " belongs to `ferry bench calls`");
    return run_benchmarks(*options);
  };
}

}  // namespace ferry::cli
