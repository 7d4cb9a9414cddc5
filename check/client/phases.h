// Accumulate-only phases. Nobody can read during one, and a failed rank's unflushed accumulates may be there in any
// combination, so these sums have identities of their own: word i belongs to writer i % ranks, whose k-th accumulate
// of a phase adds 1 to one of the word's base-4 digits. What a word gained in a phase then shows each accumulate.
#pragma once

#include <functional>

#include "worker.h"

namespace check {

using Collective = std::function<ferry_status(const char* name, const std::function<ferry_status(Json&)>&)>;

class Phases {
 public:
  Phases(Worker& worker, Collective collective) : worker_(worker), collective_(std::move(collective)) {}
  // Begins, adds, ends, and reads what was gained.
  void run_one(std::size_t pace_us);

 private:
  struct Sum {
    const char* name;
    ferry_type type;
    std::size_t first_word, words;
    int target = 0;
    int added = 0;  // By this rank, in this phase.
    std::vector<Word> before{};
  };

  void allocate();
  void add(Sum& sum);
  void read(Sum& sum);
  void probe();
  void try_what_is_barred(const Sum& sum);
  ferry_address address(const Sum& sum) const { return {segment_, sum.target, sum.first_word * sizeof(Word)}; }
  Json describe(const Sum& sum) const;

  Worker& worker_;
  Collective collective_;
  ferry_segment segment_{};
  std::vector<Sum> sums_;
  std::int64_t phase_ = 0;
};

}  // namespace check
