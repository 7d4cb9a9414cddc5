// The Fortran calls that take an array, which may be any section: a(8:1:-2), atoms%charge, z%im, or a name for one.

#include <cstring>
#include <new>

#include "section.h"

namespace {

// Only the library can set ferry_last_error, so it is asked for what it cannot give. That fails a pool too.
ferry_status no_memory() {
  void* never;
  ferry_buffer_alloc(std::size_t(1) << 60, &never);
  return FERRY_ERR_NO_MEMORY;
}

// Calls vector(pieces, count) or strided(base, shape).
template <class Vector, class Strided>
ferry_status transfer(const Section& section, Vector vector, Strided strided) try {
  if (section.needs_pieces()) {
    const auto pieces = section.pieces();
    return vector(pieces.data(), pieces.size());
  }
  const ferry_shape shape = section.shape();
  return strided(section.base(), &shape);
} catch (const std::bad_alloc&) {
  return no_memory();
}

ferry_status put(ferry_address to, const Section& from, ferry_request* request) {
  return transfer(
      from, [&](auto... all) { return ferry_put_vector(to, all..., request); },
      [&](auto... all) { return ferry_put_strided(to, all..., request); });
}

ferry_status put_signal(ferry_address to, const Section& from, ferry_address signal, std::int64_t value,
                        const int* chosen) {
  const ferry_signal_op op = chosen != nullptr ? ferry_signal_op(*chosen) : FERRY_SIGNAL_SET;
  return transfer(
      from, [&](auto... all) { return ferry_put_signal_vector(to, all..., signal, value, op); },
      [&](auto... all) { return ferry_put_signal_strided(to, all..., signal, value, op); });
}

ferry_status get(const Section& to, ferry_address from, ferry_request* request) {
  return transfer(
      to, [&](auto... all) { return ferry_get_vector(from, all..., request); },
      [&](void* base, const ferry_shape* shape) { return ferry_get_strided(base, from, shape, request); });
}

ferry_status accumulate(ferry_address to, const Section& from, ferry_type type, const void* scale,
                        ferry_request* request) {
  return transfer(
      from, [&](auto... all) { return ferry_accumulate_vector(to, all..., type, scale, request); },
      [&](auto... all) { return ferry_accumulate_strided(to, all..., type, scale, request); });
}

ferry_status combine(ferry_address to, const Section& from, ferry_type type, int reduction) {
  return transfer(
      from, [&](auto... all) { return ferry_combine_vector(to, all..., type, ferry_reduction(reduction), nullptr); },
      [&](auto... all) { return ferry_combine_strided(to, all..., type, ferry_reduction(reduction), nullptr); });
}

// As in typed.inc.
enum Scattered : int { kGather, kScatter, kAccumulate, kCombine };

// `elements` has the count of each of the three arrays, and `last` points to the scale or the reduction.
ferry_status scattered(Scattered call, ferry_segment segment, const CFI_cdesc_t& ranks, const CFI_cdesc_t& offsets,
                       const CFI_cdesc_t& values, const std::int64_t* elements, ferry_type type, const void* last) {
  const Packed which(ranks, elements[0]), where(offsets, elements[1]), local(values, elements[2]);
  ferry_addresses addresses{segment, nullptr, nullptr, 1};  // Refused.
  // With one more dimension than the ranks, the values have a row for each address along their first, unless they have
  // just one element for each.
  const bool has_rows = values.rank == ranks.rank + 1 && elements[2] != elements[0];
  const std::int64_t row = has_rows ? std::max<std::int64_t>(values.dim[0].extent, 0) : 1;
  const std::size_t bytes = row * values.elem_len;
  if (elements[0] >= 0 && elements[0] == elements[1] && elements[0] * row == elements[2]) {
    if (elements[2] > 0 && !(which.data() && where.data() && local.data())) return no_memory();
    addresses = {segment, static_cast<int*>(which.data()), static_cast<size_t*>(where.data()), size_t(elements[0])};
  }
  if (call == kScatter) return ferry_scatter(addresses, local.data(), bytes);
  const auto reduction = call == kCombine ? ferry_reduction(*static_cast<const int*>(last)) : FERRY_SUM;
  if (call != kGather && row != 1)
    return ferry_scatter_rows(addresses, local.data(), bytes, type, reduction, call == kCombine ? nullptr : last);
  if (call == kAccumulate) return ferry_scatter_accumulate(addresses, local.data(), type, last);
  if (call == kCombine) return ferry_scatter_combine(addresses, local.data(), type, reduction);
  const ferry_status status = ferry_gather(local.data(), addresses, bytes);
  if (status == FERRY_OK) local.unpack();
  return status;
}

ferry_status saved_read(const ferry_saved* saved, int index, int rank, std::size_t offset, const Section& into) try {
  if (!into.valid()) return ferry_saved_read(saved, index, rank, offset, nullptr, 1);  // Refused.
  const auto pieces = into.pieces();
  const std::size_t bytes = pieces.empty() ? 0 : pieces.back().offset + pieces.back().bytes;
  if (pieces.size() <= 1) return ferry_saved_read(saved, index, rank, offset, into.base(), bytes);

  std::vector<std::byte> packed(bytes + 1);  // Never null.
  const ferry_status status = ferry_saved_read(saved, index, rank, offset, packed.data(), bytes);
  if (status != FERRY_OK) return status;
  for (const ferry_piece& piece : pieces) std::memcpy(piece.local, &packed[piece.offset], piece.bytes);
  return FERRY_OK;
} catch (const std::bad_alloc&) {
  return no_memory();
}

ferry_status round_section(const CFI_cdesc_t& values, std::int64_t elements, ferry_type type, double quantum) {
  const Packed local(values, elements);
  const ferry_status status = ferry_round(local.data(), local.bytes() / values.elem_len, type, quantum);
  if (status == FERRY_OK) local.unpack();
  return status;
}

using Array = const CFI_cdesc_t*;
using Address = const ferry_address*;
using Count = std::int64_t;
using Request = ferry_request*;

// How the descriptor begins that gfortran, since version 8, passes to a procedure that is not bind(c).
struct GfortranArray {
  void* base;
  std::ptrdiff_t offset;
  std::size_t element_bytes;
  int version;
  signed char rank, type;
  short attribute;
  std::ptrdiff_t span;  // The bytes that a stride of 1 stands for.
  std::ptrdiff_t first_stride, first_lower_bound, first_upper_bound;
};

}  // namespace

