// Each rank checks its own blocks, which lie on its node. But those of a slow machine may have moved away, so the quick
// ranks take over what it has left after a while. journal/halcyon-check.md has the measurements.
#include "halcyon/check.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "common/patient.h"
#include "common/timing.h"
#include "halcyon/survivors.h"

namespace halcyon {
namespace {

namespace patient = apps::patient;
using namespace std::chrono_literals;

constexpr apps::Duration kTimeForOwnBlocks = 10s;
// Even a get of the node's own memory takes a round trip, so gets grow while they are quick.
constexpr apps::Duration kQuickGet = 250ms;
constexpr std::uint64_t kMostBlocksAtOnce = 64;

struct Totals {
  std::int64_t wrong, checked, tasks, ranks_behind;
};

// One pass over the whole output, which the failure of a rank spoils.
class Pass {
 public:
  Pass(const Arrays& arrays, const Problem& problem, Timeline& timeline)
      : arrays_(arrays), problem_(problem), timeline_(timeline), left_(arrays.blocks_of(ferry_rank())) {}

  std::optional<Totals> run() {
    for (const int rank : survivors_.failed()) check_share(rank, 0, survivors_);
    for (;;) {
      check_own_for_a_while();
      timeline_.finish();
      std::array<std::int64_t, 4> sums{wrong_, checked_, static_cast<std::int64_t>(problem_.tasks_done()), left_ > 0};
      if (!patient::allreduce(sums, FERRY_SUM)) return std::nullopt;
      const Totals totals{sums[0], sums[1], sums[2], sums[3]};
      if (totals.ranks_behind == 0) return totals;
      if (2 * totals.ranks_behind <= survivors_.count() && !share_what_is_left()) return std::nullopt;
    }
  }

  [[nodiscard]] std::int64_t wrong() const { return wrong_; }

 private:
  void check_own_for_a_while() {
    const auto deadline = apps::Clock::now() + kTimeForOwnBlocks;
    for (std::uint64_t at_once = 1; left_ > 0 && apps::Clock::now() < deadline;) {
      const auto began = apps::Clock::now();
      const std::uint64_t count = std::min(at_once, left_);
      check(ferry_rank(), arrays_.blocks_of(ferry_rank()) - left_, count);
      left_ -= count;
      at_once = apps::Clock::now() - began < kQuickGet ? std::min(2 * at_once, kMostBlocksAtOnce) : (at_once + 1) / 2;
    }
  }

  bool share_what_is_left() {
    const std::uint64_t mine = std::exchange(left_, 0);
    std::vector<std::uint64_t> left(ferry_size());
    if (!patient::collective([&] { return ferry_allgather(&mine, left.data(), sizeof mine); })) return false;
    std::vector<int> others;
    for (int rank = 0; rank < ferry_size(); ++rank)
      if (left[rank] > 0 || !survivors_.contains(rank)) others.push_back(rank);
    const Survivors quick(std::move(others));
    for (int rank = 0; mine == 0 && rank < ferry_size(); ++rank)
      check_share(rank, arrays_.blocks_of(rank) - left[rank], quick);
    return true;
  }

  // Of that rank's blocks from `first` on, those that fall to the caller.
  void check_share(int rank, std::uint64_t first, const Survivors& among) {
    arrays_.for_my_share(rank, first, among, [&](std::uint64_t index) { check(rank, index, 1); });
  }

  void check(int rank, std::uint64_t first, std::uint64_t count) {
    const ferry_address from = arrays_.output(arrays_.block_of(rank, first));
    values_.resize(count * kBlockLength);
    ferry_request request = patient::start_get(values_, from);
    patient::wait(request);
    for (std::uint64_t i = 0; i < count; ++i) {
      const std::size_t here = problem_.count_wrong(arrays_.block_of(rank, first + i),
                                                    std::span(values_).subspan(i * kBlockLength, kBlockLength));
      if (here > 0 && wrong_ == 0)
        fmt::print(stderr, "halcyon: {} wrong elements in the output block at byte {} of rank {}\n", here,
                   from.offset + i * kBlockBytes, rank);
      wrong_ += static_cast<std::int64_t>(here);
      ++checked_;
    }
  }

  static inline std::vector<double> values_;  // It outlives a get that an error leaves open.

  const Arrays& arrays_;
  const Problem& problem_;
  Timeline& timeline_;
  const Survivors survivors_;
  std::uint64_t left_;  // Of this rank's own blocks, which it checks in order.
  std::int64_t wrong_ = 0, checked_ = 0;
};

}  // namespace

// The totals also show that every block was looked at, and that every rank expected the same tasks.
std::int64_t count_wrong(const Arrays& arrays, const Problem& problem, Timeline& timeline) {
  timeline.begin(Phase::check);
  for (;;) {
    Pass pass(arrays, problem, timeline);
    const std::optional<Totals> totals = pass.run();
    if (!totals) continue;
    if (totals->wrong >= pass.wrong() && std::cmp_equal(totals->checked, arrays.blocks()) &&
        std::cmp_equal(totals->tasks, problem.tasks_done() * Survivors().count()))
      return totals->wrong;
    if (is_leader()) fmt::print(stderr, "halcyon: the ranks' checks do not add up to one of the whole output\n");
    return static_cast<std::int64_t>(arrays.blocks() * kBlockLength);
  }
}

}  // namespace halcyon
