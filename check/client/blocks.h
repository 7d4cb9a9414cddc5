// The memory under test: which blocks each rank exposes, and how their cells are written and judged.
#pragma once

#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "pattern.h"
#include "record.h"

namespace check {

struct Segment {
  const char* name;
  ferry_alloc_options options;
  std::size_t bytes = 0;
  ferry_segment handle{};
};

enum class Update {
  put,         // Each writer has words of its own.
  put_exact,   // The same, with multiples of the quantum, which can be packed.
  fill,        // The same, with one repeated element: of two words if the cell has an even number, or else of one.
  direct,      // The same, through direct access. Nobody else reads them while the writer lives.
  add_int64,   // All writers add to the whole range, so that their writes can merge. Word i is writer i % ranks's,
  add_double,  //   and the others add zero to it.
  add_exact,   // The same, with a quarter of a quantum on top, which must be rounded away.
  take_exact,  // The same, with negative terms.
};

// Between a whole number and the bits that stand for it. Bits that stand for none give -1.
Word encode(Update update, Word value);
Word decode(Update update, Word bits);

struct Block {
  std::string name;
  Segment* segment;
  Update update;
  std::size_t row_words;
  std::size_t rows = 1;      // The rows of different writers alternate.
  bool two_writers = false;  // Only the target and its opposite, to save memory.
  int weight = 20;           // How often it is picked. With 0 it has a thread of its own.
  std::size_t offset = 0;
  std::size_t odd_offset = 0;  // On odd ranks.

  bool is_sum() const { return update >= Update::add_int64; }
  bool is_bulk() const { return name.starts_with("bulk-"); }
  // Which word of the pattern the i-th of a cell is.
  std::size_t pattern_index(std::size_t i) const { return update == Update::fill ? i % (2 - row_words % 2) : i; }
  std::size_t words() const { return rows * row_words; }
  std::vector<int> writers(int target) const;
};

// A rank on another node, if the job has several.
inline int opposite(int rank) { return (rank + std::max(1, ferry_size() / 2)) % ferry_size(); }

// The words of a block that one transfer covers: a writer's cell, or the cells of all writers of a sum.
struct Range {
  const Block* block;
  int target, writer;

  ferry_address address() const;
  std::size_t row_stride() const;
  Json describe() const;
  // What to put or to add so that the writer's cell reaches this version.
  void fill(std::span<Word> words, Version version) const;
  // [writer, oldest, newest, invalid, total] for each cell.
  Json judge(std::span<const Word> words) const;
};

// Single words at the start of the mirrored and the unmirrored segment.
// Their number is even, so that the blocks behind them are aligned for every type.
enum class Slot : std::size_t { counter, swapped, mutex, guarded, lone_mutex, unused, count };

inline constexpr const char* kOwnedInPieces = "in-pieces";  // The other owned sums are put in one step.
inline constexpr int kTiles = 16;  // The sealed segment begins with so many blocks whose cells are 64 KiB.

// See firm.h.
struct FirmSegment {
  ferry_segment handle{};
  Version round = 0;            // Also the version that the round writes.
  mutable std::mutex changing;  // Held while it is not sealed, and by another thread that reads it.
};

struct Memory {
  // The bulk is memory that is full of data and changes slowly, so that repairs last.
  Memory(std::size_t bulk_bytes, bool has_owned);
  Memory(const Memory&) = delete;
  static ferry_address at(const Segment& segment, int rank, Slot slot) {
    return {segment.handle, rank, static_cast<std::size_t>(slot) * sizeof(Word)};
  }

  const Block& named(const std::string& name) const { return *std::ranges::find(blocks, name, &Block::name); }

  Segment mirrored{"mirrored", {.size = sizeof(ferry_alloc_options)}};
  Segment unmirrored{"unmirrored", {.size = sizeof(ferry_alloc_options), .unmirrored = 1}};
  Segment exact{"exact", {.size = sizeof(ferry_alloc_options), .sums = FERRY_SUMS_EXACT}};
  Segment sealed{"sealed", {.size = sizeof(ferry_alloc_options)}};
  Segment mixed{"mixed", {.size = sizeof(ferry_alloc_options)}, 512 << 10};  // It has no blocks: see mixed.h.
  Segment owned{"owned", {.size = sizeof(ferry_alloc_options)}};             // See owning.cpp.
  Segment mail{"mail", {.size = sizeof(ferry_alloc_options)}, 524 << 10};    // See signals.h.
  Segment relaxed_mail{"relaxed-mail", {.size = sizeof(ferry_alloc_options), .sums = FERRY_SUMS_RELAXED}, 524 << 10};
  FirmSegment firm;
  std::vector<Block> blocks;
  mutable std::mutex owning;     // Held to use `owned`, since the rank's gets would show an open block's stores.
  mutable std::mutex resealing;  // Held from unsealing to sealing, and by another thread that reads that segment.
};

}  // namespace check
