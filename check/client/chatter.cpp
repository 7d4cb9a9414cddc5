#include "chatter.h"

#include <atomic>
#include <thread>

namespace check {
namespace {

constexpr std::int64_t kPeriodNs = 1'000'000'000, kChatterNs = 200'000'000, kBurstNs = 20'000'000;
constexpr Version kLongestBurst = 1000;
constexpr std::size_t kSmallWords = 256;

std::int64_t offset_ns = 0;
std::atomic<bool> quiet;

std::int64_t into_period() { return (now_ns() + offset_ns) % kPeriodNs; }
void sleep_ns(std::int64_t ns) { std::this_thread::sleep_for(std::chrono::nanoseconds(ns)); }

// A get after this rank's accumulates must show its own word at exactly their version.
bool shows(const Range& range, std::span<const Word> words, Version version) {
  const Json mine = range.judge(words)["seen"][range.writer];
  return mine[2] == version && mine[3] == 0;
}

}  // namespace

void schedule_chatter(std::uint64_t seed) { offset_ns = static_cast<std::int64_t>(mix(seed) % kPeriodNs); }

void set_quiet(bool wanted) { quiet = wanted; }

void sit_out_quiet() {
  while (quiet) sleep_ns(kBurstNs);
}

void give_way_to_chatter(const Block& block) {
  if (block.weight > 0) sit_out_quiet();
  if (block.words() > kSmallWords) sleep_ns(kChatterNs - into_period());
}

void chatter(Worker& worker, const Block& block, std::vector<Version>& versions) {
  if (const std::int64_t into = into_period(); into >= kChatterNs) sleep_ns(kPeriodNs - into);
  const std::int64_t began = now_ns();
  const int target = static_cast<int>((began / (2 * kBurstNs) - ferry_rank()) % ferry_size());  // It picks this rank.
  const Range range{&block, target, ferry_rank()};
  Version& version = versions[target];
  const Version first = version + 1, last = std::min(version + kLongestBurst, kLastVersion);
  if (first > last) return sleep_ns(kBurstNs);

  Json arguments = range.describe();
  arguments.update({{"first", first}, {"version", last}});
  const Call call("write", arguments);
  std::vector<Word> words(block.words());
  const std::size_t bytes = words.size() * sizeof(Word);
  std::int64_t gets = 0, wrong = 0;
  ferry_status status = FERRY_OK;
  do {
    if (version >= first && worker.one_in(2)) {
      status = ferry_get(words.data(), range.address(), bytes, nullptr);
      ++gets;
      wrong += done(status) && !shows(range, words, version);
    } else {
      range.fill(words, version + 1);
      status = ferry_accumulate(range.address(), words.data(), bytes, FERRY_INT64, nullptr, nullptr);
      version += !refused(status);
    }
  } while (done(status) && version < last && now_ns() < began + kBurstNs);
  // The versions up to `version` were accepted, even if the last step was not.
  if (status == FERRY_ERR_UNREACHABLE && version >= first) status = FERRY_ERR_TIMEOUT;
  call.returned(status, {{"version", version}, {"gets", gets}, {"wrong", wrong}});

  if (worker.one_in(2)) recorded("flush", {{"target", target}}, [&] { return ferry_flush(target); });
  worker.read({&block, worker.any_rank(), ferry_rank()});
  if (!done(status)) sleep_ns(kBurstNs);
}

}  // namespace check
