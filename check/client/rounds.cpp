#include "rounds.h"

#include <cmath>
#include <cstring>
#include <numeric>

#include "still.h"
#include "vectors.h"

namespace check {
namespace {

constexpr int kTilesRewritten = 3;  // In each round.
constexpr Word kWantsStill = 1 << 20;
constexpr std::size_t kScratchWords = 300;
constexpr std::size_t kScratchBytes = kScratchWords * sizeof(double);

}  // namespace

Rounds::Rounds(Memory& memory, const Options& options)
    : memory_(memory),
      options_(options),
      worker_(mix(options.seed) - ferry_rank()),
      phases_(worker_, std::bind_front(&Rounds::collective, this)),
      pools_(options.seed, options.unmirrored_input ? memory.unmirrored : memory.mirrored, options.watched_pools,
             options.records / "only-sums", std::bind_front(&Rounds::collective, this)),
      saves_(options.saves, mix(options.seed) % 3 != 0, std::bind_front(&Rounds::collective, this)),
      firm_seals_(memory.firm, options.seed, std::bind_front(&Rounds::collective, this)) {}

ferry_status Rounds::collective(const char* name, const std::function<ferry_status(Json&)>& function) {
  const std::vector<int> failed_before = failed_;
  ferry_status status;
  do {
    const Call call("collective", {{"name", name}, {"index", index_}});
    Json results = Json::object();
    status = function(results);
    failed_.clear();
    for (int rank = 0; rank < ferry_size(); ++rank)
      if (ferry_rank_failed(rank)) failed_.push_back(rank);
    if (ferry_size() > 0) results["failed"] = failed_;
    call.returned(status, results);
  } while (timed_out(status));
  ++index_;
  // What the newly reported ranks have left must stay as it is from this moment on, so look at once.
  if (ferry_size() > 0 && failed_ != failed_before)
    read_all([&](int writer) { return ferry_rank_failed(writer) && !std::ranges::count(failed_before, writer); });
  return status;
}

void Rounds::read_all(const std::function<bool(int)>& wanted) {
  // The survivors share out the bulk.
  const int survivors = ferry_size() - static_cast<int>(failed_.size());
  const auto place = ferry_rank() - std::ranges::count_if(failed_, [](int rank) { return rank < ferry_rank(); });
  for (const Block& block : memory_.blocks) {
    std::unique_lock lock(memory_.owning, std::defer_lock);
    if (block.segment == &memory_.owned) lock.lock();
    for (int target = 0; target < ferry_size(); ++target) {
      std::size_t bytes = 0;
      if (block.segment->handle.id != 0) ferry_segment_size(block.segment->handle, target, &bytes);
      if (bytes == 0 || (block.is_bulk() && target % survivors != place)) continue;
      for (const int writer : block.writers(target)) {
        if (!wanted(writer)) continue;
        while (timed_out(worker_.read({&block, target, writer}))) continue;
        if (block.is_sum()) break;  // One get covers all writers.
      }
    }
  }
}

void Rounds::allocate() {
  std::size_t exposed = 0;
  for (Segment* segment : {&memory_.mirrored, &memory_.unmirrored, &memory_.exact, &memory_.sealed, &memory_.mixed,
                           &memory_.owned, &memory_.mail, &memory_.relaxed_mail}) {
    if (segment->bytes == 0 || (segment == &memory_.unmirrored && !options_.unmirrored)) continue;
    collective("alloc", [&](Json&) { return ferry_alloc(segment->bytes, &segment->options, &segment->handle); });
    exposed += segment->bytes;
  }
  ferry_segment ballast{};
  if (exposed < options_.expose_bytes)
    collective("alloc", [&](Json&) { return ferry_alloc(options_.expose_bytes - exposed, nullptr, &ballast); });
}

bool Rounds::run_one(bool want_to_stop) {
  // Element r is rank r's contribution, and the last counts those who want to stop, or to keep still.
  const std::filesystem::path still = options_.records / "still";
  std::vector<Word> values;
  collective("allreduce", [&](Json& results) {
    values.assign(ferry_size() + 1, 0);
    values[ferry_rank()] = index_ + 1;
    values.back() = want_to_stop + kWantsStill * exists(still);
    const ferry_status status = ferry_allreduce(values.data(), values.size(), FERRY_INT64, FERRY_SUM);
    results["values"] = values;
    return status;
  });
  if (values.back() % kWantsStill > 0) return false;
  if (values.back() > 0) keep_still(still, options_.records / ("rank-" + std::to_string(ferry_rank()) + ".still"));
  ++round_;
  reseal();
  firm_seals_.run_one();
  phases_.run_one(options_.pace_us);
  if (options_.watched_pools)
    pools_.run_one(8 * options_.pace_us);  // So that they take most of the time, and faults strike in them.
  else if (round_ % 2 == 1)
    pools_.run_one(options_.pace_us);
  if (!options_.saves.empty() && round_ % 4 == 0) saves_.save();
  if (!options_.saves.empty() && round_ % 4 == 2) saves_.restore();
  use_scratch_segment();
  if (round_ % 2 == 0) use_group_segment();
  if (index_ % 7 == 0) disagree();
  pass_vector();
  worker_.nap(5 * options_.pace_us);
  return true;
}

// Calls that must be refused, and must leave the job as it was.
void Rounds::disagree() {
  std::vector<Word> values(ferry_rank() + 1);
  collective("mismatch", [&](Json&) { return ferry_allreduce(values.data(), values.size(), FERRY_INT64, FERRY_SUM); });
  const ferry_address end{memory_.sealed.handle, ferry_rank(), memory_.sealed.bytes};
  recorded("get", {{"expect", "BOUNDS"}}, [&] { return ferry_get(values.data(), end, 1, nullptr); });
}

const Block& Rounds::tile(std::uint64_t round, int i) const {
  return memory_.named("tile-" + std::to_string((mix(round) + i) % kTiles));
}

// Of the tiles that are rewritten as soon as the segment has been unsealed.
void Rounds::issue_late_gets(std::uint64_t rewritten_in) {
  for (std::size_t left = worker_.below(3); left > 0; --left) {
    const int target = worker_.any_rank();
    for (int i = 0; i < kTilesRewritten; ++i)
      for (const int writer : {target, opposite(target)}) late_gets_.issue({&tile(rewritten_in, i), target, writer});
    if (worker_.one_in(3)) late_gets_.abandon_latest();
  }
}

void Rounds::rewrite_sealed(const Block& block, const Block& other) {
  const ferry_segment segment = block.segment->handle;
  const std::lock_guard lock(memory_.resealing);
  if (sealed_) {
    if (worker_.one_in(3)) late_gets_.collect(false);
    issue_late_gets(round_);
    collective("unseal", [&](Json&) { return ferry_unseal(segment); });
  }
  for (int target = 0; target < ferry_size(); ++target) {
    if (!std::ranges::count(block.writers(target), ferry_rank())) continue;
    for (int i = 0; i < kTilesRewritten; ++i) worker_.write(tile(round_, i), target);
    worker_.write(block, target);
    worker_.write(other, target);
  }
  collective("seal", [&](Json&) { return ferry_seal(segment); });
  sealed_ = true;
}

void Rounds::reseal() {
  const Block& block = memory_.blocks.back();
  // Besides that block, one more of the segment's several MiB is rewritten. Three rounds running choose the same.
  const auto first = std::ranges::find(memory_.blocks, &memory_.sealed, &Block::segment);
  const Block& other = first[mix(round_ / 3) % (memory_.blocks.end() - first - 1)];
  rewrite_sealed(block, other);
  late_gets_.collect(true);
  if (worker_.one_in(4)) worker_.write(block, ferry_rank(), true);
  const int hot = static_cast<int>(round_ / 6 % ferry_size());
  for (int i = 0; i < 4; ++i) worker_.read({&other, hot, hot});
  for (int i = 0; i < 3; ++i) {
    const int target = worker_.any_rank();
    worker_.read({&first[worker_.below(memory_.blocks.end() - first)], target, opposite(target)});
    const Range range{&block, target, worker_.one_in(2) ? target : opposite(target)};
    worker_.read(range);
    worker_.nap(options_.pace_us);
    worker_.read(range);  // From the node's cache, if there is one.
  }
  issue_late_gets(round_ + 1);
}

void Rounds::use_scratch_segment() {
  ferry_segment segment{};
  std::vector<std::size_t> sizes(ferry_size());
  collective("alloc", [&](Json& results) {
    const std::size_t bytes = 2 * kScratchBytes + 8 * worker_.below(20'000);
    const ferry_status status = ferry_alloc(bytes, nullptr, &segment);
    for (int rank = 0; segment.id != 0 && rank < ferry_size(); ++rank) ferry_segment_size(segment, rank, &sizes[rank]);
    results = {{"id", segment.id}, {"asked", bytes}, {"sizes", sizes}};
    return status;
  });
  if (segment.id == 0) return;
  const int me = ferry_rank();
  check_arithmetic({segment, me, 0});
  if (sizes[opposite(me)] > 0) check_arithmetic({segment, opposite(me), kScratchBytes});
  collective("free", [&](Json&) { return ferry_free(segment); });
  Word word;
  recorded("get", {{"expect", "ARGUMENT"}}, [&] { return ferry_get(&word, {segment, me, 0}, sizeof word, nullptr); });
}

// There are two, which differ from round to round and may name failed ranks.
std::vector<int> Rounds::own_group() const {
  const auto side = [&](int rank) { return mix(mix(round_) + rank) % 2; };
  std::vector<int> members;
  for (int rank = 0; rank < ferry_size(); ++rank)
    if (side(rank) == side(ferry_rank())) members.push_back(rank);
  return members;
}

// Each kind in turn, by the whole job and by groups.
void Rounds::pass_vector() {
  const std::array kinds{std::pair{"broadcast", &broadcast}, std::pair{"allgather", &allgather},
                         std::pair{"long_sum", &long_sum}};
  const auto& kind = kinds[round_ % kinds.size()];
  const std::uint64_t key = mix(mix(options_.seed) + round_);
  std::vector<int> members = own_group();
  if (round_ % 2 == 0 || std::ssize(members) == ferry_size()) {
    members.resize(ferry_size());
    std::iota(members.begin(), members.end(), 0);
    collective(kind.first, std::bind_front(kind.second, Meeting{members, false, key}));
    return;
  }
  std::rotate(members.begin(), std::ranges::find(members, ferry_rank()), members.end());
  for (ferry_status status = FERRY_ERR_TIMEOUT; timed_out(status);) {
    const Call call("group", {{"name", kind.first}, {"index", index_}, {"members", own_group()}, {"listed", members}});
    Json results = Json::object();
    status = kind.second({members, true, key}, results);
    call.returned(status, results);
  }
}

// Both groups allocate at the same time.
void Rounds::use_group_segment() {
  const std::vector<int> members = own_group();
  const auto describe = [&](const char* name) { return Json{{"name", name}, {"index", index_}, {"members", members}}; };

  ferry_segment segment{};
  std::vector<std::size_t> sizes(ferry_size());
  for (ferry_status status = FERRY_ERR_TIMEOUT; timed_out(status);) {
    const Call call("group", describe("alloc"));
    status = ferry_alloc_group(members.data(), static_cast<int>(members.size()), kScratchBytes, nullptr, &segment);
    for (int rank = 0; segment.id != 0 && rank < ferry_size(); ++rank) ferry_segment_size(segment, rank, &sizes[rank]);
    call.returned(status, {{"id", segment.id}, {"asked", kScratchBytes}, {"sizes", sizes}});
  }
  if (segment.id == 0) return;
  const int next = members[(std::ranges::find(members, ferry_rank()) - members.begin() + 1) % members.size()];
  if (sizes[next] > 0) check_arithmetic({segment, next, 0});
  insist("group", describe("free"), [&] { return ferry_free(segment); });
}

// Fresh memory plus scaled values that really round must give the bits that the same sums give here.
void Rounds::check_arithmetic(ferry_address at) {
  const Json where = {{"segment", "scratch"}, {"target", at.rank}};
  const auto any_double = [&] { return std::ldexp(worker_.below(1ull << 53), -20 - worker_.below(30)) - 1e3; };
  std::vector<double> expected(kScratchWords), values(kScratchWords);
  for (int term = 0; term < 3; ++term) {
    const double scale = any_double();
    std::ranges::generate(values, any_double);
    const auto add = [&] { return ferry_accumulate(at, values.data(), kScratchBytes, FERRY_DOUBLE, &scale, nullptr); };
    if (refused(recorded("accumulate", where, add))) continue;
    for (std::size_t i = 0; i < kScratchWords; ++i) expected[i] += scale * values[i];
  }
  const Call call("arithmetic", where);
  const ferry_status status = ferry_get(values.data(), at, kScratchBytes, nullptr);
  call.returned(status, {{"same_bits", std::memcmp(values.data(), expected.data(), kScratchBytes) == 0}});
}

void Rounds::finish() {
  late_gets_.collect(false);
  collective("barrier", [](Json&) { return ferry_barrier(); });
  read_all([](int) { return true; });
  for (int target = 0; target < ferry_size(); ++target) {
    read_counter(memory_.mirrored, target);
    if (options_.unmirrored) read_counter(memory_.unmirrored, target);
  }
  prove_mutexes_free(worker_, memory_.mirrored);
  collective("finalize", [](Json&) { return ferry_finalize(); });
}

}  // namespace check
