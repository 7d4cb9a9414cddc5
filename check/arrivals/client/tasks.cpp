// A task adds one to each of a few words of its own, on several ranks, and to a word that all tasks share there.
#include <algorithm>
#include <functional>
#include <thread>

#include "../../client/record.h"
#include "load.h"

namespace check::arrivals {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kTerms = 4;

void add_one(ferry_segment sums, int target, std::int64_t word) {
  const std::int64_t one = 1;
  ferry_status status = FERRY_ERR_UNREACHABLE;
  while (status == FERRY_ERR_UNREACHABLE)
    status = ferry_accumulate({sums, target, word * sizeof one}, &one, sizeof one, FERRY_INT64, nullptr, nullptr);
  if (!done(status)) recorded("term", {{"target", target}}, [&] { return status; });
}

}  // namespace

std::size_t PoolPlan::bytes() const { return (1 + kTerms * count) * sizeof(std::int64_t); }

void run_tasks(ferry_tasks pool, ferry_segment sums, const PoolPlan& plan) {
  const std::vector<int> targets = holders_of(sums);
  while (true) {
    std::int64_t task = -1;
    const Call call("next", {{"step", plan.step}, {"in_hand", plan.threads * (1 + plan.depth)}});
    const ferry_status status = ferry_tasks_next(pool, &task);
    if (timed_out(call.returned(status, {{"task", task}}))) continue;
    if (task < 0) return;
    for (std::int64_t term = 0; term < kTerms; ++term) {
      const int target = targets[(task + term * term) % targets.size()];
      add_one(sums, target, 1 + task * kTerms + term);
      add_one(sums, target, 0);
      std::this_thread::sleep_for(exists(plan.brake) ? 500ms : 2ms);
    }
  }
}

void read_sums(ferry_segment sums, const PoolPlan& plan) {
  std::vector<std::int64_t> total(plan.bytes() / sizeof(std::int64_t)), part(total.size());
  for (const int target : holders_of(sums)) {
    insist("get", {{"target", target}}, [&] {
      return ferry_get(part.data(), {sums, target, 0}, plan.bytes(), nullptr);
    });
    std::ranges::transform(total, part, total.begin(), std::plus());
  }
  const auto [least, most] = std::minmax_element(total.begin() + 1, total.end());
  note("sums", {{"step", plan.step},
                {"depth", plan.depth},
                {"least", *least},
                {"most", *most},
                {"shared", total[0]},
                {"terms", kTerms * plan.count}});
}

}  // namespace check::arrivals
