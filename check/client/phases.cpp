#include "phases.h"

#include <bit>

namespace check {
namespace {

constexpr int kDigits = 16, kPhasesPerSegment = 6;
constexpr std::size_t kBlockWords = 8192, kSegmentWords = 5 * kBlockWords;

int digit_of(std::size_t word, int accumulate) {
  return static_cast<int>((mix(word) % kDigits + accumulate) % kDigits);
}

Update update_of(ferry_type type) { return type == FERRY_INT64 ? Update::add_int64 : Update::add_exact; }

// Which of one writer's accumulates are in every word, and which in any.
struct Gain {
  unsigned everywhere = (1 << kDigits) - 1, anywhere = 0, invalid = 0;

  void add(std::size_t word, Word gained) {
    if (gained & ~Word{0x5555'5555}) {
      ++invalid;
      return;
    }
    unsigned found = 0;
    for (int k = 0; k < kDigits; ++k) found |= (gained >> 2 * digit_of(word, k) & 1) << k;
    everywhere &= found;
    anywhere |= found;
  }
};

}  // namespace

Json Phases::describe(const Sum& sum) const {
  return {{"segment", "phased"}, {"phase", phase_}, {"block", sum.name}, {"target", sum.target}};
}

void Phases::allocate() {
  segment_ = {};
  const ferry_alloc_options options{.size = sizeof options, .sums = FERRY_SUMS_EXACT};
  collective_("alloc", [&](Json&) { return ferry_alloc(kSegmentWords * sizeof(Word), &options, &segment_); });
  if (segment_.id == 0) return;
  std::vector<int> live;
  for (int rank = 0; rank < ferry_size(); ++rank)
    if (!ferry_rank_failed(rank)) live.push_back(rank);
  const std::size_t first = mix(phase_) % live.size();
  sums_ = {{"int64", FERRY_INT64, 0, kBlockWords, live[first]},
           {"exact", FERRY_DOUBLE, kBlockWords, kBlockWords, live[(first + live.size() / 2) % live.size()]},
           {"straddling", FERRY_INT64, 3 * kBlockWords - 500, kBlockWords + 1000, live.back()},
           {"small", FERRY_DOUBLE, 2 * kBlockWords + 3, 3 * std::size_t(ferry_size()), live.front()}};
  for (Sum& sum : sums_) sum.before.resize(sum.words);
}

void Phases::add(Sum& sum) {
  if (sum.added == kDigits) return;
  std::vector<Word> words(sum.words, encode(update_of(sum.type), 0));
  for (std::size_t i = ferry_rank(); i < words.size(); i += ferry_size())
    words[i] = encode(update_of(sum.type), Word{1} << 2 * digit_of(i, sum.added));
  Json arguments = describe(sum);
  arguments["number"] = sum.added++;
  const std::size_t bytes = words.size() * sizeof(Word), half = words.size() / 2;
  const ferry_piece halves[] = {{&words[half], half * sizeof(Word), bytes - half * sizeof(Word)},
                                {words.data(), 0, half * sizeof(Word)}};
  ferry_request request{};
  ferry_request* const how = worker_.one_in(4) ? &request : nullptr;
  recorded("phase_add", arguments, [&] {
    return worker_.one_in(5) ? ferry_accumulate_vector(address(sum), halves, 2, sum.type, nullptr, how)
                             : ferry_accumulate(address(sum), words.data(), bytes, sum.type, nullptr, how);
  });
  if (request.id != 0) finish(request);
}

void Phases::read(Sum& sum) {
  std::vector<Word> words(sum.words);
  for (;;) {
    const Call call("phase_read", describe(sum));
    const ferry_status status = ferry_get(words.data(), address(sum), words.size() * sizeof(Word), nullptr);
    if (!done(status)) {
      if (timed_out(call.returned(status))) continue;
      return;
    }
    std::vector<Gain> gains(ferry_size());
    for (std::size_t i = 0; i < words.size(); ++i) {
      words[i] = decode(update_of(sum.type), words[i]);
      gains[i % gains.size()].add(i, words[i] - sum.before[i]);
    }
    Json gained = Json::array();
    for (const Gain& gain : gains) gained.push_back({gain.everywhere, gain.anywhere, gain.invalid});
    call.returned(status, {{"gained", std::move(gained)}});
    sum.before = std::move(words);
    return;
  }
}

void Phases::try_what_is_barred(const Sum& sum) {
  Word word = -1;
  if (worker_.one_in(2))
    recorded("get", {{"expect", "STATE"}}, [&] { return ferry_get(&word, address(sum), sizeof word, nullptr); });
  else
    recorded("put", {{"expect", "STATE"}}, [&] { return ferry_put(address(sum), &word, sizeof word, nullptr); });
}

// Tries a get, a put and an accumulate on every part, at a word that belongs to no sum.
void Phases::probe() {
  for (int target = 0; target < ferry_size(); ++target) {
    std::size_t bytes = 0;
    if (ferry_segment_size(segment_, target, &bytes) != FERRY_OK || bytes == 0) continue;
    const Json where = {{"segment", "phased"}, {"phase", phase_}, {"target", target}};
    const ferry_address at{segment_, target, bytes - sizeof(Word)};
    Word word = 0;
    recorded("phase_probe", where, [&] { return ferry_get(&word, at, sizeof word, nullptr); });
    recorded("phase_probe", where, [&] { return ferry_put(at, &word, sizeof word, nullptr); });
    recorded("phase_probe", where,
             [&] { return ferry_accumulate(at, &word, sizeof word, FERRY_INT64, nullptr, nullptr); });
  }
}

void Phases::run_one(std::size_t pace_us) {
  if (sums_.empty()) allocate();
  if (sums_.empty()) return;  // There was no room.
  ++phase_;
  const auto begin = [&](Json&) { return ferry_accumulate_begin(segment_); };
  const auto end = [&](Json& results) {
    results["phase"] = phase_;
    return ferry_accumulate_end(segment_);
  };
  if (collective_("accumulate_begin", begin) == FERRY_ERR_NO_MEMORY) return;
  for (Sum& sum : sums_) sum.added = 0;
  for (int step = 0; step < 32; ++step) {
    Sum& sum = sums_[std::min(worker_.below(sums_.size()), worker_.below(sums_.size() + 1))];
    add(sum);
    if (worker_.one_in(8)) recorded("flush", {{"target", sum.target}}, [&] { return ferry_flush(sum.target); });
    if (worker_.one_in(32)) try_what_is_barred(sum);
    if (step == 20 && phase_ % 5 == 0) collective_("accumulate_begin", begin);  // Only a barrier.
    worker_.nap(pace_us / 8);
  }
  const ferry_status ended = collective_("accumulate_end", end);
  for (Sum& sum : sums_) read(sum);
  if (ended == FERRY_ERR_LOST) probe();
  if (ended != FERRY_ERR_LOST && phase_ % kPhasesPerSegment != 0) return;
  collective_("free", [&](Json&) { return ferry_free(segment_); });
  sums_.clear();
}

}  // namespace check
