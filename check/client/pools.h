// Pools of tasks. Every task adds to the whole range of a sum, so that its accumulates can merge with others', but
// changes only one hexadecimal digit of every eighth word, by 1. What a word gained in a pool then shows how often each
// task counted there.
#pragma once

#include <filesystem>

#include <optional>

#include "phases.h"

namespace check {

class Pools {
 public:
  // While the file `only_sums` exists, tasks only add and the load rests, so that nothing but sums meets a silent node.
  Pools(std::uint64_t seed, const Segment& input, bool watches_all, std::filesystem::path only_sums,
        Collective collective)
      : seed_(seed),
        input_(input),
        watches_all_(watches_all),
        only_sums_(std::move(only_sums)),
        collective_(std::move(collective)) {}
  // Begins, runs tasks on two threads, ends, and reads what was gained.
  void run_one(std::size_t pace_us);

 private:
  // Besides this, any run may be given back half done. In all plots but the last, the ranks are unwatched,
  // unless all pools are watched.
  enum class Plot { plain, all_stop, one_leaves, hopeless, long_task, watched };

  struct Sum {
    std::string name;
    const ferry_segment* segment;
    Update update;
    std::size_t first_word, words;
    int target;
    int every = 1, from = 0;  // The tasks that add to it.
    std::vector<Word> before{};

    ferry_address address() const { return {*segment, target, first_word * sizeof(Word)}; }
  };

  bool allocate();
  void release();
  // The second thread may return with a task, and then exits. That counts as a call to give it back, which this begins.
  std::optional<Call> work(ferry_tasks pool, int thread, int life, bool leaves, std::size_t pace_us) const;
  void work_in_new_threads(ferry_tasks pool, std::size_t pace_us) const;
  void run_task(Worker& worker, int thread, std::int64_t task, std::size_t steps, std::size_t pace_us) const;
  bool get_input(Worker& worker, int thread, std::int64_t task) const;
  void get_input_in_vain() const;
  void add_and_take_back(std::int64_t task) const;
  void add(const Sum& sum, std::int64_t task, Word term) const;
  void read(Sum& sum);
  Json describe(const Sum& sum) const;

  const std::uint64_t seed_;  // The same on every rank.
  const Segment& input_;
  const bool watches_all_;
  const std::filesystem::path only_sums_;
  Collective collective_;
  ferry_segment outputs_[2]{};  // Of exact sums, and of serial ones.
  std::vector<Sum> sums_;
  std::int64_t pool_ = 0;
  Plot plot_ = Plot::plain;
  bool watched_ = false;
  std::int64_t stray_task_ = -1;  // It has a thread without a task get its input, which is refused.
};

}  // namespace check
