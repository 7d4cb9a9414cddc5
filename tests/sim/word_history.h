// Judges memory in which any write may meet any other: of every verb, type, width and shape, from every rank.
//
// No identity survives that, so it keeps all that was done to each 8-byte word, and looks for an order that explains
// it. The order must keep each rank's own, put what had ended before what began later, and give every value that a get,
// an atomic or the final audit found. The arithmetic is its own, and not ferry's.
#pragma once

#include "memory/ops/action.h"
#include "sim/model.h"

namespace ferry::sim {

class WordHistory {
 public:
  struct Operation {
    Rank rank;
    Part part;
    Action action;
    Tick began_at, ended_at = kNotYet;  // One that never ends may have had its effect or not.
    std::uint64_t expected = 0, old = 0;
    Operation* ends_with_it = nullptr;  // The one before, in a batch.
  };

  explicit WordHistory(World& world) : world_(world) {}

  // The payload is not packed. A rank issues nothing while it has a get under way.
  Operation& begin(Rank rank, Part part, const Action& action, Bytes payload);
  void end_write(Operation& write, std::int64_t old);
  void end_get(Operation& get, Bytes runs, Bytes found);
  // What a part holds once nothing is under way.
  void audit(Part part, Bytes found);
  void judge();

  // A word is undecided if there were too many orders to try.
  std::uint64_t operations = 0, words_judged = 0, words_undecided = 0;

 private:
  // What one row of an operation does to one word.
  struct Step {
    const Operation* operation;
    std::uint64_t data;  // As it would lie in the word.
    std::uint32_t word;
    std::uint8_t first, bytes;
  };
  struct History {
    std::vector<Step> steps;
    Bytes final;
    std::uint32_t words = 0;
  };
  class Search;

  void add_steps(const Operation& operation, Bytes runs, Bytes data);
  void judge(Part part, const History& history);

  World& world_;
  Tick clock_ = 0;
  std::deque<Operation> operations_;
  std::map<Part, History> parts_;
};

}  // namespace ferry::sim
