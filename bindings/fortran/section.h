// A Fortran array as the calls see it.
#pragma once

#include FERRY_FORTRAN_DESCRIPTORS

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <new>
#include <vector>

#include "ferry.h"

// These are in core.f90.
extern "C" void ferry_fortran_insist_without(int* stat);
extern "C" void ferry_fortran_report(int status, int* stat);

// A local section, laid over remote bytes. Axes that continue each other on both sides are joined.
class Section {
 public:
  // Without `within`, the remote elements follow each other. With it, they begin an array of that shape.
  // A negative number of `elements` refuses the array, whatever the descriptor says.
  Section(const CFI_cdesc_t& values, const CFI_cdesc_t* within, std::int64_t elements)
      : base_(static_cast<std::byte*>(values.base_addr)) {
    valid_ = elements >= 0 && (within == nullptr || within->dim[0].extent == values.rank);
    axes_[0] = {values.elem_len, 1, 1};
    std::size_t remote_stride = values.elem_len;
    for (int d = 0; valid_ && d < values.rank; ++d) {
      // A last extent of -1 marks an array of assumed size. gfortran gives a(5:2) one of -2.
      const CFI_index_t extent = values.dim[d].extent;
      const CFI_index_t count = extent < 0 && (extent != -1 || d + 1 < values.rank) ? 0 : extent;
      const CFI_index_t room = within != nullptr ? element_of(*within, d) : count;
      add_axis({std::size_t(count), values.dim[d].sm, remote_stride});
      valid_ = count >= 0 && count <= room && !__builtin_mul_overflow(remote_stride, room, &remote_stride);
    }
  }

  bool valid() const { return valid_; }
  std::byte* base() const { return base_; }

  // A ferry_shape has no stride that runs backwards, and fewer axes than Fortran.
  bool needs_pieces() const {
    bool backwards = false;
    for (std::size_t d = 0; d < used_; ++d) backwards |= axes_[d].local_stride < 0;
    return valid_ && (backwards || used_ > std::size(ferry_shape{}.count));
  }

  // Has no dimensions, which the library refuses, unless the section is valid.
  ferry_shape shape() const {
    ferry_shape shape;  // To clear the unused dimensions would take as long as a short transfer.
    shape.dimensions = valid_ ? int(used_) : 0;
    for (int d = 0; d < shape.dimensions; ++d) {
      shape.count[d] = axes_[d].count;
      shape.local_stride[d] = axes_[d].local_stride;
      shape.remote_stride[d] = axes_[d].remote_stride;
    }
    return shape;
  }

  std::vector<ferry_piece> pieces() const {
    std::vector<ferry_piece> pieces;
    list(used_ - 1, base_, 0, pieces);
    return pieces;
  }

 private:
  struct Axis {
    std::size_t count;
    std::ptrdiff_t local_stride;
    std::size_t remote_stride;
  };

  static int element_of(const CFI_cdesc_t& list, int position) {
    return *reinterpret_cast<const int*>(static_cast<const std::byte*>(list.base_addr) + position * list.dim[0].sm);
  }

  void add_axis(const Axis& next) {
    Axis& last = axes_[used_ - 1];
    const bool continues = std::size_t(next.local_stride) == last.count * last.local_stride &&
                           next.remote_stride == last.count * last.remote_stride;
    if (next.count == 1 || continues)
      last.count *= next.count;
    else
      axes_[used_++] = next;
  }

  void list(std::size_t d, std::byte* local, std::size_t offset, std::vector<ferry_piece>& pieces) const {
    if (d == 0) return pieces.push_back({local, offset, axes_[0].count});
    const Axis& axis = axes_[d];
    for (std::size_t i = 0; i < axis.count; ++i)
      list(d - 1, local + std::ptrdiff_t(i) * axis.local_stride, offset + i * axis.remote_stride, pieces);
  }

  std::byte* base_;
  Axis axes_[CFI_MAX_RANK + 1];  // The first counts bytes.
  std::size_t used_ = 1;
  bool valid_;
};

// A section's elements, one after the other. One that cannot be had is a null pointer to one element, which the
// library refuses; in a collective, on all ranks.
class Packed {
 public:
  Packed(const CFI_cdesc_t& values, std::int64_t elements) : bytes_(values.elem_len) {
    const Section section(values, nullptr, elements);
    try {
      if (section.valid()) pack(section);
    } catch (const std::bad_alloc&) {
      pieces_.clear();
    }
  }

  [[nodiscard]] void* data() const { return data_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  void unpack() const {
    for (const ferry_piece& piece : pieces_) std::memcpy(piece.local, &copy_[piece.offset], piece.bytes);
  }

 private:
  void pack(const Section& section) {
    pieces_ = section.pieces();
    const std::size_t bytes = pieces_.empty() ? 0 : pieces_.back().offset + pieces_.back().bytes;
    if (pieces_.size() == 1 || bytes == 0) pieces_.clear();
    copy_.resize(pieces_.empty() ? 0 : bytes);
    for (const ferry_piece& piece : pieces_) std::memcpy(&copy_[piece.offset], piece.local, piece.bytes);
    data_ = pieces_.empty() ? section.base() : copy_.data();
    bytes_ = bytes;
  }

  void* data_ = nullptr;
  std::size_t bytes_;
  std::vector<ferry_piece> pieces_;  // Those that are in the copy.
  std::vector<std::byte> copy_;
};
