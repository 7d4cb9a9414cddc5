#include "lib/rma/packed_copy.h"

namespace ferry {

PackedCopy::PackedCopy(const Patch& original)
    : original_(original),
      bytes_(std::make_unique_for_overwrite<std::byte[]>(original.bytes())),
      pieces_(original.pieces_.begin(), original.pieces_.end()),
      patch_(original) {
  patch_.local_ = bytes_.get();
  if (original.shape_ != nullptr) {
    shape_ = *original.shape_;
    std::size_t stride = shape_.count[0];
    for (int d = 1; d < shape_.dimensions; ++d) {
      shape_.local_stride[d] = stride;
      stride *= shape_.count[d];
    }
    patch_.shape_ = &shape_;
  }
  std::byte* next = bytes_.get();
  for (ferry_piece& piece : pieces_) {
    piece.local = next;
    next += piece.bytes;
  }
  patch_.pieces_ = pieces_;
}

void PackedCopy::read_original() {
  std::byte* next = bytes_.get();
  original_.cut([&](const Piece& piece) {
    piece.for_each_row([&](const std::byte* from, std::uint64_t, std::size_t bytes) {
      std::memcpy(next, from, bytes);
      next += bytes;
    });
    return true;
  });
}

void PackedCopy::write_original() const {
  const std::byte* next = bytes_.get();
  original_.cut([&](const Piece& piece) {
    piece.unpack(next);
    next += piece.bytes;
    return true;
  });
}

}  // namespace ferry
