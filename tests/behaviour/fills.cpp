// ferry_fill: a put of one repeated element.
#include "behaviour/fixture.h"

namespace ferry::test {
namespace {

void fill_model(Bytes& model, size_t offset, size_t bytes, const Bytes& element) {
  for (size_t i = 0; i < bytes; ++i) model[offset + i] = element[i % element.size()];
}

TEST_P(OnEveryPath, FillsRepeatOneElementOfEveryType) {
  fill(400 * KiB);
  for (ferry_type type : kTypes)
    for (const size_t count : {0, 1, 3, 1001, 20'000}) {
      const Bytes element = random_values(random, type, size_of(type));
      const size_t offset = below(70 * KiB), bytes = count * element.size();
      EXPECT_OK(ferry_fill(at(offset), bytes, type, element.data(), nullptr));
      fill_model(model, offset, bytes, element);
      expect_range(0, model.size());
    }
  EXPECT_OK(ferry_fill(at(5), 1000, FERRY_DOUBLE, nullptr, nullptr));
  fill_model(model, 5, 1000, Bytes(8));
  expect_model();
}

TEST_P(OnEveryPath, ALongFillKeepsItsPlaceAmongOtherWrites) {
  constexpr size_t kBytes = 9 * 1024 * KiB;
  expose(kBytes + 64);
  const Bytes element = random_values(random, FERRY_COMPLEX_DOUBLE, 16);
  put(kBytes - 4 * KiB, random_values(random, FERRY_INT64, 4 * KiB + 64));
  ferry_request request;
  EXPECT_OK(ferry_fill(at(8), kBytes, FERRY_COMPLEX_DOUBLE, element.data(), &request));
  fill_model(model, 8, kBytes, element);
  add(kBytes - KiB, random_values(random, FERRY_INT64, KiB + 32), FERRY_INT64);
  EXPECT_OK(ferry_wait(&request));
  expect_model();
}

TEST_P(OnEveryPath, AFillIsRefusedLikeAPut) {
  fill(KiB);
  EXPECT_STATUS(ferry_fill(at(8), KiB, FERRY_DOUBLE, nullptr, nullptr), FERRY_ERR_BOUNDS);
  EXPECT_STATUS(ferry_fill(at(8), SIZE_MAX - 7, FERRY_DOUBLE, nullptr, nullptr), FERRY_ERR_BOUNDS);
  EXPECT_STATUS(ferry_fill(at(0), 12, FERRY_DOUBLE, nullptr, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_STATUS(ferry_fill(at(0), 16, ferry_type(7), nullptr, nullptr), FERRY_ERR_ARGUMENT);
  EXPECT_OK(ferry_seal(segment));
  EXPECT_STATUS(ferry_fill(at(0), 16, FERRY_DOUBLE, nullptr, nullptr), FERRY_ERR_STATE);
  EXPECT_OK(ferry_unseal(segment));
  EXPECT_OK(ferry_accumulate_begin(segment));
  EXPECT_STATUS(ferry_fill(at(0), 16, FERRY_DOUBLE, nullptr, nullptr), FERRY_ERR_STATE);
  EXPECT_OK(ferry_accumulate_end(segment));
  expect_model();
}

TEST_P(OnEveryPath, OnlyTheElementOfAFillTravels) {
  expose(16 * 1024 * KiB);
  const uint64_t before = bytes_sent_by_all_nodes();
  EXPECT_OK(ferry_fill(at(0), model.size(), FERRY_INT32, &me, nullptr));
  EXPECT_LT(bytes_sent_by_all_nodes() - before, ranks * model.size() / 100);
}

}  // namespace
}  // namespace ferry::test
