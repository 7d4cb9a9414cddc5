// Runs a program of mixed_programs.py through the C interface.
#include <ferry.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <functional>
#include <iostream>
#include <map>
#include <sstream>
#include <thread>
#include <utility>
#include <vector>

namespace {

using namespace std::chrono_literals;
using RankSet = std::uint64_t;
constexpr int kTasks = 24;
constexpr std::size_t kWord = sizeof(std::int64_t);

RankSet set_of(int rank) { return RankSet{1} << unsigned(rank); }

void say(const auto&... words) {
  std::ostringstream line;
  ((line << words << ' '), ...) << '\n';
  std::cout << line.str() << std::flush;
}

[[noreturn]] void die(const std::string& kind, std::chrono::microseconds delay) {
  std::this_thread::sleep_for(delay);
  if (kind != "exit") kill(kind == "node" ? 0 : getpid(), SIGKILL);
  _exit(0);
}

struct Team {
  std::string name;
  std::vector<int> ranks;
  RankSet absent = 0;  // At its last collective.
  std::size_t reports = 0;
};

class Program {
 public:
  explicit Program(const std::vector<std::string>& arguments) : deaths_(arguments.begin() + 2, arguments.end()) {
    std::istringstream list(arguments.at(1));
    for (std::string step; std::getline(list, step, ',');) steps_.push_back(step);
    for (int rank = 0; rank < size_; ++rank) {
      job_.ranks.push_back(rank);
      if (rank % 2 == me_ % 2) group_.ranks.push_back(rank);
    }
    const ferry_saved* saved = nullptr;
    ok(ferry_catch_up(nullptr, &saved));
    if (saved == nullptr) {
      for (const int index : {kShares, kSums, kFlags}) ok(ferry_alloc(4096, nullptr, &segments_.at(index)));
      ok(ferry_alloc_group(group_.ranks.data(), size_ / 2, 4096, nullptr, &segments_.at(kOurs)));
      return;
    }
    for (const int index : {kShares, kSums, kFlags, kOurs}) ok(ferry_saved_restore(saved, index, &segments_.at(index)));
    step_ = *static_cast<const int*>(saved->state);
    ferry_saved_close(saved);
    job_.absent = group_.absent = absent_from(job_);
  }

  void run() {
    const std::map<std::string, std::function<void()>> by_name{
        {"share", [this] { do_shares_of(set_of(me_) | job_.absent, step_); }},
        {"signals", [this] { exchange_signals(); }},
        {"reduce", [this] { reduce(job_); }},
        {"group", [this] { reduce(group_); }},
        {"save", [this] { save_shares(); }},
        {"group_save", [this] { save(group_, kOurs); }},
        {"pool", [this] { run_pool(false, 0s); }},
        {"left_pool", [this] { run_pool(me_ == step_ % size_, 0s); }},
        {"open_pool", [this] { admit(), run_pool(false, steps_.at(steps_.size() - 2) == "await_all" ? 3s : 0s); }},
        {"memory", [this] { use_new_memory(); }},
        {"entry", [this] { publish(job_, admit()); }},
        {"await_all", [this] { await_all(); }}};
    for (; step_ < std::ssize(steps_); ++step_) {
      arrange_death();
      by_name.at(steps_.at(step_))();
    }
    const auto pools = std::ranges::count_if(steps_, [](const std::string& step) { return step.ends_with("pool"); });
    for (int task = 0; task < kTasks; ++task) expect(get(word(kSums, task % size_, task)) == pools, "a sum is wrong");
    say("finished", me_);
  }

 private:
  static constexpr int kShares = 0, kSums = 1, kFlags = 2, kOurs = 3;

  void expect(bool holds, const char* otherwise) const {
    if (holds) return;
    say("WRONG on rank", me_, "in step", step_, otherwise);
    _exit(1);
  }
  void ok(ferry_status status) const { expect(status == FERRY_OK, ferry_last_error()); }
  [[nodiscard]] ferry_address word(int segment, int rank, int index) const {
    return {segments_.at(segment), rank, index * kWord};
  }
  [[nodiscard]] std::int64_t get(ferry_address from) const {
    std::int64_t value = 0;
    ok(ferry_get(&value, from, kWord, nullptr));
    return value;
  }
  static RankSet absent_from(const Team& team, int (*is_absent)(int) = ferry_rank_failed) {
    RankSet absent = 0;
    for (const int rank : team.ranks) absent |= is_absent(rank) != 0 ? set_of(rank) : 0;
    return absent;
  }

  void arrange_death() const {
    for (std::size_t at = 0; at < deaths_.size(); at += 4) {
      if (std::stoi(deaths_.at(at)) != step_ || std::stoi(deaths_.at(at + 1)) != me_) continue;
      if (!std::filesystem::create_directory("death" + deaths_.at(at))) continue;
      const std::chrono::microseconds delay(std::stoi(deaths_.at(at + 3)));
      if (delay == 0us) die(deaths_.at(at + 2), delay);
      std::thread(die, deaths_.at(at + 2), delay).detach();
    }
  }

