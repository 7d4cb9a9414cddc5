// Whom a launcher in doubt asks (rule 6 in canvass.h). The circle widens only slowly, since those who are asked may
// merely be late, and all launchers may be in doubt at once.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/time/clock.h"

namespace ferry {

inline constexpr std::size_t kSmallJob = 8;  // Machines, each of which can afford to ask all in every round.

class Circle {
 public:
  using Members = std::span<const std::uint32_t>;  // Machines, in order.
  enum class Kind {
    few,       // While the store seeks its proof, and once it has that. They guard against a proof that errs.
    deputies,  // They ask everybody for it. Each try adds three, and lasts twice as long.
    all
  };

  Circle(Kind kind, Duration lease)
      : kind_(kind), lease_(lease), left_(kind == Kind::few ? kLeasesForProof * lease : time_for_try()) {}

  Kind kind() const { return kind_; }
  void on_decline() { is_declined_ = true; }
  void pass(Duration elapsed) {
    left_ -= elapsed;
    if (kind_ != Kind::deputies || left_ > Duration{}) return;
    ++failed_tries_;
    left_ = time_for_try();
  }

  // A deputy's work grows with the job, and so does the time for all tries.
  bool is_used_up(std::size_t members) const {
    if (kind_ != Kind::deputies) return kind_ == Kind::few && left_ <= Duration{};
    return (is_declined_ && failed_tries_ > 0) || members <= kSmallJob << failed_tries_;
  }

  // All launchers have the same, so that one round of questions serves them all. Steps of the golden ratio spread them
  // over the racks, and leave out the first machines, which tend to run the store.
  std::vector<std::uint32_t> deputies(Members members, std::size_t machines) const {
    constexpr std::uint64_t kGoldenRatio = 40503, kOne = 65536;
    std::vector<std::uint32_t> chosen;
    for (std::uint64_t step = 1; step <= kAtOnce * (failed_tries_ + 1) && !members.empty(); ++step)
      chosen.push_back(first_from(step * kGoldenRatio % kOne * machines / kOne, members));
    return chosen;
  }

  // With the launcher's own machine. Each has others, so that all are asked equally often.
  static std::vector<std::uint32_t> few(Members members, std::size_t machines, std::uint32_t own) {
    std::vector<std::uint32_t> chosen;
    for (std::size_t step = 0; step <= kAtOnce && !members.empty(); ++step)
      chosen.push_back(first_from((own + step * machines / (kAtOnce + 1)) % machines, members));
    return chosen;
  }

 private:
  static constexpr std::size_t kAtOnce = 3;
  static constexpr int kLeasesForProof = 6;

  static std::uint32_t first_from(std::uint64_t machine, Members members) {
    const auto found = std::ranges::lower_bound(members, machine);
    return found == members.end() ? members.front() : *found;
  }
  Duration time_for_try() const { return 3 * lease_ / 2 * (1 << failed_tries_); }

  Kind kind_;
  Duration lease_;
  std::size_t failed_tries_ = 0;
  bool is_declined_ = false;
  Duration left_;
};

}  // namespace ferry
