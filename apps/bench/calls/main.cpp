// The ranks of `ferry bench calls`, in every compiled interface. The one argument is the plan, in JSON. If that has no
// `cases`, the program describes all that it has and needs no job. Otherwise it times those. python/main.py does the
// same.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <optional>

#include "bench/calls/runtime.h"
#include "bench/calls/works.h"
#include "common/timing.h"

namespace calls {
namespace {

using Json = nlohmann::json;
using apps::Clock;

// A row in one place, on one size.
struct Case {
  const Row& row;
  const Work& work;
  Place place;
  Size size;
  std::size_t count;
};

std::vector<Case> all_cases(const Json& plan) {
  std::vector<Case> cases;
  for (const Row& row : rows()) {
    const Work& work = work_named(row.work);
    for (const Place place : {kNearUnmirrored, kNear, kFar, kAlone, kAll})
      for (const Size size : {kSmall, kLarge})
        if ((place & work.places & row.places & row.interface.places) != 0 && (size & work.sizes & row.sizes) != 0)
          cases.push_back({row, work, place, size, work.count(plan.at(size == kSmall ? "small" : "large"))});
  }
  return cases;
}

const char* name_of(Place place) {
  constexpr std::array kNames = {"near-unmirrored", "near", "far", "alone", "all"};
  return kNames.at(std::countr_zero(static_cast<unsigned>(place)));
}

// A write to mirrored memory crosses the network even from within the node, so it is set beside MPI's between nodes.
// Within a node, a large transfer is set beside a plain loop, and a small one beside MPI's in shared memory.
Json reference_of(const Case& one) {
  Place place = one.place;
  if (place == kNear) place = one.work.effect == Effect::get ? kNearUnmirrored : kFar;
  const bool is_plain = place == kNearUnmirrored && one.size == kLarge && one.work.reference == "MPI";
  return {{"interface", is_plain ? "plain" : one.work.reference}, {"place", name_of(place)}};
}

Json describe(const Case& one) {
  return {{"interface", one.row.interface.name},
          {"calls", one.row.calls},
          {"work", one.row.work},
          {"place", name_of(one.place)},
          {"size", one.size == kSmall ? "small" : "large"},
          {"input", one.work.unit.empty() ? "" : fmt::format("{} {}", one.count, one.work.unit)},
          {"against", one.row.interface.is_reference ? Json() : reference_of(one)}};
}

double seconds_of(auto&& call) {
  const auto begin = Clock::now();
  call();
  return apps::in_seconds(Clock::now() - begin);
}

// The median of three batches, after those that find how many steps a batch needs. A batch of all ranks takes as long
// as the slowest.
double seconds_a_step(const Case& one, Scene& scene, double seconds) {
  const auto batch = [&](std::int64_t steps) {
    if (one.place == kAll) runtime::barrier();
    const double took = seconds_of([&] {
      for (const std::int64_t end = scene.step + steps; scene.step < end; ++scene.step) one.row.step(scene);
    });
    return one.place == kAll ? runtime::largest(took) : took;
  };
  batch(1);
  std::int64_t steps = 1;
  std::array<double, 3> times{};
  while ((times[0] = batch(steps)) < seconds / 8) steps *= times[0] < seconds / 64 ? 8 : 2;
  times[1] = batch(steps);
  times[2] = batch(steps);
  std::ranges::sort(times);
  return times[1] / static_cast<double>(steps);
}

Json measure(const Case& one, std::size_t number, const Json& plan) {
  Scene scene{.rank = runtime::rank(), .ranks = runtime::ranks(), .ranks_per_node = plan.at("ranks_per_node")};
  scene.target = one.place == kNear || one.place == kNearUnmirrored ? 1 : scene.ranks - 1;
  const std::string folder = fmt::format("{}/{}", plan.at("folder").get<std::string>(), number);
  if (folder.copy(scene.folder, sizeof scene.folder - 1) < folder.size()) throw std::length_error("TMPDIR is too long");
  const Input input(one.work, one.count, plan.at("seed"), scene);
  runtime::aim(scene, one.place);
  runtime::store(input.first_memory());

  if (one.row.before != nullptr) one.row.before(scene);
  runtime::barrier();
  const bool calls = one.place == kAll || scene.rank == 0;
  const double seconds = calls ? seconds_a_step(one, scene, plan.at("seconds")) : 0;
  runtime::barrier();
  if (one.row.after != nullptr) one.row.after(scene);

  const auto steps = static_cast<std::int64_t>(runtime::largest(static_cast<double>(scene.step)));
  std::vector<double> memory(input.first_memory().size());
  runtime::load(memory);
  const bool verified = runtime::largest(input.is_right(memory, steps, calls) ? 0 : 1) == 0;
  return {{"case", number}, {"us", 1e6 * seconds}, {"verified", verified}};
}

void print(const Json& line) {
  fmt::print("{}\n", line.dump());
  std::fflush(stdout);
}

void run(const std::vector<Case>& cases, const Json& plan) {
  const double joining = seconds_of(join_job);
  const bool prints = runtime::rank() == 0, is_whole = runtime::ranks() == plan.at("ranks");
  runtime::allocate(kSpread * std::max(plan.at("large").get<std::size_t>(), kHaloSide));
  std::optional<std::size_t> start;
  for (const std::size_t number : plan.at("cases")) {
    if (cases.at(number).row.step == nullptr)
      start = number;
    else if (const Json result = measure(cases[number], number, plan); prints)
      print(result);
  }
  runtime::release();
  const double leaving = seconds_of(leave_job);
  if (start && prints) print({{"case", *start}, {"us", 1e6 * (joining + leaving)}, {"verified", is_whole}});
}

}  // namespace

std::deque<Row>& rows() {
  static std::deque<Row> all;
  return all;
}

}  // namespace calls

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("this is a part of `ferry bench calls`, which starts it");
  const auto plan = calls::Json::parse(argv[1]);
  calls::add_rows();
  const std::vector<calls::Case> cases = calls::all_cases(plan);
  if (plan.contains("cases"))
    calls::run(cases, plan);
  else
    for (const calls::Case& one : cases) calls::print(calls::describe(one));
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s: %s\n", argv[0], error.what());
  return 1;
}
