#include "lib/tasks/canonical_patch.h"

#include <numeric>

namespace ferry {
namespace {

constexpr int kMostDimensions = std::size(ferry_shape{}.count);

void add_dimension(ferry_shape& shape, std::size_t count, std::size_t local_stride, std::size_t remote_stride) {
  const int d = shape.dimensions++;
  shape.count[d] = count, shape.local_stride[d] = local_stride, shape.remote_stride[d] = remote_stride;
}

// The same elements, with the shortest remote stride innermost, and no dimension that counts to 1.
ferry_shape sorted_by_stride(const ferry_shape& shape) {
  ferry_shape sorted{1, {shape.count[0]}, {1}, {1}};
  for (int d = 1; d < shape.dimensions; ++d) {
    if (shape.count[d] == 1) continue;
    add_dimension(sorted, shape.count[d], shape.local_stride[d], shape.remote_stride[d]);
    for (int at = sorted.dimensions - 1; at > 1 && sorted.remote_stride[at] < sorted.remote_stride[at - 1]; --at)
      for (std::size_t* field : {sorted.count, sorted.local_stride, sorted.remote_stride})
        std::swap(field[at], field[at - 1]);
  }
  return sorted;
}

bool touch(const ferry_piece& row, const ferry_piece& next) { return row.offset + row.bytes == next.offset; }

bool ascend(std::span<const ferry_piece> rows) {
  const auto passes = [](const ferry_piece& row, const ferry_piece& next) {
    return row.offset + row.bytes > next.offset;
  };
  return std::ranges::adjacent_find(rows, passes) == rows.end();
}

// Comparing costs more than all the rest of a long vector's accumulate. So that is sorted by the digits in which its
// offsets differ, the lowest first. That takes a second list, which is kept short by halving the vector.
void sort_by_offset(std::span<ferry_piece> rows, std::vector<ferry_piece>& spare) {
  constexpr std::size_t kMostDigits = 2048, kMostSpare = 1 << 18;
  if (std::ranges::is_sorted(rows, std::greater(), &ferry_piece::offset)) return void(std::ranges::reverse(rows));
  if (rows.size() < 64) return void(std::ranges::sort(rows, {}, &ferry_piece::offset));
  if (const std::size_t half = rows.size() / 2; rows.size() > kMostSpare) {
    std::ranges::nth_element(rows, rows.begin() + half, {}, &ferry_piece::offset);
    return sort_by_offset(rows.subspan(half), spare), sort_by_offset(rows.first(half), spare);
  }
  const std::size_t digits = std::min(std::bit_floor(rows.size()), kMostDigits);
  std::uint64_t differing = 0;
  for (const ferry_piece& row : rows) differing |= row.offset ^ rows[0].offset;
  spare.resize(rows.size());
  std::span<ferry_piece> from = rows, to = spare;
  for (; differing != 0; std::swap(from, to)) {
    const int shift = std::countr_zero(differing);
    const auto digit_of = [=](const ferry_piece& row) { return row.offset >> shift & (digits - 1); };
    std::uint32_t next[kMostDigits + 1];
    std::fill_n(next, digits + 1, 0);
    for (const ferry_piece& row : from) ++next[digit_of(row) + 1];
    std::partial_sum(next, next + digits, next);
    for (const ferry_piece& row : from) to[next[digit_of(row)]++] = row;
    differing &= ~((digits - 1) << shift);
  }
  if (from.data() != rows.data()) std::ranges::copy(from, rows.begin());
}

// Scattered elements touch here and there. Joined, they would differ in length, and could not travel as a list. So if
// the joined rows differ and are short, this gives the length that they are all cut to. Otherwise it gives 0.
std::size_t unit_to_list(std::span<const ferry_piece> rows, std::size_t bytes) {
  std::size_t joined = 0, length = 0, any_bits = 0, shared_bits = SIZE_MAX;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const std::size_t goes_on = i + 1 < rows.size() && touch(rows[i], rows[i + 1]) ? SIZE_MAX : 0;
    length += rows[i].bytes;
    any_bits |= length & ~goes_on, shared_bits &= length | goes_on, joined += goes_on == 0;
    length &= goes_on;
  }
  const std::size_t unit = any_bits & -any_bits;
  return any_bits != shared_bits && bytes / unit <= 2 * joined ? unit : 0;
}

// Each row is a whole number of units.
void cut_into(std::size_t unit, std::vector<ferry_piece>& rows, std::size_t bytes) {
  std::size_t left = rows.size(), next = bytes / unit;
  for (rows.resize(next); left < next;) {
    const ferry_piece row = rows[--left];
    for (std::size_t end = row.bytes; end > 0; end -= unit)
      rows[--next] = {static_cast<std::byte*>(row.local) + end - unit, row.offset + end - unit, unit};
  }
}

// Finds the shape whose rows these are, if there is one. They ascend, and their terms are to lie end to end.
bool find_shape(std::span<const ferry_piece> rows, ferry_shape& shape) {
  const std::size_t bytes = rows[0].bytes;
  if (std::ranges::any_of(rows, [&](const ferry_piece& row) { return row.bytes != bytes; })) return false;
  shape = {1, {bytes}};
  for (std::size_t inner = 1; inner < rows.size();) {  // So many rows repeat in the next dimension.
    const std::size_t stride = rows[inner].offset - rows[0].offset;
    std::size_t outer = inner;
    while (outer < rows.size() && rows[outer].offset == rows[outer - inner].offset + stride) outer += inner;
    if (shape.dimensions == kMostDimensions || rows.size() % outer != 0) return false;
    for (std::size_t i = outer; i < rows.size(); i += inner)
      if (rows[i].offset != rows[i - inner].offset + stride && i % outer != 0) return false;
    add_dimension(shape, outer / inner, inner * bytes, stride);
    inner = outer;
  }
  return true;
}

}  // namespace

