#include "sim/word_history.h"

#include <cmath>
#include <limits>
#include <numeric>
#include <set>

#include "sim/describe.h"

namespace ferry::sim {
namespace {

constexpr std::size_t kMostDeadEnds = 5000;  // In the search for one word's order.

std::uint64_t mask_of(unsigned first, unsigned bytes) { return ~std::uint64_t{0} >> (64 - 8 * bytes) << 8 * first; }

template <class T>
std::uint64_t sum_as(std::uint64_t word, std::uint64_t terms) {
  using Elements = std::array<T, 8 / sizeof(T)>;
  auto sums = std::bit_cast<Elements>(word);
  for (std::size_t i = 0; i < sums.size(); ++i) {
    sums[i] += std::bit_cast<Elements>(terms)[i];
    if (std::isnan(sums[i])) sums[i] = std::numeric_limits<T>::quiet_NaN();  // As every sum that is no number.
  }
  return std::bit_cast<std::uint64_t>(sums);
}

std::uint64_t sum_of(std::uint8_t type, std::uint64_t word, std::uint64_t terms) {
  if (type == FERRY_INT32) return sum_as<std::uint32_t>(word, terms);
  if (type == FERRY_INT64) return word + terms;
  return type == FERRY_FLOAT || type == FERRY_COMPLEX_FLOAT ? sum_as<float>(word, terms) : sum_as<double>(word, terms);
}

template <class T>
std::uint64_t extreme_as(bool least, std::uint64_t word, std::uint64_t terms) {
  using Elements = std::array<T, 8 / sizeof(T)>;
  auto kept = std::bit_cast<Elements>(word);
  for (std::size_t i = 0; i < kept.size(); ++i) {
    const T term = std::bit_cast<Elements>(terms)[i];
    if (std::isnan(kept[i]) || std::isnan(term))
      kept[i] = std::numeric_limits<T>::quiet_NaN();
    else if (least == (term == kept[i] ? std::signbit(term) : term < kept[i]))
      kept[i] = term;
  }
  return std::bit_cast<std::uint64_t>(kept);
}

std::uint64_t combined(const Action& action, std::uint64_t word, std::uint64_t terms) {
  if (action.reduction == FERRY_SUM) return sum_of(action.type, word, terms);
  constexpr std::array kByType{extreme_as<std::int32_t>, extreme_as<std::int64_t>, extreme_as<float>,
                               extreme_as<double>};
  return kByType[action.type](action.reduction == FERRY_MIN, word, terms);
}

}  // namespace

// Depth first, as Wing and Gong's, and with Lowe's memory of the states that led nowhere.
class WordHistory::Search {
 public:
  enum class Verdict { explained, impossible, undecided };

  Verdict run(std::span<const Step> steps, std::optional<std::uint64_t> final) {
    ranks_.clear();
    for (const Step& step : steps) {
      const std::uint32_t rank = raw(step.operation->rank);
      if (std::ranges::count(ranks_, rank) == 0) ranks_.push_back(rank), steps_[rank].clear();
      steps_[rank].push_back(&step);
    }
    final_ = final;
    dead_ends_.clear();
    if (explains({})) return Verdict::explained;
    return dead_ends_.size() < kMostDeadEnds ? Verdict::impossible : Verdict::undecided;
  }

 private:
  struct State {
    std::uint64_t value = 0;
    std::array<std::uint16_t, kMostRanks> taken{};  // Of each rank's steps.
    auto operator<=>(const State&) const = default;
  };

  // The word after the step, unless the step found something else in it.
  static std::optional<std::uint64_t> after(const Step& step, std::uint64_t word) {
    const Operation& operation = *step.operation;
    const Verb verb = operation.action.verb;
    const std::uint64_t mask = mask_of(step.first, step.bytes);
    const auto holds = [&](std::uint64_t value) { return ((word ^ value << 8 * step.first) & mask) == 0; };
    if (verb == Verb::get) return (word & mask) == step.data ? std::optional(word) : std::nullopt;
    if (is_atomic(verb) && operation.ended_at != kNotYet && !holds(operation.old)) return std::nullopt;
    if (verb == Verb::compare_swap && !holds(operation.expected)) return word;
    const bool adds = verb == Verb::accumulate || verb == Verb::fetch_add;
    return (word & ~mask) | ((adds ? combined(operation.action, word, step.data) : step.data) & mask);
  }

