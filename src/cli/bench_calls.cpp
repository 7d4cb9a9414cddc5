// The programs of apps/bench/calls describe their cases, and time those that they are given. This chooses the cases,
// runs each program, and sets every row beside its reference.
#include "cli/bench_calls.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <random>
#include <regex>
#include <sstream>

#include "base/sys/files.h"
#include "base/sys/programs.h"
#include "cli/bench_jobs.h"
#include "launcher/process.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;
using Words = std::vector<std::string>;

struct Program {
  std::string name;
  Words command;
  bool uses_mpi = false;
  std::vector<Json> cases;  // Its own descriptions, and then the results too.
};

struct Table {
  Json plan;
  std::vector<Program> programs;
  Words notes;  // What is missing, and why.
  bool is_whole = true;
};

fs::path home() { return fs::path(beside_this_program("../libexec/ferry-calls")).lexically_normal(); }

std::string text(const Json& one, const char* field) { return one.at(field).get<std::string>(); }

// What --only is matched against.
std::string label_of(const Json& one) {
  return fmt::format("{} {} {} {} {}", text(one, "interface"), text(one, "place"), text(one, "size"), text(one, "work"),
                     text(one, "calls"));
}

bool is_reference_of(const Json& other, const Json& row) {
  const Json& against = row.at("against");
  return other.at("interface") == against.at("interface") && other.at("place") == against.at("place") &&
         other.at("work") == row.at("work") && other.at("size") == row.at("size");
}

Words lines_of(const std::string& output) {
  Words lines;
  std::istringstream stream(output);
  for (std::string line; std::getline(stream, line);) lines.push_back(line);
  return lines;
}

// The small size is 4 to 8 doubles, and the large one within an eighth of what was asked for.
Json draw_plan(const CallsOptions& options) {
  std::mt19937_64 random(options.seed);
  const std::size_t large = options.large_kib * std::size_t{1024} / sizeof(double), small = 4 + random() % 5;
  return {{"seed", options.seed},
          {"small", small},
          {"large", large - large / 8 + random() % (large / 4)},
          {"ranks", options.nodes * options.ranks_per_node},
          {"ranks_per_node", options.ranks_per_node},
          {"seconds", options.seconds}};
}

std::vector<Program> all_programs(const CallsOptions& options) {
  const fs::path packages = home() / contents_of(home() / "python-path").value_or("");
  const Words python = {
      "env", "PYTHONPATH=" + packages.string(), "OPENBLAS_NUM_THREADS=1", "OMP_NUM_THREADS=1", options.python,
      "-B",  home() / "python_calls.py"};
  return {{"C", {home() / "calls-c"}},
          {"Fortran", {home() / "calls-fortran"}},
          {"Python", python},
          {"libarmci", {home() / "calls-armci"}, true},
          {"MPI", {home() / "calls-mpi"}, true}};
}

Words joined(Words first, const Words& second, const Json& plan) {
  first.insert(first.end(), second.begin(), second.end());
  first.push_back(plan.dump());
  return first;
}

void describe(Program& program, Table& table) {
  const auto leave_out = [&](const std::string& reason) {
    table.notes.push_back(fmt::format("{} is left out: {}", program.name, reason));
  };
  if (find_program(program.command.front()).empty()) return leave_out("this ferry was built without it");
  const Output output = output_of(joined({}, program.command, table.plan), Errors::kept);
  const Words errors = lines_of(output.errors);
  if (output.status != 0) return leave_out(errors.empty() ? "it cannot be started" : errors.back());
  table.notes.insert(table.notes.end(), errors.begin(), errors.end());
  for (const std::string& line : lines_of(output.text)) program.cases.push_back(Json::parse(line));
}

// Marks the rows that match, and their references.
void choose(Table& table, const std::string& only) {
  std::regex pattern;
  try {
    pattern.assign(only);
  } catch (const std::regex_error& error) {
    throw std::invalid_argument(fmt::format("--only takes a regular expression: {}", error.what()));
  }
  bool found = false;
  for (Program& program : table.programs)
    for (Json& row : program.cases) {
      if (row.at("against").is_null() || !std::regex_search(label_of(row), pattern)) continue;
      row["chosen"] = found = true;
      for (Program& others : table.programs)
        for (Json& other : others.cases)
          if (is_reference_of(other, row)) other["chosen"] = true;
    }
  if (!found)
    throw std::invalid_argument(fmt::format("no row matches '{}'; --list shows them{}{}", only,
                                            table.notes.empty() ? "" : ". ", fmt::join(table.notes, ". ")));
}

class TemporaryFolder {
 public:
  TemporaryFolder() : path_(fs::temp_directory_path() / "ferry-calls-XXXXXX") {
    or_throw(mkdtemp(path_.data()) == nullptr ? -1 : 0, "cannot make " + path_);
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;
  ~TemporaryFolder() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }
  [[nodiscard]] const std::string& path() const { return path_; }

 private:
  std::string path_;
};

