#include "sim/model.h"

#include "sim/describe.h"

namespace ferry::sim {
namespace {

std::uint64_t nibble_of(const std::uint64_t* words, std::uint32_t nibble) {
  return words[nibble / 16] >> nibble % 16 * 4 & 15;
}

}  // namespace

Write* Model::issue(Write::Kind kind, Rank rank, Part part, std::uint32_t which) {
  History& history = parts_[part];
  const std::uint32_t words[] = {which % kLedgers * kLedgerWords, kFirstCounter + which % kCounters, kToken,
                                 kFirstRegister + raw(rank), kFirstNote + raw(rank)};
  if (exact_sums && kind == Write::accumulate && history.nibbles_used[words[kind]] % 16 == 12)
    history.nibbles_used[words[kind]] += 4;
  const std::uint32_t nibble = kind <= Write::fetch_add ? history.nibbles_used[words[kind]]++ : 0;
  if (nibble >= (kind == Write::accumulate ? kLedgerWords / 2 * 16 : 16)) return nullptr;
  Write& write = writes_.emplace_back(Write{writes_.size() + 1, kind, rank, part, words[kind], nibble, ++clock_});
  history.writes.push_back(&write);
  not_yet_visible_[{rank, part.shard}].push_back(&write);
  return &write;
}

// One rank's writes to a shard apply in order, so all its earlier ones are visible too.
void Model::make_visible(Write& write) {
  for (auto& queue = not_yet_visible_[{write.rank, write.part.shard}]; write.visible_at == kNotYet; queue.pop_front())
    queue.front()->visible_at = ++clock_;
}

void Model::require(bool promise, const Read& read, const Write& write, const char* otherwise) {
  if (!promise)
    world_.require(false, "as rank {} sees {}, write #{} of rank {} {}", raw(read.rank), describe(read.part.shard),
                   write.id, raw(write.rank), otherwise);
}

// The writes of a snapshot must be judged newest first. Returns `present`.
bool Model::judge(const Read& read, Write& write, bool present, RankSet& later_seen) {
  if (present) {
    require(write.banned_at > read.began_at, read, write, "appeared after its rank was reported as failed");
    make_visible(write);
    later_seen |= set_of(write.rank);
  } else if (!write.excused) {
    require(write.visible_at > read.began_at, read, write, "is missing, though it had been confirmed or seen");
    require(write.rank != read.rank || write.issued_at >= read.began_at, read, write, "is missing from its own view");
    require(!(later_seen & set_of(write.rank)), read, write, "was overtaken by a later one");
    if (read.reported & set_of(write.rank)) write.banned_at = std::min(write.banned_at, ++clock_);
  }
  return present;
}

void Model::end_read(const Read& read, const Words& words) {
  ++reads_checked;
  Words explained{};
  const RankSet readable_notes = read.reported | set_of(read.rank);
  RankSet later_seen = 0;
  const std::vector<Write*>& writes = parts_[read.part].writes;
  for (auto at = writes.rbegin(); at != writes.rend(); ++at) {
    Write& write = **at;
    if (write.kind == Write::put || (write.kind == Write::note && (readable_notes & set_of(write.rank)))) {
      judge(read, write, words[write.word] >= write.id, later_seen);
      if (words[write.word] == write.id) explained[write.word] = write.id;
    } else if (write.kind <= Write::fetch_add) {
      const std::uint32_t twin = write.word + (write.kind == Write::accumulate ? kLedgerWords / 2 : 0);
      const std::uint64_t times = nibble_of(&words[write.word], write.nibble);
      const std::uint64_t twin_times = nibble_of(&words[twin], write.nibble);
      require(times <= 1 && twin_times <= 1, read, write, "was applied twice");
      require(times == twin_times || write.interrupted, read, write, "is torn");
      judge(read, write, times > 0, later_seen);
      explained[write.word + write.nibble / 16] |= times << write.nibble % 16 * 4;
      explained[twin + write.nibble / 16] |= twin_times << write.nibble % 16 * 4;
    }
  }
  judge_token(read, explained[kToken] = words[kToken]);
  for (std::uint32_t word = 0; word < words.size(); ++word)
    if (word < kFirstNote || (readable_notes & set_of(Rank{word - kFirstNote})))
      world_.require(words[word] == explained[word], "rank {} read {:#x} in word {}, which nobody wrote",
                     raw(read.rank), words[word], word);
}

void Model::judge_token(const Read& read, std::uint64_t value) {
  const History& history = parts_[read.part];
  Write* holder = nullptr;
  for (Write* write : history.writes)
    if (write->kind == Write::swap && write->id == value) holder = write;
  world_.require(holder != nullptr || value == 0, "rank {} found a token {} that nobody wrote", raw(read.rank), value);
  world_.require((holder ? holder->replaced_at : history.zero_replaced_at) > read.began_at,
                 "rank {} found the token {} after it had been replaced", raw(read.rank), value);
  if (holder == nullptr) return;
  const bool compared_unequal = holder->expected && holder->old && holder->expected != holder->old;
  require(!compared_unequal, read, *holder, "shows, though it said that it had no effect");
  make_visible(*holder);
}

void Model::confirm(Write& write, std::uint64_t old, RankSet reported) {
  ++writes_confirmed;
  write.old = old;
  const Read read{write.rank, write.part, write.issued_at, reported};
  if (write.kind == Write::fetch_add) confirm_fetch_add(write, read);
  if (write.kind == Write::swap) confirm_swap(write, read);
  make_visible(write);
}

// The old values of a counter must form one chain.
void Model::confirm_fetch_add(Write& write, const Read& read) {
  const std::uint64_t old = *write.old;
  RankSet later_seen = 0;
  const std::vector<Write*>& writes = parts_[write.part].writes;
  for (auto at = writes.rbegin(); at != writes.rend(); ++at) {
    Write& other = **at;
    if (other.word != write.word) continue;
    const std::uint64_t times = nibble_of(&old, other.nibble);
    require(times <= (&other == &write ? 0 : 1), read, other, "was applied twice");
    if (&other == &write) continue;
    const bool earlier = judge(read, other, times > 0, later_seen);
    if (!other.old) continue;
    const bool chained = earlier ? (*other.old & ~old) == 0 : (old & ~*other.old) == 0;
    require(chained && earlier != (nibble_of(&*other.old, write.nibble) > 0), read, other,
            "returned a value that fits no order of the fetch-adds");
  }
}

// Each value of the token is replaced at most once.
void Model::confirm_swap(Write& write, const Read& read) {
  const std::uint64_t old = *write.old;
  require(old != write.id, read, write, "was applied twice");
  judge_token(read, old);
  if (!world_.violation().empty()) return;
  if (write.expected && write.expected != old) {
    write.excused = true;
    return require(write.replaced_at == kNotYet, read, write, "failed, but had been seen to succeed");
  }
  Tick& replaced_at = old == 0 ? parts_[write.part].zero_replaced_at : writes_[old - 1].replaced_at;
  require(replaced_at == kNotYet, read, write, "returned a token that another swap had taken");
  replaced_at = ++clock_;
}

void Model::audit(Part part, const Words& words, RankSet survivors) {
  for (std::uint32_t rank = 0; rank < 8 * sizeof survivors; ++rank)
    if (survivors & set_of(Rank{rank})) end_read(begin_read(Rank{rank}, part, ~survivors), words);
}

std::uint64_t Model::last_swap(Part part) {
  std::uint64_t last = 0;
  for (const Write* write : parts_[part].writes)
    if (write->kind == Write::swap && !write->excused) last = write->id;
  return last;
}

}  // namespace ferry::sim
