// Puts, gets and accumulates: contiguous, strided and vector, each blocking or not.
#include <algorithm>
#include <cstring>
#include <span>
#include <vector>

#include "armci/completion.h"
#include "armci/memory.h"
#include "armci/waiting.h"
#include "lib/api/for_armci.h"

namespace ferry::armci {
namespace {

struct Operation {
  enum { kPut, kGet, kAccumulate } kind;
  ferry_type type;
  const void* scale;

  // `offsets` is an address, or-ed with any strides. ferry takes misaligned elements only one row at a time.
  bool is_misaligned_at(std::size_t offsets) const {
    const bool has_short_words = type == FERRY_INT32 || type == FERRY_FLOAT || type == FERRY_COMPLEX_FLOAT;
    return kind == kAccumulate && (has_short_words ? offsets % 4 : offsets % 8) != 0;
  }
};
constexpr Operation kPut{Operation::kPut}, kGet{Operation::kGet};

Operation accumulate(int type, const void* scale) {
  static_assert(sizeof(long) == 8);
  constexpr ferry_type kTypes[] = {FERRY_INT32,  FERRY_INT64,         FERRY_FLOAT,
                                   FERRY_DOUBLE, FERRY_COMPLEX_FLOAT, FERRY_COMPLEX_DOUBLE};
  if (type < ARMCI_ACC_INT || type > ARMCI_ACC_DCP) fail("an accumulate of unknown type " + std::to_string(type));
  const bool unscaled = type == ARMCI_ACC_DBL && *static_cast<const double*>(scale) == 1;
  return {Operation::kAccumulate, kTypes[type], unscaled ? nullptr : scale};
}

struct Completion {
  bool blocking;
  armci_hdl_t* handle;
};
constexpr Completion kNow{true};
Completion later(armci_hdl_t* handle) { return {false, handle}; }

// Makes whichever of the three calls `operation` asks for.
[[gnu::always_inline]] inline int issue(const Operation& operation, int rank, Completion completion, auto put, auto get,
                                        auto add) {
  if (operation.kind == Operation::kGet) keep_mpi_moving();
  ferry_request request{};
  ferry_request* out = completion.blocking ? nullptr : &request;
  if (operation.kind == Operation::kGet)
    patiently([&] { return get(out); });
  else
    exactly_once(rank, [&] { return operation.kind == Operation::kPut ? put(out) : add(out); });
  if (request.id) remember(request, rank, completion.handle);
  return 0;
}

// Inlined into each caller, where the operation is known.
[[gnu::always_inline]] inline int contiguous(const Operation& operation, void* local, const void* remote, int bytes,
                                             int rank, Completion when) {
  if (bytes == 0) return 0;
  const ferry_address at = locate(remote, bytes, rank);
  const auto add = operation.is_misaligned_at(at.offset) ? ferry_accumulate_misaligned : ferry_accumulate;
  return issue(
      operation, rank, when, [&](ferry_request* out) { return ferry_put(at, local, bytes, out); },
      [&](ferry_request* out) { return ferry_get(local, at, bytes, out); },
      [&](ferry_request* out) { return add(at, local, bytes, operation.type, operation.scale, out); });
}

void row_by_row(const Operation& operation, char* local, const char* remote, const ferry_shape& shape, int dimension,
                int rank) {
  if (dimension == 0) {
    contiguous(operation, local, remote, shape.count[0], rank, kNow);
    return;
  }
  const std::ptrdiff_t local_stride = shape.local_stride[dimension], remote_stride = shape.remote_stride[dimension];
  for (std::ptrdiff_t i = 0; i < std::ptrdiff_t(shape.count[dimension]); ++i)
    row_by_row(operation, local + i * local_stride, remote + i * remote_stride, shape, dimension - 1, rank);
}

int with_levels(const Operation& operation, void* local, const int* local_stride, const void* remote,
                const int* remote_stride, const int* count, int levels, int rank, Completion when) {
  ferry_shape shape;
  if (levels < 0 || levels >= std::ssize(shape.count)) fail("a patch with " + std::to_string(levels) + " levels");
  shape.dimensions = 1;
  shape.count[0] = count[0];
  std::size_t strides = 0;  // Or-ed together.
  std::size_t span = count[0];
  bool runs_backwards = false;  // ferry has no negative strides.
  for (int level = 0; level < levels; ++level) {
    if (count[level + 1] == 0) return 0;
    if (count[level + 1] == 1) continue;
    if (count[level + 1] < 0) fail("a patch with a negative count");
    runs_backwards |= local_stride[level] < 0 || remote_stride[level] < 0;
    shape.count[shape.dimensions] = count[level + 1];
    shape.local_stride[shape.dimensions] = local_stride[level];
    shape.remote_stride[shape.dimensions++] = remote_stride[level];
    strides |= remote_stride[level];
    span += std::size_t(count[level + 1] - 1) * remote_stride[level];
  }
  if (shape.dimensions == 1 || count[0] == 0) return contiguous(operation, local, remote, count[0], rank, when);
  const ferry_address at = locate(remote, runs_backwards ? count[0] : span, rank);
  if (runs_backwards || operation.is_misaligned_at(at.offset | strides)) {
    row_by_row(operation, static_cast<char*>(local), static_cast<const char*>(remote), shape, shape.dimensions - 1,
               rank);
    return 0;
  }
  return issue(
      operation, rank, when, [&](ferry_request* out) { return ferry_put_strided(at, local, &shape, out); },
      [&](ferry_request* out) { return ferry_get_strided(local, at, &shape, out); },
      [&](ferry_request* out) {
        return ferry_accumulate_strided(at, local, &shape, operation.type, operation.scale, out);
      });
}

// Global Arrays makes these calls for contiguous patches too.
[[gnu::always_inline]] inline int strided(const Operation& operation, void* local, const int* local_stride,
                                          const void* remote, const int* remote_stride, const int* count, int levels,
                                          int rank, Completion when) {
  if (levels == 0) return contiguous(operation, local, remote, count[0], rank, when);
  return with_levels(operation, local, local_stride, remote, remote_stride, count, levels, rank, when);
}

// Each run of pieces in one allocation is one call.
int vector(const Operation& operation, const armci_giov_t* vectors, int count, int rank, Completion when) {
  ferry_address at{.rank = rank};
  std::vector<ferry_piece> run;
  const auto issue_run = [&] {
    if (run.empty()) return;
    issue(
        operation, rank, when, [&](ferry_request* out) { return ferry_put_vector(at, run.data(), run.size(), out); },
        [&](ferry_request* out) { return ferry_get_vector(at, run.data(), run.size(), out); },
        [&](ferry_request* out) {
          return ferry_accumulate_vector(at, run.data(), run.size(), operation.type, operation.scale, out);
        });
    run.clear();
  };
  for (const armci_giov_t& pieces : std::span(vectors, count)) {
    void **local = pieces.src_ptr_array, **remote = pieces.dst_ptr_array;
    if (operation.kind == Operation::kGet) std::swap(local, remote);
    if (run.empty() && pieces.bytes != 0) run.reserve(std::max(pieces.ptr_array_len, 0));
    for (int i = 0; i < pieces.ptr_array_len && pieces.bytes != 0; ++i) {
      const ferry_address piece = locate(remote[i], pieces.bytes, rank);
      if (operation.is_misaligned_at(piece.offset)) {
        issue_run();
        contiguous(operation, local[i], remote[i], pieces.bytes, rank, when);
        continue;
      }
      if (piece.segment.id != at.segment.id) issue_run();
      at.segment = piece.segment;
      run.push_back({local[i], piece.offset, static_cast<std::size_t>(pieces.bytes)});
    }
  }
  issue_run();
  return 0;
}

int put_value(auto value, void* to, int rank) { return contiguous(kPut, &value, to, sizeof value, rank, kNow); }

template <class Value>
Value get_value(void* from, int rank) {
  Value value;
  contiguous(kGet, &value, from, sizeof value, rank, kNow);
  return value;
}

// Calls copy(row, packed row, bytes) for each row, and returns the end of the packed ones. Where a row is one double,
// the compiler is shown that, since a call of memcpy would take ten times as long as the copy.
char* for_each_row(char* patch, int levels, const int* stride, const int* count, char* packed, auto copy) {
  auto copy_rows = [=](std::ptrdiff_t rows, std::ptrdiff_t step, std::ptrdiff_t bytes) mutable {
    for (std::ptrdiff_t i = 0; i < rows; ++i, packed += bytes) copy(patch + i * step, packed, bytes);
    return packed;
  };
  if (levels == 0) return copy_rows(1, 0, count[0]);
  if (levels == 1) return count[0] == 8 ? copy_rows(count[1], stride[0], 8) : copy_rows(count[1], stride[0], count[0]);
  for (std::ptrdiff_t i = 0; i < count[levels]; ++i)
    packed = for_each_row(patch + i * stride[levels - 1], levels - 1, stride, count, packed, copy);
  return packed;
}

}  // namespace
}  // namespace ferry::armci