void measure(Program& program, Table& table, const CallsOptions& options) {
  Json plan = table.plan;
  for (std::size_t number = 0; number < program.cases.size(); ++number)
    if (program.cases[number].contains("chosen")) plan["cases"].push_back(number);
  if (!plan.contains("cases")) return;

  Words launcher = launcher_of(options.nodes, options.ranks_per_node);
  if (program.uses_mpi) {
    launcher = {home() / "on-nodes", std::to_string(options.nodes), std::to_string(options.ranks_per_node)};
    const Output trial = output_of({launcher[0], "1", "1", "true"}, Errors::kept);
    if (trial.status != 0)
      return table.notes.push_back(fmt::format("{} is left out: its emulated nodes need root and Open MPI ({})",
                                               program.name, trial.errors.substr(0, trial.errors.find('\n'))));
  }
  const TemporaryFolder folder;
  plan["folder"] = folder.path();
  if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "{}: timing {} cases\n", program.name, plan["cases"].size());
  const Output output = output_of(joined(launcher, program.command, plan), Errors::kept);
  std::size_t measured = 0;
  for (const std::string& line : lines_of(output.text))
    if (const Json result = Json::parse(line, nullptr, /*allow_exceptions=*/false); result.contains("case"))
      program.cases.at(result.at("case")).update(result), ++measured;
  if (output.status == 0 && measured == plan["cases"].size()) return;
  fmt::print(stderr, "{}", output.errors);
  table.notes.push_back(fmt::format("{} FAILED after {} of {} cases", program.name, measured, plan["cases"].size()));
  table.is_whole = false;
}

// The quickest. One that gave a wrong answer is none.
const Json* reference_of(const Json& row, const Table& table) {
  const Json* best = nullptr;
  for (const Program& program : table.programs)
    for (const Json& other : program.cases)
      if (other.value("verified", false) && is_reference_of(other, row) &&
          (best == nullptr || other["us"] < (*best)["us"]))
        best = &other;
  return best;
}

// Wrong answers come first, then the worst ratio, and last the rows that have none.
std::vector<Json> rows_of(Table& table, bool lists) {
  std::vector<Json> rows;
  for (const Program& program : table.programs)
    for (const Json& one : program.cases) {
      if (!one.contains(lists ? "chosen" : "us")) continue;
      if (one["against"].is_null()) {
        if (!one.value("verified", true)) table.notes.push_back("A reference gave a wrong answer: " + label_of(one));
        continue;
      }
      Json& row = rows.emplace_back();
      for (const char* field : {"interface", "place", "size", "work", "calls", "input"}) row[field] = one[field];
      row["reference"] = one["against"]["interface"];
      if (lists) continue;
      const Json* reference = reference_of(one, table);
      row["verified"] = one["verified"];
      row["us"] = one["us"];
      row["reference_us"] = reference != nullptr ? (*reference)["us"] : Json();
      row["ratio"] = reference != nullptr ? Json(one["us"].get<double>() / row["reference_us"].get<double>()) : Json();
    }
  std::ranges::stable_sort(rows, std::greater(), [](const Json& row) {
    return std::pair(!row.value("verified", true),
                     row.value("ratio", Json()).is_null() ? 0 : row["ratio"].get<double>());
  });
  return rows;
}

std::string number_in(const Json& row, const char* field) {
  return row[field].is_null() ? "-" : with_three_digits(row[field]);
}

void print_table(const std::vector<Json>& rows, const CallsOptions& options, bool verified) {
  constexpr std::string_view kLine = "{:>9} {:>9} {:>9} {:<13} {:<9} {:<15} {:<21} {:<16} {}\n";
  fmt::print("{} nodes of {} ranks, seed {}; {}. Times are microseconds.\n", options.nodes, options.ranks_per_node,
             options.seed, verified ? "every answer was right" : "WRONG OR MISSING ANSWERS");
  fmt::print(kLine, "ratio", "ferry", "beside", "", "interface", "place", "work", "input", "calls");
  for (const Json& row : rows)
    fmt::print(kLine, row["verified"] ? number_in(row, "ratio") : "WRONG", number_in(row, "us"),
               number_in(row, "reference_us"), text(row, "reference"), text(row, "interface"), text(row, "place"),
               text(row, "work"), text(row, "input"), text(row, "calls"));
}

}  // namespace

int bench_calls(const CallsOptions& options) {
  if (options.nodes < 2 || options.ranks_per_node < 2)
    throw std::invalid_argument("the calls need at least 2 nodes of 2 ranks");
  Table table{draw_plan(options), all_programs(options)};
  for (Program& program : table.programs) describe(program, table);
  choose(table, options.only);
  if (!options.list)
    for (Program& program : table.programs) measure(program, table, options);

  const std::vector<Json> rows = rows_of(table, options.list);
  const bool verified =
      table.is_whole && std::ranges::all_of(rows, [](const Json& row) { return row.value("verified", true); });
  if (options.json) {
    const Json all = {{"nodes", options.nodes}, {"ranks_per_node", options.ranks_per_node},
                      {"seed", options.seed},   {"verified", verified},
                      {"notes", table.notes},   {"rows", rows}};
    fmt::print("{}\n", all.dump(1, ' ', false, Json::error_handler_t::replace));
  } else {
    if (options.list)
      for (const Json& row : rows) fmt::print("{}\n", label_of(row));
    else
      print_table(rows, options, verified);
    for (const std::string& note : table.notes) fmt::print("{}\n", note);
  }
  return verified ? 0 : 1;
}

}  // namespace ferry::cli
