// A task adds one to each of a few words of its own, on several ranks, and to a word that all tasks share there.
#include <algorithm>
#include <bit>
#include <functional>
#include <thread>

#include "../../client/record.h"
#include "load.h"

namespace check::arrivals {
namespace {

using namespace std::chrono_literals;

using Words = std::vector<std::int64_t>;

constexpr std::int64_t kTerms = 4, kWideWords = 2048;
constexpr std::size_t kWordBytes = sizeof(std::int64_t);

void write(int target, auto call) {
  ferry_status status = FERRY_ERR_UNREACHABLE;
  while (status == FERRY_ERR_UNREACHABLE) status = call();
  if (!done(status)) recorded("term", {{"target", target}}, [&] { return status; });
}

void add_one(ferry_segment sums, const PoolPlan& plan, int target, std::int64_t word) {
  Words terms(plan.is_for_heirs ? std::min(word + 1, kWideWords) : 1);
  terms.back() = plan.type == FERRY_DOUBLE ? std::bit_cast<std::int64_t>(1.0) : 1;
  const ferry_address to{sums, target, (word + 1 - terms.size()) * kWordBytes};
  write(target,
        [&] { return ferry_accumulate(to, terms.data(), terms.size() * kWordBytes, plan.type, nullptr, nullptr); });
}

std::int64_t flag_of(const PoolPlan& plan) { return plan.step + 1; }

void raise_flag(const PoolPlan& plan, int target, std::int64_t word) {
  const std::int64_t flag = flag_of(plan);
  write(target, [&] { return ferry_put({plan.flags, target, word * kWordBytes}, &flag, sizeof flag, nullptr); });
}

ferry_status get_counts(ferry_segment sums, const PoolPlan& plan, int target, Words& part) {
  const ferry_status status = ferry_get(part.data(), {sums, target, 0}, plan.bytes(), nullptr);
  if (done(status) && plan.type == FERRY_DOUBLE)
    for (std::int64_t& word : part) word = static_cast<std::int64_t>(std::bit_cast<double>(word));
  return status;
}

}  // namespace

std::size_t PoolPlan::bytes() const { return (1 + kTerms * count) * sizeof(std::int64_t); }

void run_tasks(ferry_tasks pool, ferry_segment sums, const PoolPlan& plan) {
  const std::vector<int> targets = holders_of(sums);
  Words unfenced;  // This thread's tasks.
  while (true) {
    std::int64_t task = -1;
    const Call call("next", {{"step", plan.step}, {"in_hand", plan.threads * (1 + plan.depth)}});
    const ferry_status status = ferry_tasks_next(pool, &task);
    const Words confirmed = done(status) && plan.depth == 0 ? std::exchange(unfenced, {}) : Words();
    if (timed_out(call.returned(status, {{"task", task}, {"confirms", confirmed}}))) continue;
    if (task < 0) return;
    for (std::int64_t term = 0; term < kTerms; ++term) {
      const int target = targets[(task + term * term) % targets.size()];
      add_one(sums, plan, target, 1 + task * kTerms + term);
      add_one(sums, plan, target, 0);
      if (plan.is_for_heirs && task % 23 == term) raise_flag(plan, target, 1 + task * kTerms + term);
      std::this_thread::sleep_for(exists(plan.brake) ? 500ms : 2ms);
    }
    unfenced.push_back(task);
    if (plan.is_for_heirs && task % 7 == 0)
      insist("fence", {{"step", plan.step}, {"confirms", std::exchange(unfenced, {})}}, ferry_fence);
  }
}

void read_sums(ferry_segment sums, const PoolPlan& plan) {
  std::vector<std::int64_t> total(plan.bytes() / sizeof(std::int64_t)), part(total.size());
  for (const int target : holders_of(sums)) {
    insist("get", {{"target", target}}, [&] { return get_counts(sums, plan, target, part); });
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

// The record leaves out the shared word when it numbers the others.
void inherit_sums(ferry_segment sums, const PoolPlan& plan) {
  const std::vector<int> holders = holders_of(sums);
  Words part(plan.bytes() / kWordBytes), flags(part.size());
  for (const int target : holders) {
    insist("get", {{"target", target}}, [&] {
      return ferry_get(flags.data(), {plan.flags, target, 0}, plan.bytes(), nullptr);
    });
    for (ferry_status status = FERRY_ERR_UNREACHABLE; timed_out(status);) {
      const Call call("inherit", {{"step", plan.step}, {"target", target}, {"holders", holders}});
      status = get_counts(sums, plan, target, part);
      Json counts = Json::array(), flagged = Json::array();
      for (std::size_t word = 1; word < part.size(); ++word) {
        if (part[word] != 0) counts.push_back({word - 1, part[word]});
        if (flags[word] == flag_of(plan)) flagged.push_back(word - 1);
      }
      call.returned(status, {{"counts", counts}, {"shared", part[0]}, {"flagged", flagged}});
    }
  }
}

}  // namespace check::arrivals