  // Every collective's status passes through this. Only a report makes the program finish the work of others.
  ferry_status hear(Team& team, ferry_status status) {
    const RankSet earlier = std::exchange(team.absent, absent_from(team));
    if (status != FERRY_ERR_RANKS_FAILED && status != FERRY_ERR_NOT_SAVED) {
      ok(status);
      expect((team.absent & ~earlier) == 0, "a collective has gone without a rank, and not said so");
      return status;
    }
    // A newcomer may make the others hear of a death for a second time.
    expect(++team.reports <= 2 * (deaths_.size() / 4), "a death has been reported again and again");
    for (int step = 0; step < step_; ++step) do_shares_of(team.absent & ~earlier, step);
    return status;
  }
  // Then this newcomer has passed the entry point by itself.
  [[nodiscard]] bool is_joining_pool() const { return (job_.absent & set_of(me_)) != 0; }
  void publish(const Team& team, ferry_status status) const {
    if (!is_joining_pool()) say("told", me_, std::to_string(step_) + team.name, ferry_status_name(status), team.absent);
  }

  void do_shares_of(RankSet ranks, int step) const {
    const std::int64_t done = 1;
    for (int rank = 0; rank < size_ && steps_.at(step) == "share"; ++rank)
      if ((ranks & set_of(rank)) != 0) ok(ferry_put(word(kShares, rank, step), &done, kWord, nullptr));
  }

  void exchange_signals() const {
    const int left = (me_ + size_ - 1) % size_;
    const int right = (me_ + 1) % size_;
    const std::int64_t data = 7;
    ok(ferry_put_signal(word(kFlags, right, 2 * step_), &data, kWord, word(kFlags, right, (2 * step_) + 1), 1,
                        FERRY_SIGNAL_SET));
    for (const int sender : {(job_.absent & set_of(left)) != 0 ? left : FERRY_ANY_RANK, left}) {
      const ferry_status status = ferry_wait_until(word(kFlags, me_, (2 * step_) + 1), FERRY_INT64, FERRY_EQ, 1, sender,
                                                   FERRY_FOREVER, nullptr);
      if (status != FERRY_ERR_DEAD_RANK) {
        ok(status);
        expect(get(word(kFlags, me_, 2 * step_)) == data, "a signal has come without its data");
        return;
      }
      expect(absent_from(job_, ferry_rank_dead) != 0, "a wait has ended though nobody is dead");
    }
    say("dead", left);
  }

  void reduce(Team& team) {
    RankSet counted = set_of(me_);
    const int members = int(team.ranks.size());
    publish(team, hear(team, ferry_allreduce_group(team.ranks.data(), members, &counted, 1, FERRY_INT64, FERRY_SUM)));
    for (const int rank : team.ranks) expect(((counted ^ team.absent) & set_of(rank)) != 0, "a rank is miscounted");
  }

  void save(Team& team, int segment) {
    ferry_status status = FERRY_ERR_NOT_SAVED;
    while (status == FERRY_ERR_NOT_SAVED)
      status = hear(team, ferry_save(segments_.at(segment), folder_of(team).c_str()));
    publish(team, status);
  }
  [[nodiscard]] std::string folder_of(const Team& team) const { return std::to_string(step_) + team.name; }

  void save_shares() {
    save(job_, kShares);
    const ferry_saved* saved = nullptr;
    ok(ferry_saved_open(folder_of(job_).c_str(), FERRY_SAVED_ALONE, &saved));
    for (int step = 0; step < step_; ++step)
      for (int rank = 0; rank < size_ && steps_.at(step) == "share"; ++rank) {
        std::int64_t done = 0;
        ok(ferry_saved_read(saved, 0, rank, step * kWord, &done, kWord));
        expect(done == 1, "half-done work has been saved");
      }
    ferry_saved_close(saved);
  }

  // The first task waits for so long, so that newcomers are likely to join.
  void run_pool(bool leaves, std::chrono::milliseconds patience) {
    ferry_tasks pool{};
    hear(job_, ferry_tasks_begin(kTasks, &segments_.at(kSums), 1, &pool));
    const std::int64_t one = 1;
    for (std::int64_t task = 0; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0 && !leaves;) {
      for (; task == 0 && patience > 0ms && absent_from(job_, ferry_rank_dead) != 0; patience -= 10ms)
        std::this_thread::sleep_for(10ms);
      ok(ferry_accumulate(word(kSums, int(task % size_), int(task)), &one, kWord, FERRY_INT64, nullptr, nullptr));
      std::this_thread::sleep_for(1ms);
    }
    publish(job_, hear(job_, ferry_tasks_end(pool)));
  }

  void use_new_memory() {
    ferry_segment segment{};
    hear(job_, ferry_alloc(kWord, nullptr, &segment));
    const std::int64_t mine = me_ + 1;
    ok(ferry_put({segment, me_, 0}, &mine, kWord, nullptr));
    hear(job_, ferry_seal(segment));
    for (const int rank : job_.ranks)
      expect((job_.absent & set_of(rank)) != 0 || get({segment, rank, 0}) == rank + 1, "a put is missing");
    publish(job_, hear(job_, ferry_free(segment)));
  }

  ferry_status admit() {
    return hear(job_, ferry_admit(segments_.data(), int(segments_.size()), &step_, sizeof step_));
  }

  void await_all() {
    ferry_status status = admit();
    for (; job_.absent != 0 && !is_joining_pool(); status = admit()) std::this_thread::sleep_for(20ms);
    publish(job_, status);
  }

  int me_ = ferry_rank(), size_ = ferry_size(), step_ = 0;
  std::vector<std::string> steps_, deaths_;
  std::array<ferry_segment, 4> segments_{};
  Team job_{.name = "job"}, group_{.name = "group" + std::to_string(me_ % 2)};
};

}  // namespace

int main(int count, char** arguments) try {
  if (ferry_init() != FERRY_OK) return 1;
  Program({arguments, arguments + count}).run();
  ferry_finalize();
} catch (const std::exception& error) {
  std::cerr << "WRONG " << error.what() << '\n';
  return 1;
}
