// Bad input gets a clear error, and changes nothing.
#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

#define EXPECT_REFUSED(call, status) \
  EXPECT_STATUS(call, status);       \
  EXPECT_TRUE(names_the_call(#call)) << ferry_last_error()

bool names_the_call(std::string_view call) {
  return std::string_view(ferry_last_error()).find(call.substr(0, call.find('('))) != call.npos;
}

template <class Enum>
Enum unknown(int value) {
  Enum result;
  std::memcpy(&result, &value, sizeof result);
  return result;
}

TEST_P(OnEveryPath, TransfersOutOfBoundsAreRefusedWhole) {
  constexpr size_t kSize = 200'000;
  fill(kSize);
  Bytes local(kSize + 8, 1);
  void* pointer;
  for (const auto& [offset, bytes] :
       {std::pair{0ul, kSize + 8}, {8, kSize}, {kSize, 8}, {SIZE_MAX - 7, 16}, {16, SIZE_MAX - 7}, {1ul << 32, 8}}) {
    const ferry_piece pieces[] = {{local.data(), 0, 8}, {local.data(), offset, bytes}};
    EXPECT_REFUSED(ferry_put(at(offset), local.data(), bytes, nullptr), FERRY_ERR_BOUNDS);
    EXPECT_REFUSED(ferry_get(local.data(), at(offset), bytes, nullptr), FERRY_ERR_BOUNDS);
    EXPECT_REFUSED(ferry_accumulate(at(offset), local.data(), bytes, FERRY_INT64, nullptr, nullptr), FERRY_ERR_BOUNDS);
    EXPECT_REFUSED(ferry_access_begin(at(offset), bytes, FERRY_WRITE, &pointer), FERRY_ERR_BOUNDS);
    EXPECT_REFUSED(ferry_put_vector(at(0), pieces, 2, nullptr), FERRY_ERR_BOUNDS);
    EXPECT_REFUSED(ferry_get_vector(at(8), pieces, 2, nullptr), FERRY_ERR_BOUNDS);
    EXPECT_REFUSED(ferry_accumulate_vector(at(8), pieces, 2, FERRY_INT64, nullptr, nullptr), FERRY_ERR_BOUNDS);
  }
  EXPECT_REFUSED(ferry_fetch_add(at(kSize), FERRY_INT32, 1, nullptr, nullptr), FERRY_ERR_BOUNDS);
  EXPECT_REFUSED(ferry_lock(at(kSize)), FERRY_ERR_BOUNDS);
  EXPECT_TRUE(same_bits(local, Bytes(kSize + 8, 1)));
  expect_model();
}

TEST_P(OnEveryPath, ShapesThatOverflowAreRefused) {
  fill(4096);
  Bytes local(8192, 1);
  for (const ferry_shape& shape : {
           ferry_shape{2, {8, 513}, {0, 8}, {0, 8}},                   // The last row is outside.
           ferry_shape{2, {8, 3}, {0, 8}, {0, 1ul << 63}},             // The remote extent wraps round to 8.
           ferry_shape{2, {8, 3}, {0, 1ul << 63}, {0, 8}},             // So does the local one.
           ferry_shape{2, {8, 2}, {0, 8}, {0, SIZE_MAX - 7}},          // A negative stride.
           ferry_shape{3, {8, 1ul << 32, 1ul << 32}, {0, 0}, {0, 0}},  // The number of rows wraps round to 0.
       }) {
    EXPECT_REFUSED(ferry_put_strided(at(0), local.data(), &shape, nullptr), FERRY_ERR_BOUNDS);
    EXPECT_REFUSED(ferry_get_strided(local.data(), at(0), &shape, nullptr), FERRY_ERR_BOUNDS);
    EXPECT_REFUSED(ferry_accumulate_strided(at(0), local.data(), &shape, FERRY_INT64, nullptr, nullptr),
                   FERRY_ERR_BOUNDS);
  }
  for (int dimensions : {-1, 0, 9}) {
    const ferry_shape shape = {dimensions, {8, 1, 1, 1, 1, 1, 1, 1}};
    EXPECT_REFUSED(ferry_put_strided(at(0), local.data(), &shape, nullptr), FERRY_ERR_ARGUMENT);
  }
  EXPECT_TRUE(same_bits(local, Bytes(8192, 1)));
  expect_model();
}

TEST_P(OnEveryPath, MisalignedSumsAndAtomicsAreRefused) {
  fill(4096);
  Bytes local(256, 1);
  for (ferry_type type : kTypes) {
    const size_t size = size_of(type), half = alignment_of(type) / 2;
    const ferry_shape shape = {2, {size, 2}, {0, size}, {0, size + half}};
    const ferry_piece pieces[] = {{local.data(), 0, size}, {local.data(), 64 + half, size}};
    EXPECT_REFUSED(ferry_accumulate(at(half), local.data(), size, type, nullptr, nullptr), FERRY_ERR_ARGUMENT);
    EXPECT_REFUSED(ferry_accumulate(at(0), local.data(), size * 3 / 2, type, nullptr, nullptr), FERRY_ERR_ARGUMENT);
    EXPECT_REFUSED(ferry_accumulate_strided(at(0), local.data(), &shape, type, nullptr, nullptr), FERRY_ERR_ARGUMENT);
    EXPECT_REFUSED(ferry_accumulate_vector(at(0), pieces, 2, type, nullptr, nullptr), FERRY_ERR_ARGUMENT);
  }
  EXPECT_REFUSED(ferry_fetch_add(at(2), FERRY_INT32, 1, nullptr, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_swap(at(4), FERRY_INT64, 1, nullptr, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_compare_swap(at(0), FERRY_DOUBLE, 0, 1, nullptr, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_lock(at(4)), FERRY_ERR_ARGUMENT);
  expect_model();
}

TEST_P(OnEveryPath, NullsAndUnknownValuesAreRefused) {
  fill(4096);
  int64_t word = 1;
  size_t size;
  const ferry_piece no_data = {nullptr, 0, 8};
  EXPECT_REFUSED(ferry_put(at(0), nullptr, 8, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_get(nullptr, at(0), 8, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_put_strided(at(0), &word, nullptr, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_put_vector(at(0), nullptr, 1, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_put_vector(at(0), &no_data, 1, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_access_begin(at(0), 8, FERRY_READ, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_access_end(&word), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_pointer(at(0), nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_segment_size(segment, 0, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_buffer_alloc(8, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_buffer_free(&word), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_wait(nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_node_counters(nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_accumulate(at(0), &word, 8, unknown<ferry_type>(6), nullptr, nullptr), FERRY_ERR_ARGUMENT);
  for (int rank : {-1, ranks, INT32_MAX}) {
    EXPECT_REFUSED(ferry_put({segment, rank, 0}, &word, 8, nullptr), FERRY_ERR_ARGUMENT);
    EXPECT_REFUSED(ferry_segment_size(segment, rank, &size), FERRY_ERR_ARGUMENT);
    EXPECT_REFUSED(ferry_flush(rank), FERRY_ERR_ARGUMENT);
  }
  expect_model();
}

TEST_P(OnEveryPath, StaleHandlesAreRefused) {
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = unmirrored()};
  ferry_segment freed;
  int64_t word = 1;
  EXPECT_OK(ferry_alloc(4096, &options, &freed));
  EXPECT_OK(ferry_put({freed, target, 0}, &word, 8, nullptr));
  EXPECT_OK(ferry_free(freed));
  fill(4096);
  for (ferry_segment stale : {freed, ferry_segment{0}, ferry_segment{UINT64_MAX}}) {
    EXPECT_REFUSED(ferry_put({stale, target, 0}, &word, 8, nullptr), FERRY_ERR_ARGUMENT);
    EXPECT_REFUSED(ferry_get(&word, {stale, target, 0}, 8, nullptr), FERRY_ERR_ARGUMENT);
    EXPECT_REFUSED(ferry_seal(stale), FERRY_ERR_ARGUMENT);
    EXPECT_REFUSED(ferry_free(stale), FERRY_ERR_ARGUMENT);
  }
  ferry_request request, invented = {0x123456789};
  EXPECT_OK(ferry_get(&word, at(0), 8, &request));
  ferry_request copy = request;
  EXPECT_OK(ferry_wait(&request));
  if (copy.id != 0) {
    EXPECT_REFUSED(ferry_wait(&copy), FERRY_ERR_ARGUMENT);
  }
  EXPECT_REFUSED(ferry_wait(&invented), FERRY_ERR_ARGUMENT);
  EXPECT_NE(ferry_resume(&request), FERRY_OK) << "no atomic has timed out";
  expect_model();
}

TEST_F(InJob, BadCollectivesAreRefused) {
  ferry_segment segment;
  double values[2] = {};
  for (const ferry_alloc_options& options : {
           ferry_alloc_options{.size = 1},
           ferry_alloc_options{.size = sizeof(ferry_alloc_options), .sums = unknown<ferry_sums>(3)},
           ferry_alloc_options{.size = sizeof(ferry_alloc_options), .sums = FERRY_SUMS_EXACT, .quantum = 0.1},
           ferry_alloc_options{.size = sizeof(ferry_alloc_options), .sums = FERRY_SUMS_EXACT, .quantum = -1},
           ferry_alloc_options{.size = sizeof(ferry_alloc_options), .sums = FERRY_SUMS_EXACT, .quantum = NAN},
       }) {
    EXPECT_REFUSED(ferry_alloc(8, &options, &segment), FERRY_ERR_ARGUMENT);
  }
  const int twice[] = {me, me}, stranger[] = {me, ranks};
  EXPECT_REFUSED(ferry_alloc_group(twice, 2, 8, nullptr, &segment), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_alloc_group(stranger, 2, 8, nullptr, &segment), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_alloc_group(twice, 0, 8, nullptr, &segment), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_allreduce(values, 1, FERRY_COMPLEX_DOUBLE, FERRY_MAX), FERRY_ERR_ARGUMENT);
  EXPECT_REFUSED(ferry_allreduce(values, SIZE_MAX / 4, FERRY_DOUBLE, FERRY_SUM), FERRY_ERR_BOUNDS);
  EXPECT_REFUSED(ferry_init(), FERRY_ERR_STATE);
}

TEST_F(InJob, OneRanksBadArgumentRefusesTheCollectiveEverywhere) {
  ferry_segment segment;
  double value = 0;
  EXPECT_STATUS(ferry_alloc(8, nullptr, me == 0 ? nullptr : &segment), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_allreduce(me == 0 ? nullptr : &value, 1, FERRY_DOUBLE, FERRY_SUM), FERRY_ERR_ARGUMENT);
  ferry_segment freed;
  EXPECT_OK(ferry_alloc(8, nullptr, &freed));
  EXPECT_OK(ferry_free(freed));
  segment = allocate(8);
  for (const auto call : {ferry_free, ferry_seal, ferry_seal_firmly, ferry_unseal})
    for (const ferry_segment bad : {ferry_segment{0}, ferry_segment{0xdeadbeef}, ferry_segment{UINT64_MAX}, freed})
      EXPECT_STATUS(call(me == 0 ? bad : segment), FERRY_ERR_ARGUMENT);
}

TEST_F(InJob, AGroupsStaleHandleDoesNotWaitForTheWholeJob) {
  if (me != 0) return;
  ferry_segment segment;
  EXPECT_OK(ferry_alloc_group(&me, 1, 8, nullptr, &segment));
  EXPECT_OK(ferry_free(segment));
  EXPECT_REFUSED(ferry_free(segment), FERRY_ERR_ARGUMENT);
}

}  // namespace
}  // namespace ferry::test
