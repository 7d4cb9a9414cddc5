// Contiguous, strided and vector transfers give the reference's bits on every path.
#include <unistd.h>

#include <algorithm>
#include <cfenv>

#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

struct Patch {
  ferry_shape shape{};
  size_t local_bytes, remote_bytes;
};

// Rows do not overlap. Some dimensions are dense on one side or both, and unused strides hold nonsense.
Patch random_patch(Random& random, int dimensions, size_t unit, size_t longest_row) {
  Patch patch;
  ferry_shape& shape = patch.shape;
  shape.dimensions = dimensions;
  shape.local_stride[0] = shape.remote_stride[0] = SIZE_MAX;
  patch.local_bytes = patch.remote_bytes = shape.count[0] = unit * (1 + random() % longest_row);
  for (int d = 1; d < dimensions; ++d) {
    const size_t count = shape.count[d] = 1 + random() % (dimensions > 3 ? 3 : 9);
    shape.local_stride[d] = count == 1 ? SIZE_MAX : patch.local_bytes + unit * (random() % 3);
    shape.remote_stride[d] = count == 1 ? SIZE_MAX : patch.remote_bytes + unit * (random() % 3);
    patch.local_bytes += (count - 1) * shape.local_stride[d];
    patch.remote_bytes += (count - 1) * shape.remote_stride[d];
  }
  return patch;
}

TEST_P(OnEveryPath, NewMemoryIsZero) {
  expose(300 * KiB + 7);
  expect_model();
}

TEST_P(OnEveryPath, PutsAndGetsOfAnySizeAndAlignment) {
  fill(3 * MiB + 5);
  for (size_t bytes : {1ul, 3ul, 8ul, 63ul, 4095ul, 4096ul, 4097ul, 64 * KiB - 1, 64 * KiB, 64 * KiB + 1, 2 * MiB + 3})
    for (size_t offset : {0ul, 64 * KiB - 1, below(MiB), model.size() - bytes}) {
      put(offset, random_bytes(random, bytes));
      expect_range(offset, bytes);
    }
  expect_model();
}

TEST_P(OnEveryPath, EmptyTransfersSucceed) {
  fill(64);
  char byte = 1;
  const ferry_shape no_rows = {2, {8, 0}, {0, 8}, {0, 8}};
  ferry_request request{};
  EXPECT_OK(ferry_put(at(64), &byte, 0, &request));
  EXPECT_OK(ferry_wait(&request));
  EXPECT_OK(ferry_get(&byte, at(64), 0, nullptr));
  EXPECT_OK(ferry_accumulate(at(0), &byte, 0, FERRY_DOUBLE, nullptr, nullptr));
  EXPECT_OK(ferry_put_strided(at(0), &byte, &no_rows, nullptr));
  EXPECT_OK(ferry_put_vector(at(0), nullptr, 0, nullptr));
  EXPECT_EQ(byte, 1);
  expect_model();
}

TEST_P(OnEveryPath, TransfersLargerThanTheBounceBuffers) {
  fill(10 * MiB + 24, FERRY_DOUBLE);
  const double scale = 1.0 / 3;
  add(8, random_values(random, FERRY_DOUBLE, model.size() - 16), FERRY_DOUBLE, &scale);
  expect_range(0, model.size());
}

TEST_P(OnEveryPath, AccumulatesOfEveryTypeAndScale) {
  for (ferry_type type : kTypes) {
    fill(320 * KiB, type);
    const size_t size = size_of(type), alignment = alignment_of(type);
    for (size_t elements : {1ul, 2ul, 7ul, 129ul, 160 * KiB / size + 1}) {
      const Bytes scale = random_values(random, type, size), values = random_values(random, type, elements * size);
      add(below(1000) * alignment, values, type, scale.data());
      add(64 * KiB - alignment, values, type);  // A complex element lies across a block's end.
    }
    expect_model();
  }
}

// The agent knows nothing of the caller's floating-point environment, so the shared-memory path must ignore it too.
TEST_P(OnEveryPath, SumsIgnoreTheCallersRoundingMode) {
  fill(KiB, FERRY_DOUBLE);
  const Bytes values = random_values(random, FERRY_DOUBLE, KiB);
  const double scale = 0.1;
  std::fesetround(FE_UPWARD);
  EXPECT_OK(ferry_accumulate(at(0), values.data(), KiB, FERRY_DOUBLE, &scale, nullptr));
  EXPECT_EQ(std::fegetround(), FE_UPWARD);
  std::fesetround(FE_TONEAREST);
  accumulate(model.data(), values.data(), KiB, FERRY_DOUBLE, &scale);
  expect_model();
}

