// Non-blocking gets whose results are collected long after they were issued.
#pragma once

#include <deque>

#include "blocks.h"

namespace check {

class LateGets {
 public:
  void issue(const Range& range);
  // Gives up the latest, whose buffer must then stay untouched.
  void abandon_latest();
  // `unsealed` says that ferry_unseal has returned since they were issued, so that they must have finished.
  void collect(bool unsealed);

 private:
  struct Get {
    Range range;
    Call call;
    std::vector<Word> words;
    ferry_request request{};
  };
  std::deque<Get> gets_;
  std::vector<std::vector<Word>> abandoned_;
};

}  // namespace check