// The next two are for arrays.F90. gfortran 12 finds the start of p(2:3) as if the span were an element's size, and
// nothing shows whether this is such a section or all of p. For transpose(atoms%charge) it passes the atoms
// themselves, and nothing shows which component was meant. If they are polymorphic, even their size is not shown.
extern "C" int ferry_fortran_points_to_components_(const GfortranArray* values, const int* element_bytes) {
  constexpr signed char kDerivedType = 5;
  return values->rank > 0 && (values->span != *element_bytes || values->element_bytes != std::size_t(*element_bytes) ||
                              values->type == kDerivedType);
}

// gfortran numbers the elements of a packed copy from 0, and those of the caller's own array from 1.
extern "C" int ferry_fortran_looks_packed_(const GfortranArray* values) {
  return values->rank > 0 && values->first_lower_bound != 1;
}

// For allocation.F90. The first is core.f90's ferry_alloc, which only gfortran names so.
[[gnu::weak]] void core_alloc(const void*, void*, const void*, const void*, const void*, const void*,
                              int*) __asm__("__ferry_core_MOD_ferry_alloc");
extern "C" [[gnu::visibility("default")]] void ferry_fortran_alloc_(const void* bytes, void* segment,
                                                                    const void* mirrored, const void* sums,
                                                                    const void* quantum, const GfortranArray* group,
                                                                    int* stat) {
  // Without an address it may be empty, unallocated or absent, and its bounds mean nothing. All are refused as empty.
  if (group == nullptr || group->base != nullptr)
    return core_alloc(bytes, segment, mirrored, sums, quantum, group, stat);
  GfortranArray empty{};
  empty.base = &empty, empty.first_stride = 1, empty.first_upper_bound = -1;
  core_alloc(bytes, segment, mirrored, sums, quantum, &empty, stat);
}
// The program's flags choose the name. These are for -fno-underscoring and -fsecond-underscore.
extern "C" {
[[gnu::visibility("default"), gnu::alias("ferry_fortran_alloc_")]] decltype(ferry_fortran_alloc_) ferry_fortran_alloc;
[[gnu::visibility("default"), gnu::alias("ferry_fortran_alloc_")]] decltype(ferry_fortran_alloc_)
    alloc_with_second_underscore __asm__("ferry_fortran_alloc__");
}