TEST_P(OnEveryPath, AnAccumulatesSourceNeedsNoAlignment) {
  fill(KiB, FERRY_DOUBLE);
  Bytes values = random_values(random, FERRY_DOUBLE, KiB);
  values.insert(values.begin(), 0);
  EXPECT_OK(ferry_accumulate(at(0), &values[1], KiB, FERRY_DOUBLE, nullptr, nullptr));
  accumulate(model.data(), &values[1], KiB, FERRY_DOUBLE, nullptr);
  expect_model();
}

TEST_P(OnEveryPath, StridedTransfersOfUpToEightDimensions) {
  for (ferry_type type : kTypes) {
    fill(MiB, type);
    for (int dimensions = 1; dimensions <= 8; ++dimensions) {
      const Patch patch = random_patch(random, dimensions, size_of(type), dimensions > 3 ? 5 : 600);
      const size_t row = patch.shape.count[0];
      const auto somewhere = [&] {
        return below((MiB - patch.remote_bytes) / alignment_of(type)) * alignment_of(type);
      };
      Bytes local = random_values(random, type, patch.local_bytes);
      const Bytes scale = random_values(random, type, size_of(type));

      size_t offset = somewhere();
      EXPECT_OK(ferry_put_strided(at(offset), local.data(), &patch.shape, nullptr));
      for_each_row(patch.shape, [&](size_t l, size_t r) { std::memcpy(&model[offset + r], &local[l], row); });

      offset = somewhere();
      EXPECT_OK(ferry_accumulate_strided(at(offset), local.data(), &patch.shape, type, scale.data(), nullptr));
      for_each_row(patch.shape,
                   [&](size_t l, size_t r) { accumulate(&model[offset + r], &local[l], row, type, scale.data()); });

      Bytes expected = local;  // The gaps between rows must keep their bytes.
      for_each_row(patch.shape, [&](size_t l, size_t r) { std::memcpy(&expected[l], &model[offset + r], row); });
      EXPECT_OK(ferry_get_strided(local.data(), at(offset), &patch.shape, nullptr));
      EXPECT_TRUE(same_bits(local, expected)) << dimensions << " dimensions";
    }
    expect_range(0, MiB);
  }
}

