#include "bench/calls/works.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <random>
#include <stdexcept>

#include "common/random.h"

namespace calls {
namespace {

using enum Effect;
using enum Layout;

constexpr unsigned kTargets = kNearUnmirrored | kNear | kFar;

template <std::size_t kCount>
std::size_t always(std::size_t /*drawn*/) {
  return kCount;
}
template <std::size_t kParts>
std::size_t one_in(std::size_t drawn) {
  return drawn / kParts;
}

// A write is timed with the flush that completes it.
const Work kWorks[] = {
    {"get", kTargets, kBothSizes, get},
    {"put", kTargets, kBothSizes, put},
    {"accumulate", kTargets, kBothSizes, Effect::add},
    {"fill", kTargets, kBothSizes, fill},
    {"get short rows", kTargets, kBothSizes, get, short_rows},
    {"put short rows", kTargets, kBothSizes, put, short_rows},
    {"accumulate short rows", kTargets, kBothSizes, Effect::add, short_rows},
    {"get a patch", kTargets, kLarge, get, patch},
    {"put a patch", kTargets, kLarge, put, patch},
    {"accumulate a patch", kTargets, kLarge, Effect::add, patch},
    {"get scattered", kTargets, kBothSizes, get, scattered},
    {"put scattered", kTargets, kBothSizes, put, scattered},
    {"accumulate scattered", kTargets, kBothSizes, Effect::add, scattered},
    {"maximum", kTargets, kLarge, Effect::raise},
    {"maximum short rows", kTargets, kLarge, Effect::raise, short_rows},
    {"maximum a patch", kTargets, kLarge, Effect::raise, patch},
    {"maximum scattered", kTargets, kLarge, Effect::raise, scattered},
    {"hash table", kAll, kLarge, hash_table, scattered, "MPI", one_in<16>, "keys a rank"},
    {"get a word", kTargets, kSmall, get, contiguous, "MPI", always<1>},
    {"put a word", kTargets, kSmall, put, contiguous, "MPI", always<1>},
    {"atomic", kTargets, kSmall, count, contiguous, "MPI", always<1>, ""},
    {"locked increment", kTargets, kSmall, count, contiguous, "MPI", always<1>, ""},
    {"contended increment", kAll, kSmall, count_all, contiguous, "MPI", always<1>, ""},
    {"histogram", kAll, kLarge, histogram, scattered, "MPI", one_in<16>, "sums a rank"},
    {"halo step", kAll, kSmall, halo, contiguous, "MPI", always<kHaloSide>},
    {"ping-pong", kAll, kSmall, ping_pong, contiguous, "MPI", always<1>},
    {"160 threads put", kFar, kLarge, put, contiguous, "16-threads", one_in<16>},
    {"many open accesses", kNearUnmirrored, kLarge, put, contiguous, "one-at-a-time"},
    {"pool", kAll, kSmall, count, contiguous, "MPI", Work{}.count, "tasks"},
    {"long pool", kAll, kLarge, count, contiguous, "MPI", one_in<64>, "tasks"},
    {"barrier", kAll, kSmall, none, contiguous, "MPI", always<1>, ""},
    {"two barriers", kAll, kSmall, none, contiguous, "MPI", always<1>, ""},
    {"allreduce", kAll, kBothSizes, sum},
    {"allreduce a word", kAll, kSmall, none, contiguous, "MPI", always<1>, ""},
    {"broadcast", kAll, kBothSizes, copy},
    {"allgather", kAll, kBothSizes, copy},
    {"barrier in halves", kAll, kSmall, none, contiguous, "MPI", always<1>, ""},
    {"allreduce in halves", kAll, kBothSizes, copy},
    {"broadcast in halves", kAll, kBothSizes, copy},
    {"allgather in halves", kAll, kBothSizes, copy},
    {"ring of messages", kAll, kBothSizes, copy},
    {"allocate", kAll, kBothSizes, none},
    {"allocate in halves", kAll, kBothSizes, none},
    {"make a group", kAll, kSmall, none, contiguous, "MPI", always<1>, ""},
    {"start", kAll, kSmall, none, contiguous, "MPI", always<1>, ""},
    {"ask", kAlone, kSmall, none, contiguous, "MPI", always<1>, ""},
    {"local buffer", kAlone, kBothSizes, copy, contiguous, "plain"},
    {"local copy", kAlone, kBothSizes, copy, contiguous, "plain"},
    {"save", kAll, kBothSizes, copy, contiguous, "plain"},
    {"restore", kAll, kBothSizes, copy, contiguous, "plain"},
    {"read a save", kAlone, kBothSizes, copy, contiguous, "plain"},
};

// Whole numbers from 1 to 2^20, so that their sums are exact and none is zero.
std::vector<double> numbers(std::size_t count, std::uint64_t key) {
  std::vector<double> values(count);
  for (std::size_t i = 0; i < count; ++i) values[i] = static_cast<double>(1 + apps::below(1 << 20, apps::hash(key, i)));
  return values;
}

}  // namespace

double* Scene::summands() const { return std::copy_n(source, count, local) - count; }

void Scene::pass_through(void* buffer) const { std::memcpy(local, std::memcpy(buffer, source, bytes()), bytes()); }

const Work& work_named(std::string_view name) {
  const Work* found = std::ranges::find(kWorks, name, &Work::name);
  if (found == std::end(kWorks)) throw std::logic_error("works.cpp has no work called " + std::string(name));
  return *found;
}

Input::Input(const Work& work, std::size_t count, std::uint64_t seed, Scene& scene) : work_(work), scene_(scene) {
  const auto side = static_cast<std::size_t>(std::sqrt(count));
  scene.row = work.layout == contiguous ? count : work.layout == patch ? side : 1;
  scene.rows = count / scene.row;
  scene.stride = work.layout == scattered ? 0 : scene.row * (work.layout == patch ? 2 : kSpread);
  scene.count = count = scene.row * scene.rows;
  scene.reads = work.effect == get ? 1 : 0;

  source_ = numbers(count, apps::hash(seed, 0));
  local_.resize(count);
  memory_ = numbers(kSpread * count, apps::hash(seed, 1));
  if (work.effect == Effect::count || work.effect == count_all || work.effect == halo) std::ranges::fill(memory_, 0);
  if (work.effect == ping_pong) memory_[count] = 0;

  offsets_.resize(work.layout == scattered ? memory_.size() : count);
  std::iota(offsets_.begin(), offsets_.end(), 0);
  if (work.layout == scattered)
    std::ranges::shuffle(offsets_, std::mt19937_64(seed));
  else
    for (std::size_t& offset : offsets_) offset = offset / scene.row * scene.stride + offset % scene.row;
  offsets_.resize(count);

  scene.source = source_.data();
  scene.local = local_.data();
  scene.offsets = offsets_.data();
}

std::vector<double> Input::right_memory(std::int64_t steps) const {
  std::vector<double> memory = memory_;
  const auto times = static_cast<double>(steps);
  const Effect effect = work_.effect;
  if (effect == ping_pong && (scene_.rank == 0 || scene_.rank == scene_.target))
    *std::ranges::copy(source_, memory.begin()).out = std::bit_cast<double>(steps);
  if (scene_.rank != scene_.target && effect != histogram && effect != hash_table && effect != halo) return memory;
  for (std::size_t i = 0; i < scene_.count; ++i) {
    if (effect == put) memory[offsets_[i]] = source_[i];
    if (effect == Effect::add) memory[offsets_[i]] += times * source_[i];
    if (effect == Effect::raise) memory[offsets_[i]] = std::max(memory[offsets_[i]], source_[i]);
    if (effect == hash_table) memory[scene_.bin(i)] = std::max(memory[scene_.bin(i)], source_[i]);
    if (effect == fill) memory[offsets_[i]] = source_[0];
    if (effect == histogram) memory[scene_.bin(i)] += times;  // Each i comes to us from exactly one rank.
    if (effect == halo) memory[i] = memory[scene_.count + i] = source_[i];
  }
  const auto counted = steps * static_cast<std::int64_t>(scene_.count);
  if (effect == count) memory[0] = std::bit_cast<double>(counted);
  if (effect == count_all) memory[0] = std::bit_cast<double>(counted * scene_.ranks);
  if (effect == halo) memory[2 * scene_.count] = memory[2 * scene_.count + 1] = std::bit_cast<double>(steps);
  return memory;
}

std::vector<double> Input::right_local() const {
  std::vector<double> local(scene_.count);
  for (std::size_t i = 0; i < scene_.count; ++i) {
    if (work_.effect == get) local[i] = memory_[offsets_[i]];
    if (work_.effect == copy) local[i] = source_[i];
    if (work_.effect == sum) local[i] = source_[i] * scene_.ranks;
  }
  return local;
}

bool Input::is_right(const std::vector<double>& memory, std::int64_t steps, bool calls) const {
  return scene_.wrong == 0 && memory == right_memory(steps) && (!calls || local_ == right_local());
}

}  // namespace calls
