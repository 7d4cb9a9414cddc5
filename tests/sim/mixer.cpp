#include "sim/mixer.h"

#include "memory/pages/pages.h"

namespace ferry::sim {

Mixer::Mixer(Random& random, const Order& order, bool exact_sums)
    : random_(random),
      order_(order),
      field_(order.segment.start),
      exact_sums_(exact_sums),
      last_offset_(random.below(field_)) {}

Mixer::Drawn Mixer::draw() {
  using enum Verb;
  if (order_.mix == Order::Mix::fill) return fill(0, random_.one_in(4) ? random_.between(1, field_) : field_);
  if (order_.mix == Order::Mix::scattered_atomics)
    return atomic(random_.one_of({fetch_add, swap, compare_swap}), random_.below(field_));
  if (last_sum_ && random_.one_in(8)) return *last_sum_;  // Repeats may merge.
  const std::uint64_t at = last_offset_ = any_offset();
  if (random_.one_in(24))
    return fill(at, std::min<std::uint64_t>(field_ - at, 1 + random_.below(4 << random_.below(14))));
  const Verb verb =
      random_.one_of({get, get, put, accumulate, accumulate, accumulate, accumulate, fetch_add, swap, compare_swap});
  return is_atomic(verb) ? atomic(verb, at) : transfer(verb, at);
}

std::uint64_t Mixer::any_offset() {
  const std::uint64_t spot = scramble(raw(order_.segment.id) + random_.below(4)) % field_;
  const std::uint64_t border = random_.below(field_) / kPageBytes * kPageBytes;
  const std::uint64_t near =
      random_.one_in(3) ? random_.one_of({spot, border, std::uint64_t{random_.below(field_)}}) : last_offset_;
  return (near + field_ + random_.below(13) - 6) % field_;
}

// Small numbers of either sign, so that carries and borrows cross from one half of a word to the other; or any bits.
std::uint64_t Mixer::any_integer() {
  return random_.one_in(2) ? random_.next() : random_.one_of<std::int64_t>({0, 1, -1, -1, 0xffffffff});
}

// Eight bytes of them. No term is a NaN, which would hide every other.
std::uint64_t Mixer::any_terms(const Action& action) {
  if (action.type <= FERRY_INT64) return any_integer();
  if (action.has(Action::exact)) return random_.between(1, 1000);
  return random_.next() & ~0x0080'0000'0080'0000 & ~0x0010'0000'0000'0000;
}

Mixer::Drawn Mixer::atomic(Verb verb, std::uint64_t at) {
  const ferry_type type = random_.one_of({FERRY_INT32, FERRY_INT64});
  const std::uint32_t size = size_of(type);
  const AtomicOperands operands{std::int64_t(any_integer()), random_.one_of<std::int64_t>({seen_, seen_, 0, -1})};
  return {
      {.segment = order_.segment.id, .offset = at - at % size, .bytes = size, .verb = verb, .type = std::uint8_t(type)},
      {bytes_of(operands).begin(), bytes_of(operands).end()}};
}

Mixer::Drawn Mixer::fill(std::uint64_t at, std::uint32_t bytes) {
  const std::uint64_t pattern[] = {any_integer(), any_integer()};
  return {{.segment = order_.segment.id, .offset = at, .bytes = bytes, .verb = Verb::put, .flags = Action::fill},
          {bytes_of(pattern).begin(), bytes_of(pattern).end()}};
}

// A few elements or a long stretch; a column, or rows that touch or overlap.
Run Mixer::any_run(std::uint64_t at, std::uint32_t size, std::uint32_t alignment, std::uint32_t most_bytes) {
  const auto any_scale = [&](std::uint32_t most) { return 1 + random_.below(std::max(1u, most >> random_.below(12))); };
  at = std::min(at - at % alignment, field_ - size);
  const std::uint32_t room = std::min<std::uint64_t>(field_ - at, most_bytes) / size;
  const std::uint32_t bytes = size * (random_.one_in(6) ? any_scale(room) : random_.between(1, std::min(room, 3u)));
  if (!random_.one_in(3)) return {at, 0, bytes, 1};
  const std::uint64_t stride = random_.one_of<std::uint64_t>(
      {bytes, alignment, bytes + alignment * any_scale(64), kPageBytes + alignment * random_.below(3)});
  return {at, stride, bytes,
          any_scale(std::min<std::uint64_t>((field_ - at - bytes) / stride + 1, most_bytes / bytes))};
}

std::vector<Run> Mixer::any_shape(std::uint64_t at, std::uint32_t size, std::uint32_t alignment) {
  const std::uint32_t count = random_.one_in(6) ? random_.between(2, 4) : 1;
  std::vector<Run> runs;
  for (; runs.size() < count; at = any_offset()) runs.push_back(any_run(at, size, alignment, kMostMixedBytes / count));
  return runs;
}

// Short rows of one length, which may repeat.
std::vector<Run> Mixer::any_list(std::uint32_t size, std::uint32_t alignment) {
  std::vector<Run> rows(random_.between(1, 6), {0, 0, size * std::uint32_t(random_.between(1, 2)), 1});
  for (Run& row : rows) row.offset = std::min(any_offset(), field_ - row.bytes) / alignment * alignment;
  return rows;
}

Mixer::Drawn Mixer::transfer(Verb verb, std::uint64_t at) {
  Action action{.segment = order_.segment.id, .verb = verb};
  const bool adds = verb == Verb::accumulate;
  const auto type = ferry_type(random_.one_in(2) ? random_.below(2) : random_.below(FERRY_COMPLEX_DOUBLE + 1));
  if (adds) action.type = type;
  if (adds && type <= FERRY_INT64) action.flags = Action::mergeable;
  if (adds && type == FERRY_DOUBLE && exact_sums_) action.flags = Action::exact, action.quantum_exponent = -1074;
  if (adds && type <= FERRY_DOUBLE && random_.one_in(5))
    action.reduction = random_.one_of({FERRY_MIN, FERRY_MAX}), action.flags = Action::mergeable;

  action.listed = random_.one_in(5);
  const std::uint32_t size = adds ? size_of(type) : 1, alignment = adds ? alignment_of(type) : 1;
  const std::vector<Run> runs = action.listed ? any_list(size_of(type), alignment) : any_shape(at, size, alignment);
  for (const Run& run : runs) action.bytes += run.bytes * run.count;
  if (runs.size() == 1 && runs[0].count == 1 && !action.listed)
    action.offset = runs[0].offset;
  else
    action.runs = runs.size();

  Drawn drawn{action, std::vector<std::byte>(action.payload_bytes())};
  const std::size_t described = action.listed ? sizeof(Run::offset) : sizeof(Run);
  for (std::size_t i = 0; i < action.runs; ++i) std::memcpy(&drawn.payload[i * described], &runs[i], described);
  for (std::size_t i = action.data_offset(); i < drawn.payload.size(); i += 8) {
    const std::uint64_t data = any_terms(action);
    std::memcpy(&drawn.payload[i], &data, std::min<std::size_t>(8, drawn.payload.size() - i));
  }
  if (adds && action.runs == 0) last_sum_ = drawn;
  return drawn;
}

}  // namespace ferry::sim