TEST_P(OnEveryPath, StridedTransfersWithManyShortRowsOrFewLongOnes) {
  fill(2 * MiB);
  for (const auto& [row, rows] : {std::pair{3ul, 100'000ul}, {300 * KiB + 1, 5ul}}) {
    const ferry_shape shape = {2, {row, rows}, {0, row}, {0, row + 13}};
    const Bytes values = random_bytes(random, row * rows);
    EXPECT_OK(ferry_put_strided(at(1), values.data(), &shape, nullptr));
    for_each_row(shape, [&](size_t l, size_t r) { std::memcpy(&model[1 + r], &values[l], row); });
    Bytes back(values.size());
    EXPECT_OK(ferry_get_strided(back.data(), at(1), &shape, nullptr));
    EXPECT_TRUE(same_bits(back, values));
  }
  expect_model();
}

TEST_P(OnEveryPath, StridesMayTransposeAndRepeat) {
  fill(64 * KiB, FERRY_DOUBLE);
  const Bytes values = random_values(random, FERRY_DOUBLE, 30 * 50 * 8);
  const ferry_shape transposed = {3, {8, 30, 50}, {0, 8, 30 * 8}, {0, 50 * 8, 8}};
  const ferry_shape one_source_row = {2, {80, 40}, {0, 0}, {0, 160}}, one_target_row = {2, {80, 40}, {0, 80}, {0, 0}};
  for (const ferry_shape& shape : {transposed, one_source_row, one_target_row}) {
    EXPECT_OK(ferry_accumulate_strided(at(0), values.data(), &shape, FERRY_DOUBLE, nullptr, nullptr));
    for_each_row(shape,
                 [&](size_t l, size_t r) { accumulate(&model[r], &values[l], shape.count[0], FERRY_DOUBLE, nullptr); });
  }
  expect_model();
}

TEST_P(OnEveryPath, VectorPiecesApplyInOrderAndMayOverlap) {
  for (ferry_type type : kTypes) {
    fill(512 * KiB, type);
    const size_t size = size_of(type), base = 4096;
    Bytes local = random_values(random, type, 512 * KiB);
    const Bytes scale = random_values(random, type, size);
    std::vector<ferry_piece> pieces;
    for (size_t i = 0, used = 0; i < 3000; used += pieces[i++].bytes)
      pieces.push_back({&local[used], below(200 * KiB / size) * size, i == 1500 ? 150 * KiB : below(8) * size});
    const auto data = [](const ferry_piece& piece) { return static_cast<unsigned char*>(piece.local); };

    EXPECT_OK(ferry_put_vector(at(base), pieces.data(), pieces.size(), nullptr));
    for (const auto& piece : pieces) std::memcpy(&model[base + piece.offset], piece.local, piece.bytes);
    EXPECT_OK(ferry_accumulate_vector(at(base), pieces.data(), pieces.size(), type, scale.data(), nullptr));
    for (const auto& piece : pieces)
      accumulate(&model[base + piece.offset], data(piece), piece.bytes, type, scale.data());

    ferry_request request;
    std::vector<ferry_piece> short_lived = pieces;
    EXPECT_OK(ferry_get_vector(at(base), short_lived.data(), short_lived.size(), &request));
    std::ranges::fill(short_lived, ferry_piece{});
    EXPECT_OK(ferry_wait(&request));
    for (const auto& piece : pieces) EXPECT_EQ(std::memcmp(piece.local, &model[base + piece.offset], piece.bytes), 0);
    expect_range(0, model.size());
  }
}

// From another node the second row lands in the buffer by itself, but the first is copied there by the wait.
TEST_P(OnEveryPath, RowsOfAGetThatOverlapLocallyApplyInOrder) {
  constexpr size_t kRow = 128 * KiB;
  const auto wait_late = [](ferry_request& request) {
    if (request.id != 0) usleep(20'000);
    EXPECT_OK(ferry_wait(&request));
  };
  fill(2 * kRow);
  char* buffer;
  ASSERT_OK(ferry_buffer_alloc(2 * kRow, reinterpret_cast<void**>(&buffer)));
  const ferry_piece pieces[] = {{buffer + 8, 0, 8}, {buffer, kRow, kRow}};
  ferry_request request;
  EXPECT_OK(ferry_get_vector(at(0), pieces, 2, &request));
  wait_late(request);
  EXPECT_EQ(std::memcmp(buffer, &model[kRow], kRow), 0);

  const ferry_piece descending[] = {{buffer + kRow + 8, 0, 8}, {buffer + 8, 0, 8}, {buffer, kRow, kRow}};
  EXPECT_OK(ferry_get_vector(at(0), descending, 3, &request));
  wait_late(request);
  EXPECT_EQ(std::memcmp(buffer, &model[kRow], kRow), 0);

  const ferry_shape second_row_on_whole_pages = {2, {kRow, 2}, {0, 4088}, {0, kRow}};
  EXPECT_OK(ferry_get_strided(buffer + 8, at(0), &second_row_on_whole_pages, &request));
  wait_late(request);
  EXPECT_EQ(std::memcmp(buffer + 4096, &model[kRow], kRow), 0);
  EXPECT_OK(ferry_buffer_free(buffer));
}

TEST_P(OnEveryPath, BuffersWorkLikeAnyMemory) {
  fill(MiB);
  void* memory;
  EXPECT_OK(ferry_buffer_alloc(MiB, &memory));
  EXPECT_EQ(reinterpret_cast<uintptr_t>(memory) % 4096, 0u);
  auto* buffer = static_cast<unsigned char*>(memory);
  for (const auto& [start, bytes] : {std::pair{0ul, MiB}, {4096, 64 * KiB}, {4096, 5000}, {100, 200 * KiB}, {8, 8}}) {
    Bytes expected(MiB, 7);
    std::memset(buffer, 7, MiB);
    const size_t offset = below(MiB - bytes + 1);
    EXPECT_OK(ferry_get(buffer + start, at(offset), bytes, nullptr));
    std::memcpy(&expected[start], &model[offset], bytes);
    EXPECT_TRUE(same_bits({buffer, buffer + MiB}, expected)) << bytes << " bytes at " << start;
    EXPECT_OK(ferry_put(at(0), buffer + start, bytes, nullptr));
    std::memcpy(model.data(), buffer + start, bytes);
  }
  std::memset(buffer, 0, MiB);
  EXPECT_OK(ferry_buffer_free(buffer));
  expect_model();
}

}  // namespace
}  // namespace ferry::test
