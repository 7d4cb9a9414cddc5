#include "sim/library/pool_script.h"

namespace ferry::sim {
namespace {

PoolScript::Output draw_output(Random& random, bool is_large) {
  const ferry_sums sums = random.one_of({FERRY_SUMS_SERIAL, FERRY_SUMS_EXACT, FERRY_SUMS_RELAXED});
  return {{.size = sizeof(ferry_alloc_options), .unmirrored = random.one_in(20), .sums = sums, .quantum = 1},
          random.one_of({FERRY_INT64, FERRY_DOUBLE}),
          random.one_in(is_large ? 2 : 4) ? 64 * KiB - sizeof(PoolScript::Row) / 2 : 0};
}

}  // namespace

PoolScript::PoolScript(Random& random, std::uint32_t ranks, Duration length, bool is_large)
    : tasks(is_large ? random.between(kColumns, 16 * kColumns) : random.between(0, kColumns)),
      give_back_odds(random.one_of({0, 0, 30, 8})),
      leaving_odds(random.one_of({0, 0, 0, 20})),
      stop_odds(random.one_of({0, 0, 0, 0, 10, 2})) {
  for (int count = random.one_of({1, 1, 2}); count > 0; --count) outputs.push_back(draw_output(random, is_large));
  std::int64_t all_threads = 0;
  for (std::uint32_t most = random.between(is_large ? 3 : 1, 4); threads.size() < ranks;)
    all_threads += threads.emplace_back(random.between((most + 1) / 2, most));

  const Duration usual = length * all_threads / std::int64_t(tasks.size() + all_threads) / random.one_of({1, 1, 8});
  const bool thinks = !random.one_in(is_large ? 2 : 8);  // Otherwise its threads are in the library all the time.
  const std::uint32_t hot = random.below(ranks), most_terms = random.one_of({2, 6, 12});
  for (std::vector<Term>& terms : tasks) {
    const bool is_long = is_large && random.one_in(tasks.size() / 3);
    terms.resize(random.between(0, is_long ? kLongestTask >> random.one_of({0, 0, 4}) : most_terms));
    for (Term& term : terms)
      term = {.output = random.below(outputs.size()),
              .target = random.one_of({hot, random.below(ranks)}),
              .value = random.between(1, 1 << 30),
              .as_whole_row = random.one_in(is_long ? 20 : 2),
              .thinking = thinks && !is_long && random.one_in(terms.size()) ? random.up_to(2 * usual) : Duration{}};
    for (std::size_t i = 1; i < terms.size(); ++i)  // Runs into one place, which can merge.
      if (const Term& last = terms[i - 1]; last.as_whole_row && random.one_in(2))
        terms[i] = {last.output, last.target, terms[i].value, true, terms[i].thinking};
  }
}

void PoolScript::add_overflow(Random& random, Duration length) {
  if (tasks.empty()) return;
  outputs[0].options.sums = FERRY_SUMS_EXACT;
  outputs[0].type = FERRY_DOUBLE;
  overflow = {random.below(tasks.size()), random.below(threads.size()), random.up_to(length)};
}

bool PoolScript::has_unmirrored_output() const {
  return std::ranges::any_of(outputs, [](const Output& output) { return output.options.unmirrored != 0; });
}

std::vector<std::int64_t> PoolScript::sums(std::size_t first_tasks, std::uint32_t output, std::uint32_t target) const {
  std::vector<std::int64_t> sums(kColumns);
  for (std::size_t task = 0; task < first_tasks; ++task)
    for (const Term& term : tasks[task])
      if (term.output == output && term.target == target) sums[task % kColumns] += term.value;
  return sums;
}

}  // namespace ferry::sim