using namespace ferry::armci;

int ARMCI_Put(void* from, void* to, int bytes, int rank) { return contiguous(kPut, from, to, bytes, rank, kNow); }
int ARMCI_Get(void* from, void* to, int bytes, int rank) { return contiguous(kGet, to, from, bytes, rank, kNow); }
int ARMCI_Acc(int type, void* scale, void* from, void* to, int bytes, int rank) {
  return contiguous(accumulate(type, scale), from, to, bytes, rank, kNow);
}
int ARMCI_NbPut(void* from, void* to, int bytes, int rank, armci_hdl_t* handle) {
  return contiguous(kPut, from, to, bytes, rank, later(handle));
}
int ARMCI_NbGet(void* from, void* to, int bytes, int rank, armci_hdl_t* handle) {
  return contiguous(kGet, to, from, bytes, rank, later(handle));
}
int ARMCI_NbAcc(int type, void* scale, void* from, void* to, int bytes, int rank, armci_hdl_t* handle) {
  return contiguous(accumulate(type, scale), from, to, bytes, rank, later(handle));
}

int ARMCI_PutS(void* from, int from_stride[], void* to, int to_stride[], int count[], int levels, int rank) {
  return strided(kPut, from, from_stride, to, to_stride, count, levels, rank, kNow);
}
int ARMCI_GetS(void* from, int from_stride[], void* to, int to_stride[], int count[], int levels, int rank) {
  return strided(kGet, to, to_stride, from, from_stride, count, levels, rank, kNow);
}
int ARMCI_AccS(int type, void* scale, void* from, int from_stride[], void* to, int to_stride[], int count[], int levels,
               int rank) {
  return strided(accumulate(type, scale), from, from_stride, to, to_stride, count, levels, rank, kNow);
}
int ARMCI_NbPutS(void* from, int from_stride[], void* to, int to_stride[], int count[], int levels, int rank,
                 armci_hdl_t* handle) {
  return strided(kPut, from, from_stride, to, to_stride, count, levels, rank, later(handle));
}
int ARMCI_NbGetS(void* from, int from_stride[], void* to, int to_stride[], int count[], int levels, int rank,
                 armci_hdl_t* handle) {
  return strided(kGet, to, to_stride, from, from_stride, count, levels, rank, later(handle));
}
int ARMCI_NbAccS(int type, void* scale, void* from, int from_stride[], void* to, int to_stride[], int count[],
                 int levels, int rank, armci_hdl_t* handle) {
  return strided(accumulate(type, scale), from, from_stride, to, to_stride, count, levels, rank, later(handle));
}

