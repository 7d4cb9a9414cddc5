// The ranks of `ferry bench`. One job runs one benchmark, and prints its figures as a line of JSON.
#include <map>
#include <nlohmann/json.hpp>

#include "bench/bench.h"
#include "common/command_line.h"

int main(int argc, char** argv) try {
  using namespace bench;
  const std::map<std::string, void (*)(Run&)> benchmarks = {{"latency", latency},
                                                            {"bandwidth", bandwidth},
                                                            {"agent-small", agent_small},
                                                            {"agent-large", agent_large},
                                                            {"idle", idle},
                                                            {"hot", hot},
                                                            {"hot-counter", hot_counter},
                                                            {"hot-neighbours", hot_neighbours},
                                                            {"footprint", footprint},
                                                            {"tables", tables}};

  std::string name;
  double seconds = 3;
  std::int64_t launched_ns = Clock::now().time_since_epoch().count();
  CLI::App app("One job of `ferry bench`, which starts it on the right number of nodes.", "ferry-bench");
  app.add_option("benchmark", name)->required()->check(CLI::IsMember(benchmarks));
  app.add_option("--seconds", seconds, "How long to measure each load")->check(CLI::Range(0.001, 3600.0));
  app.add_option("--launched-ns", launched_ns, "When the launcher started, on the monotonic clock");
  apps::parse_or_exit(app, argc, argv);

  patient::require(ferry_init());
  Run run{.duration = apps::from_seconds(seconds), .launched = Clock::time_point(Duration(launched_ns))};
  benchmarks.at(name)(run);

  const bool verified = reduced(run.wrong, FERRY_SUM) == 0;
  if (ferry_rank() == 0) {
    nlohmann::ordered_json figures = nlohmann::ordered_json::object();
    for (const Figure& figure : run.figures)
      figures[figure.name] = {{"value", figure.value}, {"meaning", figure.meaning}};
    fmt::print("{}\n", nlohmann::ordered_json{{"verified", verified}, {"figures", figures}}.dump());
    std::fflush(stdout);
  }
  patient::require(patient::repeat(ferry_finalize));
  return verified ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "ferry-bench: rank {}: {}\n", ferry_rank(), error.what());
  return 1;
}
