#include "faults/load.h"

#include <algorithm>
#include <bit>
#include <random>
#include <span>

#include "faults/steps.h"

namespace ferry::test {
namespace {

// Each rank's part: the counter, the last round of the rank before it, and from kSums on the sums.
constexpr size_t kCounter = 0, kLastRound = 8, kSums = 4096, kWords = 40'000;
constexpr int kPerRound = 3;

struct Contribution {
  Contribution(int rank, uint64_t round, int index) {
    std::mt19937_64 random((round * kPerRound + index) * kMostRanks + rank);
    identity = random();
    const bool hot = random() % 2;  // The same range from every rank, which can merge.
    target = random() % ferry_size();
    words = hot ? 512 : 1 + random() % (random() % 8 ? 100 : kWords);
    first = hot ? 0 : random() % (kWords - words + 1);
  }
  uint64_t term(size_t word) const { return identity * (2 * word + 1); }

  uint64_t identity;
  int target;
  size_t first, words;
};

void run(ferry_segment segment) {
  const int me = ferry_rank(), next = (me + 1) % ferry_size(), after_next = (me + 2) % ferry_size();
  std::vector<uint64_t> terms(kWords);
  while (!board->stop) {
    const uint64_t round = board->rounds[me] + 1;
    int64_t number;
    ASSERT_OK(ferry_fetch_add({segment, 0, kCounter}, FERRY_INT64, 1, &number, nullptr));
    ASSERT_EQ(board->claims[number % std::size(board->claims)]++, 0) << number << " was handed out twice";

    for (int index = 0; index < kPerRound; ++index) {
      const Contribution c(me, round, index);
      for (size_t i = 0; i < c.words; ++i) terms[i] = c.term(c.first + i);
      ASSERT_OK(ferry_accumulate({segment, c.target, kSums + c.first * 8}, terms.data(), c.words * 8, FERRY_INT64,
                                 nullptr, nullptr));
    }

    uint64_t seen;
    ASSERT_OK(ferry_put({segment, next, kLastRound}, &round, 8, nullptr));
    ASSERT_OK(ferry_get(&seen, {segment, next, kLastRound}, 8, nullptr));
    ASSERT_EQ(seen, round);
    const uint64_t fenced = board->rounds[next];
    ASSERT_OK(ferry_get(&seen, {segment, after_next, kLastRound}, 8, nullptr));
    ASSERT_GE(seen, fenced) << "a stale read";

    ASSERT_OK(ferry_fence());
    board->rounds[me] = round;
  }
}

// Whether the amount is the sum of some of the contributions, as they apply to this word.
bool is_sum_of_some(uint64_t amount, size_t word, std::span<const Contribution> some) {
  if (amount == 0 || some.empty()) return amount == 0;
  const Contribution& c = some.front();
  return is_sum_of_some(amount, word, some.subspan(1)) ||
         (word - c.first < c.words && is_sum_of_some(amount - c.term(word), word, some.subspan(1)));
}

void audit_sums(ferry_segment segment, int target, uint32_t dead) {
  std::vector<uint64_t> steps(kWords + 1);  // The change in the sum of identities from one word to the next.
  std::vector<Contribution> unfenced;
  for (int rank = 0; rank < ferry_size(); ++rank)
    for (uint64_t round = 1; round <= board->rounds[rank] + (dead >> rank & 1); ++round)
      for (int index = 0; index < kPerRound; ++index) {
        const Contribution c(rank, round, index);
        if (c.target != target) continue;
        if (round > board->rounds[rank])
          unfenced.push_back(c);
        else
          steps[c.first] += c.identity, steps[c.first + c.words] -= c.identity;
      }

  std::vector<uint64_t> sums(kWords);
  ASSERT_OK(ferry_get(sums.data(), {segment, target, kSums}, kWords * 8, nullptr));
  uint64_t identities = 0;
  for (size_t word = 0; word < kWords; ++word) {
    identities += steps[word];
    ASSERT_TRUE(is_sum_of_some(sums[word] - identities * (2 * word + 1), word, unfenced))
        << "a contribution was lost or doubled in word " << word << " on rank " << target;
  }
}

void audit_counter(ferry_segment segment, uint32_t dead) {
  const uint64_t counter = get({segment, 0, kCounter});
  uint64_t rounds = 0;
  for (const auto& each : board->rounds) rounds += each;
  EXPECT_GE(counter, rounds);
  EXPECT_LE(counter, rounds + std::popcount(dead));
}

}  // namespace

Load::Load(Job& job, ferry_alloc_options options) : job_(job), segment_(job.allocate(kSums + kWords * 8, options)) {
  start();
}

void Load::start() {
  board->stop = false;
  job_.start_all([segment = segment_] { run(segment); });
  job_.await_rounds(20);
}

void Load::stop() {
  board->stop = true;
  job_.finish_all();
}

void Load::audit() {
  job_.on_all([segment = segment_, dead = job_.dead_ranks()] {
    audit_counter(segment, dead);
    int turn = 0;  // The survivors share the work.
    for (int target = 0; target < ferry_size(); ++target) {
      do turn = (turn + 1) % ferry_size();
      while (dead >> turn & 1);
      if (turn == ferry_rank()) audit_sums(segment, target, dead);
    }
  });
}

}  // namespace ferry::test
