// The client for jobs whose ranks come back. Each process has a record of its own. It judges no promise itself.
#include <CLI/CLI.hpp>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <random>
#include <thread>

#include "../../client/record.h"
#include "load.h"

namespace check::arrivals {
namespace {

using namespace std::chrono_literals;
using std::filesystem::path;

constexpr std::size_t kCells = 0, kBulk = 1, kMail = 2, kSums = 3;
constexpr std::size_t kBulkBytes = 4 << 20;  // So that repairs and homecomings last.
constexpr ferry_alloc_options kRelaxed{.size = sizeof(ferry_alloc_options), .sums = FERRY_SUMS_RELAXED};

class Process {
 public:
  Process(path records, unsigned seed, bool ends_in_heirs)
      : records_(std::move(records)), seed_(seed), ends_in_heirs_(ends_in_heirs) {
    while (exists(file_of(life_.id(), ".jsonl"))) ++life_.number;
    open_record(file_of(life_.id(), ".jsonl"), CLOCK_MONOTONIC);
    require(life_.number < kMostLives);
    if (ferry_is_newcomer() && std::ifstream(file_of(life_.rank, ".fate")) >> fate_)
      std::filesystem::remove(file_of(life_.rank, ".fate"));
  }

  void run() {
    die_if_fated("init");
    catch_up();
    die_if_fated("catch_up");
    Cells cells(segments_[kCells], life_);
    Mail mail(segments_[kMail], life_);
    if (ferry_rank_dead(life_.rank) != 0) return inherit(cells, mail);
    if (fate_ == "trespass") cells.trespass();
    die_if_fated("trespass");
    if (life_.number % 2 == 1) cells.read_all();
    while (run_step(cells, mail)) {
      ++step_;
      publish_progress();
    }
    cells.read_all();
    insist("finalize", Json::object(), ferry_finalize);
    note("end", {{"how", "finished"}});
  }

 private:
  path file_of(int id, const char* ending) const { return records_ / ("rank-" + std::to_string(id) + ending); }

  static void require(bool can_go_on) {
    if (can_go_on) return;
    note("end", {{"how", "gave up"}});
    std::_Exit(1);
  }

  void die_if_fated(const char* stage) const {
    if (fate_ != stage) return;
    note("end", {{"how", "fated"}});
    std::ofstream(file_of(life_.rank, ".died")) << stage;
    std::raise(SIGKILL);
  }

  template <class Function>
  ferry_status collective(const char* name, Function function, const std::vector<std::int64_t>& values = {}) {
    while (true) {
      const Call call("collective", {{"name", name}, {"step", step_}});
      const ferry_status status = function();
      std::vector<int> failed;
      for (int rank = 0; rank < ferry_size(); ++rank)
        if (ferry_rank_failed(rank)) failed.push_back(rank);
      if (timed_out(call.returned(status, {{"failed", failed}, {"values", values}}))) continue;
      require(done(status));
      die_if_fated(name);
      return status;
    }
  }

  void catch_up() {
    const ferry_saved* saved = nullptr;
    require(ferry_declare_inputs(nullptr, 0) == FERRY_OK);
    require(done(recorded("catch_up", Json::object(), [&] { return ferry_catch_up(nullptr, &saved); })));
    if (saved != nullptr) {
      for (int i = 0; i < std::ssize(segments_); ++i)
        require(
            done(recorded("restore", {{"index", i}}, [&] { return ferry_saved_restore(saved, i, &segments_[i]); })));
      std::memcpy(&step_, saved->state, sizeof step_);
      ferry_saved_close(saved);
      return;
    }
    collective("alloc_cells", [&] { return ferry_alloc(Cells::bytes(), nullptr, &segments_[kCells]); });
    collective("alloc_mail", [&] { return ferry_alloc(Mail::bytes(), &kRelaxed, &segments_[kMail]); });
    collective("alloc_bulk", [&] { return ferry_alloc(kBulkBytes, nullptr, &segments_[kBulk]); });
    std::vector<std::uint64_t> noise(kBulkBytes / sizeof(std::uint64_t));
    std::ranges::generate(noise, std::mt19937_64(seed_));
    recorded("put", Json::object(), [&] {
      return ferry_put({segments_[kBulk], life_.rank, 0}, noise.data(), kBulkBytes, nullptr);
    });
  }

  void inherit(const Cells& cells, const Mail& mail) const {
    note("heir", {{"step", step_}});
    cells.read_all();
    mail.read_all();
    std::mt19937 dice = dice_of_step();
    inherit_sums(segments_[kSums], draw_plan(dice));
    note("end", {{"how", "finished"}});
  }

  std::array<std::jthread, 4> start_load(Cells& cells, Mail& mail) const {
    const unsigned seed = seed_ + 1'000'003U * step_ + 4U * life_.id();
    return {std::jthread([&cells, seed](const std::stop_token& stop) { cells.write(stop, seed); }),
            std::jthread([&cells, seed](const std::stop_token& stop) { cells.read(stop, seed + 1); }),
            std::jthread([&cells, seed](const std::stop_token& stop) { cells.lock(stop, seed + 2); }),
            std::jthread([&mail, seed](const std::stop_token& stop) { mail.exchange(stop, seed + 3); })};
  }

  // The dice split the ranks in two groups, in each of which every life adds its number plus one.
  void meet_in_group(std::mt19937& dice) const {
    std::array<std::vector<int>, 2> groups;
    for (int rank = 0; rank < ferry_size(); ++rank) groups.at(dice() % 2).push_back(rank);
    const std::vector<int>& members = std::ranges::binary_search(groups[0], life_.rank) ? groups[0] : groups[1];
    std::vector<std::int64_t> roll(ferry_size());
    roll[life_.rank] = life_.number + 1;
    for (ferry_status status = FERRY_ERR_TIMEOUT; timed_out(status);) {
      const Call call("meet", {{"step", step_}, {"members", members}});
      status = ferry_allreduce_group(members.data(), static_cast<int>(members.size()), roll.data(), roll.size(),
                                     FERRY_INT64, FERRY_SUM);
      call.returned(status, {{"values", roll}});
    }
  }

