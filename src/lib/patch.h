// The bytes that one call moves, and how they are cut into pieces that fit an op.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/data/copy.h"
#include "lib/status.h"
#include "lib/vector_survey.h"
#include "memory/ops/action.h"
#include "memory/ops/row_series.h"

namespace ferry {

inline bool intersect(const void* a, std::size_t a_bytes, const void* b, std::size_t b_bytes) {
  const auto a_start = reinterpret_cast<std::uintptr_t>(a), b_start = reinterpret_cast<std::uintptr_t>(b);
  return a_start < b_start + b_bytes && b_start < a_start + a_bytes;
}

// As copy_bytes. It spares the commonest elements a call.
inline void copy_row(std::byte* to, const std::byte* from, std::size_t bytes) {
  if (bytes == 8)
    std::memmove(to, from, 8);
  else if (bytes == 4)
    std::memmove(to, from, 4);
  else
    copy_bytes(to, from, bytes);
}

// Where a piece of at most `most` bytes may end, so that no aligned element lies in two pieces.
constexpr std::uint64_t aligned_cut(std::uint64_t start, std::uint64_t most) {
  return (start + most) - (start + most) % size_of(FERRY_COMPLEX_DOUBLE);
}

// A get or a put has no type, but it begins and ends with an element. If one of its ends is not at a multiple of 8,
// then elements may lie across aligned offsets as well as between them, and no cut is safe. Such a row moves in
// stretches.
struct OddRow {
  std::uint64_t begin = 0, end = 0;

  static std::optional<OddRow> of(std::uint64_t begin, std::uint64_t end) {
    return (begin | end) % 8 == 0 ? std::nullopt : std::optional(OddRow{begin, end});
  }
  // The stretch of a put that has the byte at `offset`.
  OddRow stretch_at(std::uint64_t offset) const {
    const std::uint64_t start = offset - (offset - aligned_cut(begin, 0)) % kMaxStretch;
    return {std::max(begin, start), std::min(end, start + kMaxStretch)};
  }
};

// A run of remote rows, and where they are in the caller's memory.
struct Rows {
  Run remote;
  std::byte* local;
  std::size_t local_stride;

  // The bytes of a single row that lie at remote offsets `from` to `to`.
  Rows part(std::uint64_t from, std::uint64_t to) const {
    return {{from, 0, std::uint32_t(to - from), 1}, local + (from - remote.offset), 0};
  }
  // Whether the two sides may share bytes, if the target's part of the segment is at `part` in this process.
  bool may_overlap(const std::byte* part) const {
    const std::size_t local_span = (remote.count - 1) * local_stride + remote.bytes;
    return intersect(local, local_span, part + remote.offset, remote.span());
  }
};

// At most kMaxPayload, its runs included; or kMaxFill of a fill.
struct Piece {
  std::span<const Rows> rows;
  std::uint32_t bytes;
  bool is_list = false;  // As Action::listed.
  std::optional<OddRow> cut_from;  // If it is only a part of one.

  Piece(std::span<const Rows> some, std::uint32_t total);
  explicit Piece(const Rows& only) : rows(&only, 1), bytes(only.remote.bytes * only.remote.count) {}