// What typed.inc declares, for one type. An optional argument that is absent is null.
#define FERRY_EXPORT extern "C" [[gnu::visibility("default")]] void
#define FERRY_CALLS_ON(name, type)                                                                                 \
  FERRY_EXPORT ferry_fortran_put_##name(Address to, Array values, Count elements, Request request, Array within,   \
                                        int* stat) noexcept {                                                      \
    ferry_fortran_insist_without(stat);                                                                            \
    ferry_fortran_report(put(*to, {*values, within, elements}, request), stat);                                    \
  }                                                                                                                \
  FERRY_EXPORT ferry_fortran_put_signal_##name(Address to, Array values, Count elements, Address signal,           \
                                               Count value, const int* op, Array within, int* stat) noexcept {     \
    ferry_fortran_insist_without(stat);                                                                            \
    ferry_fortran_report(put_signal(*to, {*values, within, elements}, *signal, value, op), stat);                  \
  }                                                                                                                \
  FERRY_EXPORT ferry_fortran_get_##name(Array values, Count elements, Address from, Request request, Array within, \
                                        int* stat) noexcept {                                                      \
    ferry_fortran_insist_without(stat);                                                                            \
    ferry_fortran_report(get({*values, within, elements}, *from, request), stat);                                  \
  }                                                                                                                \
  FERRY_EXPORT ferry_fortran_accumulate_##name(Address to, Array values, Count elements, Request request,          \
                                               const void* scale, Array within, int* stat) noexcept {              \
    ferry_fortran_insist_without(stat);                                                                            \
    ferry_fortran_report(accumulate(*to, {*values, within, elements}, type, scale, request), stat);                \
  }                                                                                                                \
  FERRY_EXPORT ferry_fortran_combine_##name(Address to, Array values, Count elements, int reduction, Array within, \
                                            int* stat) noexcept {                                                  \
    ferry_fortran_insist_without(stat);                                                                            \
    ferry_fortran_report(combine(*to, {*values, within, elements}, type, reduction), stat);                        \
  }                                                                                                                \
  FERRY_EXPORT ferry_fortran_scattered_##name(Scattered call, ferry_segment segment, Array ranks, Array offsets,   \
                                              Array values, const Count* elements, const void* last,               \
                                              int* stat) noexcept {                                                \
    ferry_fortran_insist_without(stat);                                                                            \
    ferry_fortran_report(scattered(call, segment, *ranks, *offsets, *values, elements, type, last), stat);         \
  }                                                                                                                \
  FERRY_EXPORT ferry_fortran_round_##name(Array values, Count elements, double quantum, int* stat) noexcept {      \
    ferry_fortran_report(round_section(*values, elements, type, quantum), stat);                                   \
  }                                                                                                                \
  FERRY_EXPORT ferry_fortran_saved_read_##name(const ferry_saved* saved, int index, int rank, size_t offset,       \
                                               Array values, Count elements, int* stat) noexcept {                 \
    ferry_fortran_report(saved_read(saved, index, rank, offset, {*values, nullptr, elements}), stat);              \
  }

FERRY_CALLS_ON(int32, FERRY_INT32)
FERRY_CALLS_ON(int64, FERRY_INT64)
FERRY_CALLS_ON(float, FERRY_FLOAT)
FERRY_CALLS_ON(double, FERRY_DOUBLE)
FERRY_CALLS_ON(complex_float, FERRY_COMPLEX_FLOAT)
FERRY_CALLS_ON(complex_double, FERRY_COMPLEX_DOUBLE)
