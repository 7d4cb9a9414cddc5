#include "lib/patch.h"

#include <algorithm>
#include <vector>

namespace ferry {
namespace {

// Gathers rows into pieces that are as full as they can be.
class Cutter {
 public:
  // `packed` is null, or else as in Patch::packed_in.
  Cutter(const std::function<bool(const Piece&)>& emit, std::vector<Rows>& room, std::byte* packed, bool is_untyped)
      : emit_(emit), packed_(packed), is_untyped_(is_untyped), rows_(room) {}

  // What `add` does with each, for a vector of short rows of one length.
  void add_list(std::uint64_t start, std::span<const ferry_piece> list) {
    const auto bytes = std::uint32_t(list[0].bytes);
    std::size_t most = kMaxPayload / (sizeof(Run) + bytes);
    most -= round_up(most * sizeof(Run), 16) + most * bytes > kMaxPayload;
    while (!list.empty() && going_) {
      rows_.resize(std::min(most, list.size()));
      std::byte* packed = packed_;
      const ferry_piece* next = list.data();
      for (Rows& row : rows_) {
        std::byte* const local = packed ? std::exchange(packed, packed + bytes) : static_cast<std::byte*>(next->local);
        row = {{start + next++->offset, 0, bytes, 1}, local, 0};
      }
      packed_ = packed, list = list.subspan(rows_.size());
      going_ = emit_({rows_, std::uint32_t(rows_.size() * bytes)});
    }
    rows_.clear();
  }

  bool add(std::byte* local, std::size_t local_stride, std::size_t offset, std::size_t stride, std::size_t bytes,
           std::size_t count) {
    if (packed_ != nullptr) {
      local = std::exchange(packed_, packed_ + bytes * count);
      local_stride = bytes;
    }
    if (count > 1 && stride == bytes && local_stride == bytes) bytes *= std::exchange(count, 1);
    if (count == 1) stride = local_stride = 0;
    while (count > 0 && bytes > 0) {
      std::size_t taken = 1;
      if (bytes > kLongRow) {
        if (!flush()) return false;
        const Patch row(local, offset, bytes);
        (is_untyped_ ? row.untyped() : row).cut([&](const Piece& piece) {
          going_ = emit_(piece);
          return going_;
        });
      } else {
        if (room() < bytes && !flush()) return false;
        taken = std::min(count, room() / bytes);
        rows_.push_back({{offset, stride, std::uint32_t(bytes), std::uint32_t(taken)}, local, local_stride});
        bytes_ += bytes * taken;
      }
      count -= taken;
      local += taken * local_stride;
      offset += taken * stride;
    }
    return going_;
  }

  bool flush() {
    if (going_ && !rows_.empty()) going_ = emit_({rows_, std::uint32_t(bytes_)});
    rows_.clear();
    bytes_ = 0;
    return going_;
  }

 private:
  static constexpr std::size_t kLongRow = kMaxPayload / 4;  // Longer rows travel on their own.
  std::size_t room() const {
    return kMaxPayload - std::min(kMaxPayload, round_up((rows_.size() + 1) * sizeof(Run), 16) + bytes_);
  }