  bool is_contiguous() const { return rows.size() == 1 && rows[0].remote.count == 1; }
  // Several rows without a stride, as those of a vector are.
  bool is_scattered() const {
    return rows.size() > 1 && std::ranges::all_of(rows, [](const Rows& some) { return some.remote.stride == 0; });
  }
  // Whether the caller's rows follow each other without gaps, as they do when they travel.
  bool is_dense_locally() const {
    const std::byte* next = rows[0].local;
    for (const Rows& some : rows) {
      if (some.local != next || (some.remote.count > 1 && some.local_stride != some.remote.bytes)) return false;
      next += std::size_t{some.remote.bytes} * some.remote.count;
    }
    return true;
  }
  // Whether all of it lies within one aligned block of that size.
  bool lies_in_one(std::uint64_t block) const {
    return std::ranges::all_of(rows, [&, first = rows[0].remote.offset / block](const Rows& some) {
      return some.remote.offset / block == first && (some.remote.offset + some.remote.span() - 1) / block == first;
    });
  }
  // `model`, with this piece's range or number of runs.
  Action describe(Action model) const {
    model.bytes = bytes;
    model.offset = is_contiguous() ? rows[0].remote.offset : 0;
    model.runs = is_contiguous() ? 0 : rows.size();
    model.listed = is_list;
    return model;
  }
  void store_runs(std::byte* payload) const {
    if (is_list)
      for (const Rows& row : rows) std::memcpy(std::exchange(payload, payload + 8), &row.remote.offset, 8);
    else if (!is_contiguous())
      for (std::size_t i = 0; i < rows.size(); ++i)
        std::memcpy(payload + i * sizeof(Run), &rows[i].remote, sizeof(Run));
  }
  ByteRange range(SegmentId segment) const {
    ByteRange range{segment, UINT64_MAX, reach()};
    for (const Rows& some : rows) range.begin = std::min(range.begin, some.remote.offset);
    return range;
  }
  bool touches(SegmentId segment, const ByteRange& range) const {
    const auto touches = [&](const Rows& some) { return some.remote.touches(range.begin, range.end); };
    return segment == range.segment && std::ranges::any_of(rows, touches);
  }
  bool may_overlap(const std::byte* part) const {
    return std::ranges::any_of(rows, [part](const Rows& some) { return some.may_overlap(part); });
  }
  StripeSet stripes(SegmentId segment) const {
    StripeSet set = 0;
    for (const Rows& some : rows) set |= stripes_of(segment, some.remote.offset, some.remote.span());
    return set;
  }
  std::uint64_t reach() const {
    std::uint64_t end = 0;
    for (const Rows& some : rows) end = std::max(end, some.remote.offset + some.remote.span());
    return end;
  }
  // Calls visit(local, remote offset, bytes), in the order in which rows lie in a payload.
  template <class Visit>
  void for_each_row(Visit visit) const {
    for (const auto& [remote, local, local_stride] : rows)
      for (std::uint32_t row = 0; row < remote.count; ++row)
        visit(local + row * local_stride, remote.offset + row * remote.stride, remote.bytes);
  }
  // Calls visit(a series of rows), if the target's part of the segment is at `part`.
  template <class Visit>
  void for_each_series(std::byte* part, Visit visit) const {
    if (is_list)
      visit(PointedRows{part, &rows[0].remote.offset, &rows[0].local, sizeof(Rows), rows[0].remote.bytes, rows.size()});
    else
      for (const auto& [remote, local, local_stride] : rows)
        visit(StridedRows{part + remote.offset, local, remote.stride, local_stride, remote.bytes, remote.count});
  }
  // Lays the caller's rows end to end.
  void gather(std::byte* data) const;
  // Both fill the caller's rows: from rows laid end to end, or from a copy of the segment from offset `start` on.
  void unpack(const std::byte* data) const;
  void copy_from(const std::byte* image, std::uint64_t start) const {
    for_each_series(const_cast<std::byte*>(image) - start, [](auto some) {
      some.count == 1 ? load_whole(some.other(0), some.exposed(0), some.bytes) : load_rows(some);
    });
  }
};

// A vector of equally long rows, which can stand for a Piece in shared memory. That spares it being cut.
struct WholeVector {
  std::span<const ferry_piece> rows;
  std::uint64_t offset;
  const VectorSurvey& survey;

  std::uint64_t reach() const { return offset + survey.end; }
  ByteRange range(SegmentId segment) const { return {segment, offset + survey.begin, reach()}; }
  StripeSet stripes(SegmentId segment) const;
  bool may_overlap(const std::byte* part) const;  // The vector itself counts, since it is read while bytes move.
  template <class Visit>
  void for_each_series(std::byte* part, Visit visit) const {
    visit(PointedRows{part + offset, &rows[0].offset, &rows[0].local, sizeof rows[0], rows[0].bytes, rows.size()});
  }
  void copy_from(const std::byte* image, std::uint64_t start) const {
    for_each_series(const_cast<std::byte*>(image) - start, load_rows<PointedRows>);
  }
};

class Patch {
 public:
  Patch(const void* local, std::size_t offset, std::size_t bytes)
      : local_(writable(local)), offset_(offset), bytes_(bytes) {}
  Patch(const void* local, std::size_t offset, const ferry_shape& shape)
      : local_(writable(local)), offset_(offset), shape_(&shape) {}
  Patch(std::size_t offset, std::span<const ferry_piece> pieces)
      : offset_(offset), pieces_(pieces), survey_(VectorSurvey::of(pieces)), is_vector_(true) {}

  bool is_one_row() const { return shape_ == nullptr && !is_vector_; }

  // Checks the whole patch against the size of the target, and against the size and alignment of its elements.
  Status check(std::uint64_t size, std::size_t element, std::size_t alignment) const {
    const bool is_plainly_good = is_one_row() && local_ != nullptr && offset_ <= size && bytes_ <= size - offset_ &&
                                 (bytes_ & (element - 1)) == 0 && (offset_ & (alignment - 1)) == 0;
    return is_plainly_good ? FERRY_OK : Patch(*this).check_rows(size, element, alignment);
  }

