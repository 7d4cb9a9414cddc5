// What the promises allow a rank to see. It knows nothing of the protocol: only what was issued and what came back.
//
// Every write has an identity that shows in the bytes, so any read says exactly which writes it contains, and how
// often. One rank's part of a segment is these 64 words:
//
//   2 ledgers   Accumulate k adds 1 to nibble k of both halves. The halves show a write that was torn.
//   4 counters  Fetch-add k adds 1 to nibble k, so the old value names all that came before it.
//   1 token     Swaps and compare-and-swaps exchange their identities.
//   registers   One for each rank's puts, which store ever larger identities.
//   notes       One for each rank's write accesses. Others may look at it only once that rank has failed.
#pragma once

#include <array>
#include <deque>
#include <map>

#include "base/job/ids.h"
#include "sim/config.h"
#include "sim/world.h"

namespace ferry::sim {

inline constexpr std::uint32_t kLedgers = 2, kLedgerWords = 16, kCounters = 4;
inline constexpr std::uint32_t kFirstCounter = kLedgers * kLedgerWords, kToken = kFirstCounter + kCounters;
inline constexpr std::uint32_t kFirstRegister = kToken + 1, kFirstNote = kFirstRegister + kMostRanks;
using Words = std::array<std::uint64_t, 64>;

using RankSet = std::uint64_t;
constexpr RankSet set_of(Rank rank) { return RankSet{1} << raw(rank); }

using Tick = std::uint64_t;  // Orders all that the model is told.
inline constexpr Tick kNotYet = UINT64_MAX;

struct Part {
  ShardId shard;
  SegmentId segment;
  auto operator<=>(const Part&) const = default;
};

struct Write {
  enum Kind { accumulate, fetch_add, swap, put, note };

  std::uint64_t id;
  Kind kind;
  Rank rank;
  Part part;
  std::uint32_t word, nibble;  // Nibbles count on from `word`.
  Tick issued_at;
  Tick visible_at = kNotYet;   // Every read that begins later must contain it.
  Tick banned_at = kNotYet;    // No read that begins later may.
  Tick replaced_at = kNotYet;  // For a swap: when another one returned its identity.
  bool interrupted = false;    // Its rank is, or died, in the middle of applying it without a log.
  bool excused = false;        // It ended with an error, or its comparison failed, so no read need contain it.
  std::optional<std::uint64_t> expected, old;  // Of a compare-and-swap, and of any atomic that has returned.
};

struct Read {
  Rank rank;
  Part part;
  Tick began_at;
  RankSet reported;  // The ranks that a collective had told the reader are failed.
};

class Model {
 public:
  Model(World& world, bool exact_sums) : exact_sums(exact_sums), world_(world) {}

  // If so, ledgers are doubles with the smallest quantum. Those have the bits of their number of quanta, so a ledger
  // looks the same, provided that it leaves the top nibbles of each word alone.
  const bool exact_sums;

  // Null if the part has no identities of that kind left.
  Write* issue(Write::Kind kind, Rank rank, Part part, std::uint32_t which);
  void confirm(Write& write, std::uint64_t old, RankSet reported);
  Read begin_read(Rank rank, Part part, RankSet reported) { return {rank, part, ++clock_, reported}; }
  void end_read(const Read& read, const Words& words);
  // What is left at the end must hold every write of every rank in `survivors`.
  void audit(Part part, const Words& words, RankSet survivors);
  std::uint64_t last_swap(Part part);  // A likely value of the token.

  std::uint64_t writes_confirmed = 0, reads_checked = 0;

 private:
  struct History {
    std::vector<Write*> writes;
    std::map<std::uint32_t, std::uint32_t> nibbles_used;  // By word.
    Tick zero_replaced_at = kNotYet;                      // Of the token.
  };

  bool judge(const Read& read, Write& write, bool present, RankSet& later_seen);
  void judge_token(const Read& read, std::uint64_t value);
  void confirm_fetch_add(Write& write, const Read& read);
  void confirm_swap(Write& write, const Read& read);
  void make_visible(Write& write);
  void require(bool promise, const Read& read, const Write& write, const char* otherwise);

  World& world_;
  Tick clock_ = 0;
  std::deque<Write> writes_;  // An identity is one more than the position.
  std::map<Part, History> parts_;
  std::map<std::pair<Rank, ShardId>, std::deque<Write*>> not_yet_visible_;
};

}  // namespace ferry::sim
