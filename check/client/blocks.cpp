#include "blocks.h"

#include <array>
#include <bit>
#include <cmath>
#include <numeric>

namespace check {
namespace {

constexpr double kQuantum = 0x1p-30;
constexpr std::size_t kBulkWords = 20'002;
constexpr std::size_t kRowWords = 3000;  // Two such rows are large enough to be lent to the kernel.

std::uint64_t cell_key(const Block& block, int target, int writer) {
  return mix(mix(mix(block.segment->handle.id) + block.offset) + (std::uint64_t(target) << 24) + writer);
}

std::size_t slots(const Block& block) { return block.is_sum() ? 1 : block.two_writers ? 2 : ferry_size(); }

}  // namespace

Word encode(Update update, Word value) {
  if (update == Update::add_double) return std::bit_cast<Word>(static_cast<double>(value));
  if (update == Update::add_exact) return std::bit_cast<Word>((static_cast<double>(value) + 0.25) * kQuantum);
  if (update == Update::take_exact) return std::bit_cast<Word>((static_cast<double>(value) + 0.25) * -kQuantum);
  if (update == Update::put_exact) return std::bit_cast<Word>(static_cast<double>(value) * kQuantum);
  return value;
}

Word decode(Update update, Word bits) {
  double value = std::bit_cast<double>(bits);
  if (update == Update::add_exact || update == Update::put_exact)
    value /= kQuantum;
  else if (update == Update::take_exact)
    value /= -kQuantum;
  else if (update != Update::add_double)
    return bits;
  return value >= 0 && value < 0x1p53 && value == std::floor(value) ? static_cast<Word>(value) : -1;
}

std::vector<int> Block::writers(int target) const {
  if (two_writers && ferry_size() > 1) return {target, opposite(target)};
  std::vector<int> all(ferry_size());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

ferry_address Range::address() const {
  const std::size_t slot = block->is_sum() ? 0 : block->two_writers ? writer != target : writer;
  const std::size_t offset = target % 2 == 0 ? block->offset : block->odd_offset;
  return {block->segment->handle, target, offset + slot * block->row_words * sizeof(Word)};
}

std::size_t Range::row_stride() const { return slots(*block) * block->row_words * sizeof(Word); }

Json Range::describe() const { return {{"segment", block->segment->name}, {"block", block->name}, {"target", target}}; }

void Range::fill(std::span<Word> words, Version version) const {
  const std::uint64_t key = cell_key(*block, target, writer);
  if (!block->is_sum()) {
    for (std::size_t i = 0; i < words.size(); ++i)
      words[i] = encode(block->update, word_at(key, version, block->pattern_index(i)));
    return;
  }
  std::ranges::fill(words, encode(block->update, 0));
  for (std::size_t i = writer, ranks = ferry_size(); i < words.size(); i += ranks)
    words[i] = encode(block->update, word_at(key, version, i) - word_at(key, version - 1, i));
}

Json Range::judge(std::span<const Word> words) const {
  const std::vector<int> writers = block->is_sum() ? block->writers(target) : std::vector{writer};
  Json cells = Json::array();
  for (std::size_t first = 0; first < writers.size(); ++first) {
    const std::uint64_t key = cell_key(*block, target, writers[first]);
    Seen seen;
    for (std::size_t i = first; i < words.size(); i += writers.size())
      seen.add(key, block->pattern_index(i), decode(block->update, words[i]));
    cells.push_back({writers[first], std::min(seen.oldest, seen.newest), seen.newest, seen.invalid, seen.total});
  }
  return {{"seen", std::move(cells)}};
}

Memory::Memory(std::size_t bulk_bytes, bool has_owned) {
  const std::size_t ranks = ferry_size();
  for (Segment* segment : {&mirrored, &unmirrored}) {
    segment->bytes = static_cast<std::size_t>(Slot::count) * sizeof(Word);
    blocks.insert(blocks.end(), {{"small", segment, Update::put, 3},
                                 {"64KiB", segment, Update::put, 8192, 1, false, 10},
                                 {"strided", segment, Update::put, 5, 24},
                                 {"large", segment, Update::put, 330'001, 1, true, 1},
                                 {"small-fill", segment, Update::fill, 7, 1, false, 10},
                                 {"fill", segment, Update::fill, 40'002, 1, true, 5},
                                 {"direct", segment, Update::direct, 700},
                                 {"small-int64", segment, Update::add_int64, 2 * ranks},
                                 {"64KiB-int64", segment, Update::add_int64, 8192, 1, false, 10},
                                 {"double", segment, Update::add_double, 128 * ranks},
                                 {"large-double", segment, Update::add_double, 160'000, 1, false, 1}});
  }
  blocks.push_back({"chatter", &mirrored, Update::add_int64, ranks, 1, false, 0});
  blocks.push_back({"held", &mirrored, Update::put, 4096, 1, true, 0});
  blocks.push_back({"watched", &mirrored, Update::put, 1, 1, true, 0});
  blocks.push_back({"held-int64", &mirrored, Update::add_int64, 4096, 1, false, 0});
  blocks.push_back({"rows", &mirrored, Update::put, kRowWords, 2, false, 0});
  blocks.push_back({"open", &mirrored, Update::direct, kRowWords * ranks, 1, true, 0});
  blocks.push_back({"small", &exact, Update::add_exact, 4 * ranks});
  blocks.push_back({"64KiB", &exact, Update::add_exact, 8192, 1, false, 10});
  blocks.push_back({"negative", &exact, Update::take_exact, 1001, 1, false, 10});
  blocks.push_back({"packable", &exact, Update::put_exact, 5003, 1, true, 5});
  blocks.push_back({"unpackable", &exact, Update::put, 5003, 1, true, 5});
  blocks.push_back({"fill", &exact, Update::fill, 5003, 1, true, 5});
  if (bulk_bytes > 0) blocks.push_back({"bulk-two-pieces", &mirrored, Update::fill, 540'001, 1, true, 0});
  for (std::size_t i = 0; i < bulk_bytes / (2 * kBulkWords * sizeof(Word)); ++i) {
    const Update update = std::array{Update::put, Update::fill, Update::put, Update::put_exact}[i % 4];
    Segment* const segment = update == Update::put_exact ? &exact : &mirrored;
    blocks.push_back({"bulk-" + std::to_string(i), segment, update, kBulkWords, 1, true, 0});
  }
  if (has_owned) {
    blocks.insert(blocks.end(), {{"small", &owned, Update::add_int64, 2 * ranks},
                                 {"64KiB", &owned, Update::add_int64, 8192, 1, false, 5},
                                 {kOwnedInPieces, &owned, Update::add_int64, 40'000, 1, false, 2}});
  }
  for (int tile = 0; tile < kTiles; ++tile)
    blocks.push_back({"tile-" + std::to_string(tile), &sealed, Update::put, 8192, 1, true});
  blocks.push_back({"fill", &sealed, Update::fill, 10'000, 1, true});
  blocks.push_back({"large", &sealed, Update::put, 150'001, 1, true});
  blocks.push_back({"blocks", &sealed, Update::put, 20'000, 1, true});
  for (Block& block : blocks) {
    block.offset = block.odd_offset = block.segment->bytes;
    block.segment->bytes += slots(block) * block.words() * sizeof(Word);
  }
  // These two are equally large, and change places on odd ranks. So the addresses of a strided write to one rank are
  // those of an open access on the next, which shows if they ever reach the wrong one.
  const auto rows = std::ranges::find(blocks, "rows", &Block::name);
  std::swap(rows->odd_offset, std::next(rows)->odd_offset);
}

}  // namespace check
