// What the threads of one process do during a step of a job whose ranks come back.
#pragma once

#include <ferry.h>

#include <cstdint>
#include <filesystem>
#include <stop_token>
#include <vector>

namespace check::arrivals {

constexpr int kMostLives = 128;  // Of one rank.
constexpr int kLifeStride = 1000;

// One process of a rank. They are numbered in the order in which they leave ferry_init.
struct Life {
  int rank = 0, number = 0;
  int id() const { return number * kLifeStride + rank; }
};

// The ranks that have a part of the segment.
std::vector<int> holders_of(ferry_segment segment);

// Each part has a mutex, the word that it guards, and a cell for each rank, which all its lives write.
class Cells {
 public:
  static std::size_t bytes();
  Cells(ferry_segment segment, Life life);

  // Each is for one thread at a time.
  void write(const std::stop_token& stop, unsigned seed);
  void read(const std::stop_token& stop, unsigned seed) const;
  void lock(const std::stop_token& stop, unsigned seed) const;

  void read_all() const;
  void trespass() const;  // The write that a newcomer may not make yet.

 private:
  ferry_status count_write(int target) const;
  void read_one(int target, int writer) const;
  std::int64_t swap_guard(int target, std::int64_t value) const;

  ferry_segment segment_;
  Life life_;
  std::vector<int> targets_;
  std::vector<std::int64_t> versions_;  // By target.
};

// Each rank has a box, to which all its lives send letters with signals, and at which anybody may wait.
class Mail {
 public:
  static std::size_t bytes();
  Mail(ferry_segment segment, Life life);

  void exchange(const std::stop_token& stop, unsigned seed);  // For one thread at a time.
  void read_all() const;

 private:
  ferry_address box_of(int sender, std::size_t field) const;
  void send();
  std::int64_t receive(int sender, std::int64_t above) const;  // Gives the signal, or `above` if none has come.

  ferry_segment segment_;
  Life life_;
  std::vector<int> holders_;
  std::int64_t version_ = 0;
};

struct PoolPlan {
  int step = 0;
  std::int64_t count = 0;
  int threads = 0, depth = 0;
  std::filesystem::path brake;  // While this file exists, tasks are slow.
  // If the job is to end in heirs, terms are wide enough to be held back, and some are fenced or followed by a flag.
  bool is_for_heirs = false;
  ferry_type type = FERRY_INT64;
  ferry_segment flags{};
  std::size_t bytes() const;
};
void run_tasks(ferry_tasks pool, ferry_segment sums, const PoolPlan& plan);
void read_sums(ferry_segment sums, const PoolPlan& plan);
void inherit_sums(ferry_segment sums, const PoolPlan& plan);

}  // namespace check::arrivals