  bool explains(const State& state) {
    if (dead_ends_.size() >= kMostDeadEnds || dead_ends_.contains(state)) return false;
    // Operations mostly take effect in the order in which they end, so that is tried first.
    std::array<const Step*, kMostRanks> next;
    std::size_t count = 0;
    Tick first_end = kNotYet;
    for (const std::uint32_t rank : ranks_) {
      if (state.taken[rank] == steps_[rank].size()) continue;
      next[count++] = steps_[rank][state.taken[rank]];
      for (std::size_t i = state.taken[rank]; i < steps_[rank].size(); ++i) {
        if (steps_[rank][i]->operation->began_at > first_end) break;
        first_end = std::min(first_end, steps_[rank][i]->operation->ended_at);
      }
    }
    if (first_end == kNotYet && state.value == final_.value_or(state.value)) return true;
    const std::span candidates(next.data(), count);
    std::ranges::make_heap(candidates, std::greater(), ended_at);
    for (auto end = candidates.end(); end != candidates.begin();) {
      std::ranges::pop_heap(candidates.begin(), end--, std::greater(), ended_at);
      const Step& step = **end;
      const auto value = step.operation->began_at < first_end ? after(step, state.value) : std::nullopt;
      if (!value) continue;
      State later{*value, state.taken};
      ++later.taken[raw(step.operation->rank)];
      if (explains(later)) return true;
    }
    dead_ends_.insert(state);
    return false;
  }

  static Tick ended_at(const Step* step) { return step->operation->ended_at; }

  std::vector<std::uint32_t> ranks_;
  std::array<std::vector<const Step*>, kMostRanks> steps_;
  std::optional<std::uint64_t> final_;
  std::set<State> dead_ends_;
};

WordHistory::Operation& WordHistory::begin(Rank rank, Part part, const Action& action, Bytes payload) {
  Operation& operation = operations_.emplace_back(Operation{rank, part, action, ++clock_});
  if (is_atomic(action.verb)) operation.expected = load<AtomicOperands>(payload.data()).expected;
  if (action.verb != Verb::get) add_steps(operation, payload, payload.subspan(action.data_offset()));
  return operation;
}

void WordHistory::end_write(Operation& write, std::int64_t old) {
  if (write.ends_with_it != nullptr) end_write(*write.ends_with_it, old);
  ++operations;
  write.ended_at = ++clock_;
  write.old = old;
}

void WordHistory::end_get(Operation& get, Bytes runs, Bytes found) {
  ++operations;
  get.ended_at = ++clock_;
  add_steps(get, runs, found);
}

// The data of a fill is shorter than its rows, and repeats.
void WordHistory::add_steps(const Operation& operation, Bytes runs, Bytes data) {
  History& history = parts_[operation.part];
  std::size_t used = 0;
  for_each_run(operation.action, runs, [&](const Run& run) {
    for (std::uint32_t row = 0; row < run.count; ++row)
      for (std::uint64_t at = run.offset + row * run.stride, end = at + run.bytes; at < end;) {
        Step step{&operation, 0, std::uint32_t(at / 8), std::uint8_t(at % 8), 0};
        for (; at < end && at / 8 == step.word; ++at, ++step.bytes) {
          step.data |= std::uint64_t(data[used]) << at % 8 * 8;
          if (++used == data.size()) used = 0;
        }
        history.steps.push_back(step);
        history.words = std::max(history.words, step.word + 1);
      }
  });
}

void WordHistory::audit(Part part, Bytes found) {
  History& history = parts_[part];
  history.final = found;
  history.words = found.size() / 8;
}

void WordHistory::judge() {
  for (const auto& [part, history] : parts_) judge(part, history);
}

void WordHistory::judge(Part part, const History& history) {
  // A counting sort, after which the steps of word w lie from starts[w] to starts[w + 1].
  std::vector<std::uint32_t> starts(history.words + 2);
  for (const Step& step : history.steps) ++starts[step.word + 2];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  std::vector<Step> sorted(history.steps.size());
  for (const Step& step : history.steps) sorted[starts[step.word + 1]++] = step;

  Search search;
  for (std::uint32_t word = 0; word < history.words && world_.violation().empty(); ++word) {
    const std::span steps(sorted.begin() + starts[word], sorted.begin() + starts[word + 1]);
    std::optional<std::uint64_t> final;
    if (!history.final.empty()) final = load<std::uint64_t>(&history.final[8 * word]);
    const Search::Verdict verdict = search.run(steps, final);
    words_judged += steps.size() > 1;
    words_undecided += verdict == Search::Verdict::undecided;
    if (verdict != Search::Verdict::impossible) continue;
    for (const auto& [operation, data, _, first, bytes] : steps)
      world_.trace("rank {}, #{} to {}: verb {}, type {}, bytes {}+{}, data {:#x}, expected {:#x}, old {:#x}",
                   raw(operation->rank), operation->began_at, std::int64_t(operation->ended_at),
                   raw(operation->action.verb), operation->action.type, first, bytes, data, operation->expected,
                   operation->old);
    world_.require(false, "wrong bytes: no order of its {} operations explains offset {} of {}, segment {}{}",
                   steps.size(), 8 * word, describe(part.shard), raw(part.segment),
                   final ? fmt::format(", which ends as {:#x}", *final) : "");
  }
}

}  // namespace ferry::sim