  std::mt19937 dice_of_step() const { return std::mt19937(seed_ * 7919 + step_); }  // The same on all ranks.

  // Serial doubles never go to partial sums, and so meet whatever befalls their targets.
  PoolPlan draw_plan(std::mt19937& dice) const {
    const int threads = 1 + static_cast<int>(dice() % 3);
    return {.step = step_,
            .count = ends_in_heirs_ ? 1000 * threads : 600,
            .threads = threads,
            .depth = std::array{0, 0, 2, 16}[dice() % 4],
            .brake = records_ / "brake",
            .is_for_heirs = ends_in_heirs_,
            .type = ends_in_heirs_ ? FERRY_DOUBLE : FERRY_INT64,
            .flags = segments_[kBulk]};
  }

  // Returns false after the last.
  bool run_step(Cells& cells, Mail& mail) {
    std::mt19937 dice = dice_of_step();
    const PoolPlan plan = draw_plan(dice);
    const ferry_alloc_options* const options = step_ % 2 == 0 ? nullptr : &kRelaxed;
    if (!ferry_is_newcomer())
      collective("alloc", [&] { return ferry_alloc(plan.bytes(), options, &segments_[kSums]); });
    Json segments;
    for (const ferry_segment segment : segments_) segments.push_back({segment.id, holders_of(segment)});
    note("entry", {{"step", step_}, {"segments", segments}, {"newcomer", ferry_is_newcomer() != 0}});
    collective("admit", [&] { return ferry_admit(segments_.data(), kSums + 1, &step_, sizeof step_); });

    const auto kind = dice() % 4;
    if (kind != 0) run_pool(cells, mail, plan, kind == 1);
    // Each life's number plus one, and then the wishes to stop.
    std::vector<std::int64_t> roll(ferry_size() + 1);
    {
      const auto load = start_load(cells, mail);
      std::this_thread::sleep_for(kind == 0 ? 200ms : 20ms);
      meet_in_group(dice);
      roll[life_.rank] = life_.number + 1;
      roll.back() = exists(records_ / "stop") ? 1 : 0;
      collective(
          "allreduce", [&] { return ferry_allreduce(roll.data(), roll.size(), FERRY_INT64, FERRY_SUM); }, roll);
    }
    collective("free", [&] { return ferry_free(segments_[kSums]); });
    return roll.back() == 0;
  }

  void run_pool(Cells& cells, Mail& mail, const PoolPlan& plan, bool is_watched) {
    ferry_tasks pool{};
    collective("begin", [&] { return ferry_tasks_begin(plan.count, &segments_[kSums], 1, &pool); });
    if (plan.depth > 0) recorded("run_ahead", Json::object(), [&] { return ferry_tasks_run_ahead(pool, plan.depth); });
    std::array<std::jthread, 4> load;  // Its timeouts would fail a watched pool.
    const bool is_quiet = ends_in_heirs_ && (step_ + seed_) % 3 != 0;
    if (is_quiet && life_.rank == 0) std::ofstream(records_ / "quiet-pool") << step_;
    if (!is_watched) recorded("unwatch", Json::object(), [&] { return ferry_tasks_unwatch(pool); });
    if (!is_watched && !is_quiet) load = start_load(cells, mail);
    std::vector<std::jthread> workers(plan.threads);
    for (std::jthread& worker : workers) worker = std::jthread([&] { run_tasks(pool, segments_[kSums], plan); });
    workers.clear();
    collective("end", [&] { return ferry_tasks_end(pool); });
    read_sums(segments_[kSums], plan);
  }

  void publish_progress() const {
    const path draft = file_of(life_.id(), ".draft");
    std::ofstream(draft) << step_;
    std::filesystem::rename(draft, file_of(life_.rank, ".progress"));
  }

  path records_;
  unsigned seed_;
  bool ends_in_heirs_;
  Life life_{.rank = ferry_rank()};
  std::string fate_;  // The stage of its way in after which a newcomer is to die.
  std::array<ferry_segment, kSums + 1> segments_{};
  int step_ = 0;
};

// A process that starts too late to die with the others must not be admitted meanwhile.
void share_fate_of_all(const path& records) {
  const auto await = [](const path& file) {
    while (!exists(file)) std::this_thread::sleep_for(2ms);
  };
  if (exists(records / "doom")) return await(records / "inherit");
  std::thread([=] { await(records / "doom"), std::raise(SIGKILL); }).detach();
}

}  // namespace
}  // namespace check::arrivals

int main(int argc, char** argv) try {
  std::filesystem::path records;
  unsigned seed = 1;
  CLI::App app("Runs steps that newcomers can join, and records them for `scripts/check arrivals`.");
  app.add_option("records", records, "Directory for the records; a file named stop in it ends the run")->required();
  app.add_option("--seed", seed);
  bool ends_in_heirs = false;
  // It is off so that the other jobs keep their load. journal/heirs-and-pools.md has what it catches.
  app.add_flag("--heirs", ends_in_heirs,
               "Die once there is a file named doom, and start again only at one named inherit");
  CLI11_PARSE(app, argc, argv);
  if (ends_in_heirs) check::arrivals::share_fate_of_all(records);
  if (ferry_init() != FERRY_OK) throw std::runtime_error(ferry_last_error());
  check::arrivals::Process(records, seed, ends_in_heirs).run();
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
