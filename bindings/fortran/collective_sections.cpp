// The Fortran collectives that take an array, which may be any section.
#include "section.h"

// As in src/lib/api/typed_collectives.h.
extern "C" ferry_status ferry_broadcast_typed(const int*, int, uint64_t, void*, size_t, int);
extern "C" ferry_status ferry_allgather_typed(const int*, int, uint64_t, const void*, void*, size_t);

namespace {

struct Group {
  const int* ranks;
  int count;  // Negative for the whole job.
};

ferry_status allreduce(const Group& group, const Packed& values, std::size_t element_bytes, ferry_type type,
                       ferry_reduction reduction) {
  const std::size_t count = values.bytes() / element_bytes;
  const ferry_status status =
      group.count < 0 ? ferry_allreduce(values.data(), count, type, reduction)
                      : ferry_allreduce_group(group.ranks, group.count, values.data(), count, type, reduction);
  values.unpack();
  return status;
}

ferry_status broadcast(const Group& group, const Packed& values, ferry_type type, int root) {
  const ferry_status status =
      ferry_broadcast_typed(group.ranks, group.count, 1 + type, values.data(), values.bytes(), root);
  values.unpack();
  return status;
}

ferry_status allgather(const Group& group, const Packed& mine, const Packed& all, ferry_type type) {
  const bool fits = all.bytes() == mine.bytes() * (group.count < 0 ? ferry_size() : group.count);
  const ferry_status status = ferry_allgather_typed(group.ranks, group.count, 1 + type, mine.data(),
                                                    fits ? all.data() : nullptr, fits ? mine.bytes() : 1);
  all.unpack();
  return status;
}

using Array = const CFI_cdesc_t*;
using Count = std::int64_t;

}  // namespace

// What collectives.inc declares, for one type.
#define FERRY_EXPORT extern "C" [[gnu::visibility("default")]] void
#define FERRY_COLLECTIVES_ON(name, type)                                                                               \
  FERRY_EXPORT ferry_fortran_allreduce_##name(const int* group, int members, Array values, Count elements,             \
                                              ferry_reduction reduction, int* stat) noexcept {                         \
    ferry_fortran_report(allreduce({group, members}, {*values, elements}, values->elem_len, type, reduction), stat);   \
  }                                                                                                                    \
  FERRY_EXPORT ferry_fortran_broadcast_##name(const int* group, int members, Array values, Count elements, int root,   \
                                              int* stat) noexcept {                                                    \
    ferry_fortran_report(broadcast({group, members}, {*values, elements}, type, root), stat);                          \
  }                                                                                                                    \
  FERRY_EXPORT ferry_fortran_allgather_##name(const int* group, int members, Array mine, Count my_elements, Array all, \
                                              Count elements, int* stat) noexcept {                                    \
    ferry_fortran_report(allgather({group, members}, {*mine, my_elements}, {*all, elements}, type), stat);             \
  }

FERRY_COLLECTIVES_ON(int32, FERRY_INT32)
FERRY_COLLECTIVES_ON(int64, FERRY_INT64)
FERRY_COLLECTIVES_ON(float, FERRY_FLOAT)
FERRY_COLLECTIVES_ON(double, FERRY_DOUBLE)
FERRY_COLLECTIVES_ON(complex_float, FERRY_COMPLEX_FLOAT)
FERRY_COLLECTIVES_ON(complex_double, FERRY_COMPLEX_DOUBLE)
