#include "halcyon/arrays.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/patient.h"

namespace halcyon {

namespace patient = apps::patient;

namespace {

void name_segments(const Arrays::Layout& layout) {
  patient::require(ferry_segment_name(layout.input, "input"));
  patient::require(ferry_segment_name(layout.output, "output"));
  patient::require(ferry_segment_name(layout.words, "words"));
}

}  // namespace

std::uint64_t blocks_per_rank(const Options& options) {
  return std::llround(options.mib_per_rank * 0x1p20 / kBlockBytes);
}

Arrays::Arrays(Layout layout, Timeline& timeline)
    : timeline_(timeline), layout_(std::move(layout)), scratch_(patient::buffer(kBlockLength)) {
  if (layout_.input.id != 0) name_segments(layout_);
}

// A rank that fails before the allocations have ended holds no blocks. If their number is given, the others need more.
Arrays::Arrays(const Options& options, std::optional<std::uint64_t> blocks, Timeline& timeline)
    : Arrays(Layout{}, timeline) {
  for (;;) {
    layout_.blocks_per_rank =
        blocks ? (*blocks + layout_.holders.count() - 1) / layout_.holders.count() : blocks_per_rank(options);
    layout_.input = patient::alloc(layout_.blocks_per_rank * kBlockBytes,
                                   {.unmirrored = options.no_mirror, .quantum = options.pack_input ? 1.0 : 0});
    layout_.output = patient::alloc(layout_.blocks_per_rank * kBlockBytes,
                                    {.unmirrored = options.no_mirror,
                                     .sums = FERRY_SUMS_EXACT,
                                     .quantum = options.full_precision ? kFineQuantum : kQuantum});
    layout_.words = patient::alloc(sizeof(std::int64_t), {.unmirrored = options.no_mirror});
    name_segments(layout_);
    layout_.holders = Survivors();
    layout_.blocks = blocks.value_or(layout_.blocks_per_rank * layout_.holders.count());
    if (layout_.blocks <= layout_.blocks_per_rank * layout_.holders.count()) return;
    for (const ferry_segment segment : {layout_.input, layout_.output, layout_.words})
      patient::collective([&] { return ferry_free(segment); });
  }
}

ferry_address Arrays::address(ferry_segment segment, Block block) const {
  const auto number = static_cast<std::uint64_t>(block);
  return {segment, layout_.holders.rank_at(number / layout_.blocks_per_rank),
          number % layout_.blocks_per_rank * kBlockBytes};
}

std::uint64_t Arrays::blocks_of(int rank) const {
  if (!layout_.holders.contains(rank)) return 0;
  const auto first = static_cast<std::uint64_t>(block_of(rank, 0));
  return std::min(layout_.blocks_per_rank, layout_.blocks - std::min(first, layout_.blocks));
}

Block Arrays::block_of(int rank, std::uint64_t index) const {
  return Block{layout_.holders.index_of(rank) * layout_.blocks_per_rank + index};
}

// They are dealt by their numbers in the whole array, so that the shares of many ranks' blocks are even too.
void Arrays::for_my_share(int rank, std::uint64_t first, const Survivors& among,
                          const std::function<void(std::uint64_t)>& visit) const {
  const std::uint64_t ranks = among.count(), number = static_cast<std::uint64_t>(block_of(rank, first));
  const std::uint64_t skipped = (among.index_of(ferry_rank()) + ranks - number % ranks) % ranks;
  for (std::uint64_t index = first + skipped; index < blocks_of(rank); index += ranks) visit(index);
}

// The barrier would begin with the fence, but here this rank's own part can be timed apart.
bool Arrays::finish_and_meet() {
  patient::fence();
  timeline_.finish();
  return patient::barrier();
}

void Arrays::fill_input(const std::function<void(Block, std::span<double>)>& fill) {
  timeline_.begin(Phase::fill);
  const auto fill_at = [&](int rank, std::uint64_t index) {
    fill(block_of(rank, index), scratch_);
    patient::put(input(block_of(rank, index)), scratch_);
  };
  do {
    for (std::uint64_t index = 0; index < blocks_of(ferry_rank()); ++index) fill_at(ferry_rank(), index);
    const Survivors survivors;
    for (int rank : survivors.failed()) for_my_share(rank, 0, survivors, std::bind_front(fill_at, rank));
  } while (!finish_and_meet());
}

void Arrays::save_input(const std::string& path) const {
  timeline_.begin(Phase::save);
  patient::save([&] { return ferry_save(layout_.input, path.c_str()); });
  timeline_.finish();
}

void Arrays::seal_input() {
  patient::collective([&] { return ferry_seal_firmly(layout_.input); });
}

ferry_tasks Arrays::begin_pool(std::int64_t claims) {
  ferry_tasks pool;
  patient::collective([&] { return ferry_tasks_begin(claims, &layout_.output, 1, &pool); });
  patient::require(ferry_tasks_unwatch(pool));  // Every call goes through common/patient.h, which sees its status.
  return pool;
}

// A part is cleared by its own rank. Those of failed ranks are dealt out among the survivors.
void Arrays::clear_output() {
  timeline_.begin(Phase::clear);
  const auto clear_part_of = [&](int rank) {
    patient::clear({layout_.output, rank, 0}, layout_.blocks_per_rank * kBlockBytes);
  };
  do {
    if (layout_.holders.contains(ferry_rank())) clear_part_of(ferry_rank());
    const Survivors survivors;
    for (int rank : survivors.failed())
      if (layout_.holders.contains(rank) && survivors.rank_at(rank % survivors.count()) == ferry_rank())
        clear_part_of(rank);
  } while (!finish_and_meet());
}

}  // namespace halcyon
