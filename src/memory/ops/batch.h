// A batch is an accumulate that its rank has handed to the agent, and still appends later ones to, until the lane comes
// to it. So nothing is held back, and the busier the lane is, the fewer ops it gets. See journal/small-transfers.md.
//
// Its op has a listed action for one row, but no runs, and a buffer of one page. From the middle of that, the offsets
// grow down and the data up. A row counts once Op::open_rows does. The lane touches only those that count, so the rank
// may be stopped or killed at any instruction.
#pragma once

#include <algorithm>

#include "base/data/copy.h"
#include "memory/ops/op.h"

namespace ferry::batch {

inline constexpr std::size_t kBytes = 4 * KiB, kMiddle = kBytes / 2, kLongestRow = 64;

constexpr bool is_one(const Action& action) { return action.listed != 0 && action.runs == 0; }
constexpr std::uint32_t most_rows(const Action& row) { return kMiddle / std::max<std::size_t>(row.bytes, 8); }

// What the op of a batch says, if it is for rows like this one.
constexpr Action of(Action row) {
  row.offset = 0;
  row.listed = 1;
  return row;
}

// Gives where the row's data goes.
inline std::byte* place_row(std::byte* buffer, std::uint32_t index, const Action& row) {
  std::byte *const offset = buffer + kMiddle - 8 * (std::size_t{index} + 1), *const data =
                                                                                 buffer + kMiddle +
                                                                                 std::size_t{index} * row.bytes;
  __builtin_prefetch(offset - 128, 1), __builtin_prefetch(data + 128, 1);  // A lane's core has had the page last.
  std::memcpy(offset, &row.offset, 8);
  return data;
}

// Both call fill(std::byte* data). The op has not been pushed yet.
template <class Fill>
void open(Op& op, std::byte* buffer, const Action& row, Fill fill) {
  op.action = of(row);
  fill(place_row(buffer, 0, row));
  op.open_rows.store(1, std::memory_order_relaxed);
}

// Fails if the batch is full or closed.
template <class Fill>
[[nodiscard]] bool append(Op& op, std::byte* buffer, const Action& row, Fill fill) {
  std::uint32_t rows = op.open_rows.load(std::memory_order_relaxed);
  if (rows == 0 || rows >= most_rows(row)) return false;
  fill(place_row(buffer, rows, row));
  return op.open_rows.compare_exchange_strong(rows, rows + 1, std::memory_order_release, std::memory_order_relaxed);
}

// For the lane. Makes an ordinary list of its copy of the op's action, and gives where in the buffer the payload
// begins. If the rank has spoilt the batch, the action stays malformed.
inline std::size_t close(Op& op, Action& action, MutableBytes buffer) {
  const std::size_t rows = op.open_rows.exchange(0, std::memory_order_acquire);
  if (buffer.size() != kBytes || rows > most_rows(action)) return 0;
  const std::size_t start = kMiddle - 8 * rows;
  for (std::size_t low = start, high = kMiddle - 8; low < high; low += 8, high -= 8)
    std::swap_ranges(&buffer[low], &buffer[low + 8], &buffer[high]);
  action.runs = rows;
  action.bytes *= rows;
  return start;
}

}  // namespace ferry::batch
