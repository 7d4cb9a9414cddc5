// A call of any thread that fails would fail a watched pool, and leave no sums to judge. So the load can rest
// meanwhile.
#pragma once

#include <cstdint>

namespace check {

// A thread of the load has one for each of its steps. None can be made while the load rests.
class Step {
 public:
  Step();
  Step(const Step&) = delete;
  Step& operator=(const Step&) = delete;
  ~Step();
};

// Waits for the steps that are under way. The record says for how long the load has rested.
class Rest {
 public:
  Rest();
  Rest(const Rest&) = delete;
  Rest& operator=(const Rest&) = delete;
  ~Rest();

 private:
  std::int64_t since_;
};

}  // namespace check