  const std::function<bool(const Piece&)>& emit_;
  std::byte* packed_;
  const bool is_untyped_;
  std::vector<Rows>& rows_;
  std::size_t bytes_ = 0;
  bool going_ = true;
};

bool is_empty(const ferry_shape& shape) {
  return std::find(shape.count, shape.count + shape.dimensions, 0) != shape.count + shape.dimensions;
}

// Wide enough that no sum of 64-bit terms overflows. Products are capped before they are added.
using Wide = unsigned __int128;
Wide capped(Wide value) { return std::min<Wide>(value, UINT64_MAX); }

[[gnu::cold]] Status out_of_bounds(Wide reach, std::uint64_t size) {
  if (reach > UINT64_MAX / 2) return explain(FERRY_ERR_BOUNDS, "its offset, sizes or strides overflow");
  return explain(FERRY_ERR_BOUNDS, "it reaches to byte " + std::to_string(std::uint64_t(reach)) +
                                       ", but the target's part has " + std::to_string(size));
}

}  // namespace

// ---- Piece ----

Piece::Piece(std::span<const Rows> some, std::uint32_t total) : rows(some), bytes(total) {
  const auto is_alike = [&](const Rows& row) {
    return row.remote.count == 1 && row.remote.bytes == some[0].remote.bytes;
  };
  is_list = some.size() > 1 && some[0].remote.bytes <= kLongestListedRow && std::ranges::all_of(some, is_alike);
}

void Piece::gather(std::byte* data) const {
  for_each_row([&](const std::byte* from, std::uint64_t, std::size_t size) {
    copy_row(std::exchange(data, data + size), from, size);
  });
}

void Piece::unpack(const std::byte* data) const {
  for_each_row(
      [&](std::byte* to, std::uint64_t, std::size_t size) { copy_row(to, std::exchange(data, data + size), size); });
}

// ---- WholeVector ----

StripeSet WholeVector::stripes(SegmentId segment) const {
  if (rows.size() > kRowsForAllStripes) return stripes_of(segment, offset + survey.begin, survey.end - survey.begin);
  StripeSet set = 0;
  for (const ferry_piece& row : rows) set |= stripes_of(segment, offset + row.offset, row.bytes);
  return set;
}

bool WholeVector::may_overlap(const std::byte* part) const {
  const std::uint64_t start = std::uintptr_t(part) + offset, vector = std::uintptr_t(rows.data());
  const ByteRange remote{{}, start + survey.begin, start + survey.end}, local{{}, survey.local_begin, survey.local_end};
  const ByteRange itself{{}, vector, vector + rows.size_bytes()};
  return remote.overlaps(local) || itself.overlaps(remote) || itself.overlaps(local);
}

// ---- Patch ----

Status Patch::check_rows(std::uint64_t size, std::size_t element, std::size_t alignment) const {
  Wide reach = offset_;
  std::size_t lengths = 0, offsets = offset_;  // Or-ed together.
  bool null = false;
  const auto include = [&](const void* local, Wide offset, Wide span) {
    reach = std::max(reach, offset + span);
    null |= local == nullptr && span > 0;
  };
  if (is_vector_) {
    lengths = survey_.lengths, offsets |= survey_.offsets;
    reach += (lengths | survey_.offsets) > UINT64_MAX / 2 ? UINT64_MAX : survey_.reach;
    null = survey_.local_begin == 0;
  } else if (shape_ == nullptr) {
    lengths = bytes_;
    include(local_, offset_, bytes_);
  } else if (shape_->dimensions < 1 || shape_->dimensions > 8) {
    return explain(FERRY_ERR_ARGUMENT, "a shape has 1 to 8 dimensions");
  } else if (!is_empty(*shape_)) {
    lengths = shape_->count[0];
    Wide span = lengths, local_span = lengths, total = lengths;
    for (int d = 1; d < shape_->dimensions; ++d) {
      const Wide steps = shape_->count[d] - 1;
      span += capped(steps * shape_->remote_stride[d]);
      local_span += capped(steps * shape_->local_stride[d]);
      total = capped(total * shape_->count[d]);
      if (steps > 0) offsets |= shape_->remote_stride[d];
    }
    if (std::max(local_span, total) > UINT64_MAX / 2) return out_of_bounds(UINT64_MAX, size);
    include(local_, offset_, span);
  }
  if (reach > size) return out_of_bounds(reach, size);
  if (null) return explain(FERRY_ERR_ARGUMENT, "the local buffer is null");
  if ((lengths & (element - 1)) != 0) return explain(FERRY_ERR_ARGUMENT, "a length is not a whole number of elements");
  if ((offsets & (alignment - 1)) != 0) return explain(FERRY_ERR_ARGUMENT, "an offset or a stride is misaligned");
  return FERRY_OK;
}

std::uint64_t Patch::bytes_in_rows() const {
  std::uint64_t bytes = shape_ != nullptr;
  for (int d = 0; shape_ != nullptr && d < shape_->dimensions; ++d) bytes *= shape_->count[d];
  return bytes + survey_.bytes;
}

std::pair<std::uint64_t, std::uint64_t> Patch::hull_of_rows() const {
  if (survey_.bytes > 0) return {offset_ + survey_.begin, offset_ + survey_.end};
  if (shape_ == nullptr || is_empty(*shape_)) return {UINT64_MAX, 0};
  std::uint64_t end = offset_ + shape_->count[0];
  for (int d = 1; d < shape_->dimensions; ++d) end += (shape_->count[d] - 1) * shape_->remote_stride[d];
  return {offset_, end};
}

std::uint64_t Patch::runs() const {
  if (is_vector_) return pieces_.size();
  if (shape_ != nullptr && is_empty(*shape_)) return 0;
  std::uint64_t runs = 1;
  for (int d = 2; shape_ != nullptr && d < shape_->dimensions; ++d) runs *= shape_->count[d];
  return runs;
}

bool Patch::may_overlap(const std::byte* part) const {
  if (is_one_row()) return intersect(local_, bytes_, part + offset_, bytes_);
  if (is_vector_) {
    if (survey_.bytes == 0) return false;
    const std::byte* const first = part + offset_ + survey_.begin;
    const std::size_t span = survey_.end - survey_.begin;
    const auto overlaps = [&](const ferry_piece& piece) { return intersect(piece.local, piece.bytes, first, span); };
    return survey_.local_begin < std::uintptr_t(first) + span && std::uintptr_t(first) < survey_.local_end &&
           std::ranges::any_of(pieces_, overlaps);
  }
  if (is_empty(*shape_)) return false;
  std::size_t local_span = shape_->count[0], remote_span = shape_->count[0];
  for (int d = 1; d < shape_->dimensions; ++d) {
    local_span += (shape_->count[d] - 1) * shape_->local_stride[d];
    remote_span += (shape_->count[d] - 1) * shape_->remote_stride[d];
  }
  return intersect(local_, local_span, part + offset_, remote_span);
}

bool Patch::rows_may_overlap_locally() const {
  const auto reaches = [](const ferry_piece& piece, const ferry_piece& next) {
    return std::uintptr_t(piece.local) + piece.bytes > std::uintptr_t(next.local);
  };
  // Most vectors ascend, and those of Global Arrays' gathers descend. Only the others are sorted.
  if (!survey_.ascends_locally && std::adjacent_find(pieces_.rbegin(), pieces_.rend(), reaches) != pieces_.rend()) {
    std::vector<ferry_piece> sorted(pieces_.begin(), pieces_.end());
    std::erase_if(sorted, [](const ferry_piece& piece) { return piece.bytes == 0; });
    std::ranges::sort(sorted, {}, &ferry_piece::local);
    return std::ranges::adjacent_find(sorted, reaches) != sorted.end();
  }
  if (shape_ == nullptr || is_empty(*shape_)) return false;
  // Rows are apart if each stride steps over all that the shorter strides span.
  const auto& [dimensions, count, stride, remote_stride] = *shape_;
  for (int d = 1; d < dimensions; ++d) {
    std::size_t span = count[0];
    for (int inner = 1; inner < dimensions; ++inner)
      if (inner != d && stride[inner] <= stride[d]) span += (count[inner] - 1) * stride[inner];
    if (count[d] > 1 && stride[d] < span) return true;
  }
  return false;
}

void Patch::cut_rows(const std::function<bool(const Piece&)>& emit, std::vector<Rows>* room) const {
  std::vector<Rows> own;
  if (room == nullptr) room = &own;
  room->reserve(std::min(runs(), kMostRuns));  // A piece holds each of the patch's runs at most once.
  Cutter cutter(emit, *room, is_packed_ ? local_ : nullptr, is_untyped_);
  if (survey_.has_one_length && survey_.bytes > 0 && survey_.lengths <= kLongestListedRow)
    return cutter.add_list(offset_, pieces_);
  for (const ferry_piece& piece : pieces_)
    if (!cutter.add(writable(piece.local), 0, offset_ + piece.offset, 0, piece.bytes, 1)) return;
  if (shape_ != nullptr && !is_empty(*shape_)) {
    // Dimension 1 makes the runs, and the outer ones count like an odometer.
    const ferry_shape& shape = *shape_;
    const bool flat = shape.dimensions == 1;
    std::size_t index[8] = {};
    for (int turned = 0; turned < shape.dimensions;) {
      std::size_t local = 0, remote = offset_;
      for (int d = 2; d < shape.dimensions; ++d) {
        local += index[d] * shape.local_stride[d];
        remote += index[d] * shape.remote_stride[d];
      }
      if (!cutter.add(local_ + local, flat ? 0 : shape.local_stride[1], remote, flat ? 0 : shape.remote_stride[1],
                      shape.count[0], flat ? 1 : shape.count[1]))
        return;
      for (turned = 2; turned < shape.dimensions && ++index[turned] == shape.count[turned];) index[turned++] = 0;
    }
  }
  cutter.flush();
}

}  // namespace ferry