CanonicalPatch::CanonicalPatch(const Patch& given) {
  if (given.bytes() > 0 && (given.is_vector_ || !take_nested_shape(given))) take_rows(given);
}

// What take_rows would find, without a list, if each dimension continues the last or leaves a gap after it.
bool CanonicalPatch::take_nested_shape(const Patch& given) {
  ferry_shape source = *given.shape_;
  for (std::size_t d = 1, bytes = source.count[0]; given.is_packed_ && int(d) < source.dimensions; ++d)
    source.local_stride[d] = std::exchange(bytes, bytes * source.count[d]);
  source = sorted_by_stride(source);

  shape_ = {1, {source.count[0]}, {1}, {1}};
  bool fits_buffer = true;
  std::size_t span = source.count[0];
  for (int d = 1; d < source.dimensions; ++d) {
    const int last = shape_.dimensions - 1;
    if (source.remote_stride[d] == shape_.count[last] * shape_.remote_stride[last]) {
      fits_buffer &= source.local_stride[d] == shape_.count[last] * shape_.local_stride[last];
      shape_.count[last] *= source.count[d];
    } else if (source.remote_stride[d] > span) {
      add_dimension(shape_, source.count[d], source.local_stride[d], source.remote_stride[d]);
    } else {
      return false;
    }
    span += (source.count[d] - 1) * source.remote_stride[d];
  }
  take_shape(given.local_, given.offset_);
  if (fits_buffer) return true;

  packed_ = std::make_unique_for_overwrite<std::byte[]>(given.bytes());
  Patch(given.local_, given.offset_, source).pack_into(packed_.get());
  patch_ = patch_.packed_in(packed_.get());
  return true;
}

void CanonicalPatch::take_rows(const Patch& given) {
  list_rows(given);
  bool are_apart = ascend(rows_);
  if (!are_apart) {
    std::vector<ferry_piece> spare;
    sort_by_offset(rows_, spare);
    are_apart = ascend(rows_);
    if (!are_apart) list_rows(given);
  }
  if (const std::size_t unit = unit_to_list(rows_, given.bytes())) {
    if (std::ranges::any_of(rows_, [=](const ferry_piece& row) { return row.bytes & (unit - 1); }))
      pack_rows(given.bytes());
    cut_into(unit, rows_, given.bytes());
    patch_ = Patch(0, rows_);
    return;
  }
  if (std::ranges::adjacent_find(rows_, touch) != rows_.end()) pack_rows(given.bytes());
  if (are_apart && find_shape(rows_, shape_)) {
    if (!packed_ && rows_.size() > 1) pack_rows(given.bytes());
    take_shape(static_cast<std::byte*>(rows_[0].local), rows_[0].offset);
  } else {
    patch_ = Patch(0, rows_);
  }
}

void CanonicalPatch::list_rows(const Patch& given) {
  rows_.clear();
  rows_.reserve(given.is_vector_ ? given.pieces_.size() : given.bytes() / given.shape_->count[0]);
  if (given.is_vector_ && !given.is_packed_) {
    for (const auto& [local, offset, bytes] : given.pieces_)
      if (bytes > 0) rows_.emplace_back() = {local, given.offset_ + offset, bytes};
    return;
  }
  given.cut([&](const Piece& piece) {
    piece.for_each_row([&](std::byte* local, std::uint64_t offset, std::size_t bytes) {
      rows_.push_back({local, offset, bytes});
    });
    return true;
  });
}

// That joins all rows that touch.
void CanonicalPatch::pack_rows(std::size_t bytes) {
  packed_ = std::make_unique_for_overwrite<std::byte[]>(bytes);
  std::byte* next = packed_.get();
  std::size_t kept = 0;
  for (const ferry_piece row : rows_) {
    if (kept > 0 && touch(rows_[kept - 1], row))
      rows_[kept - 1].bytes += row.bytes;
    else
      rows_[kept++] = {next, row.offset, row.bytes};
    copy_row(std::exchange(next, next + row.bytes), static_cast<std::byte*>(row.local), row.bytes);
  }
  rows_.resize(kept);
}

void CanonicalPatch::take_shape(const std::byte* local, std::size_t offset) {
  patch_ = shape_.dimensions == 1 ? Patch(local, offset, shape_.count[0]) : Patch(local, offset, shape_);
}

}  // namespace ferry
