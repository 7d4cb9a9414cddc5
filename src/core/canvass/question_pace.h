// In which rounds a launcher sends questions (rule 6 in canvass.h). It asks all who owe an answer in the same round, so
// that after a cut no part of them answers long before the rest.
#pragma once

#include <utility>

#include "core/canvass/circle.h"

namespace ferry {

class QuestionPace {
 public:
  QuestionPace(Duration spacing, Duration lease, std::size_t machines)
      : spacing_(spacing), longest_rest_(machines > kSmallJob ? 4 * lease : Duration{}) {}

  void on_progress() { has_moved_ = true; }  // Word has come from one who owed an answer.

  // A round has begun. Answers to the round `wanted` are awaited, and so many of the last questions have none.
  // Each eight of those take a round without progress. In a large job, the rests between repeats also double.
  void on_round(std::uint64_t round, Instant now, std::uint64_t wanted, std::size_t unanswered) {
    if (std::exchange(has_moved_, false)) quiet_since_ = now;
    const bool is_repeat = wanted <= round_;
    const Duration backoff = is_repeat ? std::min<Duration>(asked_at_ - first_asked_at_, longest_rest_) : Duration{};
    if (wanted == 0 || now < quiet_since_ + backoff + spacing_ * std::int64_t(unanswered / kSmallJob)) return;
    round_ = round;
    asked_at_ = quiet_since_ = now;
    if (!is_repeat) first_asked_at_ = now;
  }

  std::uint64_t last_round() const { return round_; }  // That had questions.

 private:
  const Duration spacing_, longest_rest_;
  std::uint64_t round_ = 0;
  Instant asked_at_, first_asked_at_, quiet_since_;
  bool has_moved_ = false;
};

}  // namespace ferry