// A rank's writes to one target apply in order.
int ARMCI_Put_flag(void* from, void* to, int bytes, int* flag, int value, int rank) {
  contiguous(kPut, from, to, bytes, rank, kNow);
  return put_value(value, flag, rank);
}
int ARMCI_PutS_flag(void* from, int from_stride[], void* to, int to_stride[], int count[], int levels, int* flag,
                    int value, int rank) {
  strided(kPut, from, from_stride, to, to_stride, count, levels, rank, kNow);
  return put_value(value, flag, rank);
}

int ARMCI_PutV(armci_giov_t* vectors, int count, int rank) { return vector(kPut, vectors, count, rank, kNow); }
int ARMCI_GetV(armci_giov_t* vectors, int count, int rank) { return vector(kGet, vectors, count, rank, kNow); }
int ARMCI_AccV(int type, void* scale, armci_giov_t* vectors, int count, int rank) {
  return vector(accumulate(type, scale), vectors, count, rank, kNow);
}
int ARMCI_NbPutV(armci_giov_t* vectors, int count, int rank, armci_hdl_t* handle) {
  return vector(kPut, vectors, count, rank, later(handle));
}
int ARMCI_NbGetV(armci_giov_t* vectors, int count, int rank, armci_hdl_t* handle) {
  return vector(kGet, vectors, count, rank, later(handle));
}
int ARMCI_NbAccV(int type, void* scale, armci_giov_t* vectors, int count, int rank, armci_hdl_t* handle) {
  return vector(accumulate(type, scale), vectors, count, rank, later(handle));
}

// A blocking put returns as soon as its value is copied, so it serves for the non-blocking forms too.
int ARMCI_PutValueInt(int value, void* to, int rank) { return put_value(value, to, rank); }
int ARMCI_PutValueLong(long value, void* to, int rank) { return put_value(value, to, rank); }
int ARMCI_PutValueFloat(float value, void* to, int rank) { return put_value(value, to, rank); }
int ARMCI_PutValueDouble(double value, void* to, int rank) { return put_value(value, to, rank); }
int ARMCI_NbPutValueInt(int value, void* to, int rank, armci_hdl_t*) { return put_value(value, to, rank); }
int ARMCI_NbPutValueLong(long value, void* to, int rank, armci_hdl_t*) { return put_value(value, to, rank); }
int ARMCI_NbPutValueFloat(float value, void* to, int rank, armci_hdl_t*) { return put_value(value, to, rank); }
int ARMCI_NbPutValueDouble(double value, void* to, int rank, armci_hdl_t*) { return put_value(value, to, rank); }
int ARMCI_GetValueInt(void* from, int rank) { return get_value<int>(from, rank); }
long ARMCI_GetValueLong(void* from, int rank) { return get_value<long>(from, rank); }
float ARMCI_GetValueFloat(void* from, int rank) { return get_value<float>(from, rank); }
double ARMCI_GetValueDouble(void* from, int rank) { return get_value<double>(from, rank); }

void armci_write_strided(void* patch, int levels, int stride[], int count[], char* packed) {
  for_each_row(static_cast<char*>(patch), levels, stride, count, packed,
               [](const char* row, char* to, std::size_t bytes) { std::memmove(to, row, bytes); });
}

void armci_read_strided(void* patch, int levels, int stride[], int count[], char* packed) {
  for_each_row(static_cast<char*>(patch), levels, stride, count, packed,
               [](char* row, const char* from, std::size_t bytes) { std::memcpy(row, from, bytes); });
}

FERRY_ARMCI_TRANSFER_CALLS(FERRY_ARMCI_ALIAS)