  // Only for a patch that passed the check.
  std::uint64_t bytes() const { return is_one_row() ? bytes_ : Patch(*this).bytes_in_rows(); }
  // From its first byte in the target to past its last. If it has none, the end is not beyond the beginning.
  std::pair<std::uint64_t, std::uint64_t> remote_hull() const {
    return is_one_row() ? std::pair(offset_, offset_ + bytes_) : Patch(*this).hull_of_rows();
  }
  std::uint64_t runs() const;                     // Before it is cut.
  bool may_overlap(const std::byte* part) const;  // As Rows::may_overlap.
  bool rows_may_overlap_locally() const;
  // Lays the caller's rows end to end, in the order in which they are cut.
  void pack_into(std::byte* copy) const {
    cut([&](const Piece& piece) {
      piece.gather(std::exchange(copy, copy + piece.bytes));
      return true;
    });
  }
  // The same remote bytes, but with the local rows laid out like that.
  Patch packed_in(std::byte* copy) const {
    Patch packed = *this;
    packed.local_ = copy;
    packed.is_packed_ = true;
    return packed;
  }

  // A long row is cut at even steps from its start, which keeps the elements of an accumulate whole. A get or a put has
  // no type, and may begin anywhere. So it is cut at aligned offsets instead.
  Patch untyped() const {
    Patch bytes = *this;
    bytes.is_untyped_ = true;
    return bytes;
  }

  // The whole of a small row or rectangle, which most patches are. Only for a patch that passed the check.
  std::optional<Rows> as_one_run() const {
    if (is_one_row() && bytes_ > 0 && bytes_ <= kMaxPayload)
      return Rows{{offset_, 0, std::uint32_t(bytes_), 1}, local_, 0};
    if (shape_ == nullptr || shape_->dimensions != 2) return std::nullopt;
    const std::size_t bytes = shape_->count[0], count = shape_->count[1];
    const std::size_t stride = shape_->remote_stride[1], local_stride = is_packed_ ? bytes : shape_->local_stride[1];
    if (bytes * count == 0 || bytes * count > kMaxPayload / 2) return std::nullopt;
    if (count == 1 || (stride == bytes && local_stride == bytes))
      return Rows{{offset_, 0, std::uint32_t(bytes * count), 1}, local_, 0};
    return Rows{{offset_, stride, std::uint32_t(bytes), std::uint32_t(count)}, local_, local_stride};
  }

  // Gives what attempt(a Piece or a WholeVector) does, if all of the patch is one. Like a fill, that holds its stripes
  // only briefly.
  template <class Attempt>
  [[gnu::always_inline]] bool try_whole(Attempt attempt) const {
    if (const auto rows = as_one_run()) return attempt(Piece(*rows));
    return is_vector_ && survey_.has_one_length && survey_.bytes > 0 && survey_.bytes <= kMaxFill &&
           attempt(WholeVector{pieces_, offset_, survey_});
  }

  // Calls emit(const Piece&) until it returns false. Only for a patch that passed the check.
  // If it throws for lack of memory, it does so before the first piece. It never does with a `room` whose capacity is
  // the patch's runs, or else kMostRuns.
  static constexpr std::size_t kMostRuns = kMaxPayload / sizeof(Run);
  template <class Emit>
  void cut(Emit emit, std::vector<Rows>* room = nullptr) const {
    if (const auto rows = as_one_run()) {
      emit(Piece(*rows));
      return;
    }
    if (!is_one_row()) return cut_rows(std::ref(emit), room);
    for (std::size_t at = 0, next; at < bytes_; at = next) {
      next = std::min(bytes_, is_untyped_ ? aligned_cut(offset_ + at, kMaxPayload) - offset_ : at + kMaxPayload);
      const Rows row{{offset_ + at, 0, std::uint32_t(next - at), 1}, local_ + at, 0};
      Piece piece(row);
      if (is_untyped_) piece.cut_from = OddRow::of(offset_, offset_ + bytes_);
      if (!emit(piece)) return;
    }
  }

 private:
  friend class CanonicalPatch;
  static std::byte* writable(const void* local) { return static_cast<std::byte*>(const_cast<void*>(local)); }
  Status check_rows(std::uint64_t size, std::size_t element, std::size_t alignment) const;
  std::uint64_t bytes_in_rows() const;
  std::pair<std::uint64_t, std::uint64_t> hull_of_rows() const;
  void cut_rows(const std::function<bool(const Piece&)>& emit, std::vector<Rows>* room) const;

  std::byte* local_ = nullptr;
  std::size_t offset_, bytes_ = 0;
  const ferry_shape* shape_ = nullptr;
  std::span<const ferry_piece> pieces_;
  VectorSurvey survey_;
  bool is_vector_ = false, is_packed_ = false, is_untyped_ = false;
};

}  // namespace ferry
