#include "behaviour/fixture.h"

#include <algorithm>
#include <string_view>

namespace ferry::test {
namespace {

int64_t fingerprint(const Bytes& bytes) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::string name_of(const testing::TestParamInfo<OnEveryPath::ParamType>& path) {
  const char* routes[] = {"self_", "same_node_", "other_node_"};
  return routes[static_cast<int>(std::get<Route>(path.param))] +
         std::string(std::get<Copies>(path.param) == Copies::mirrored ? "mirrored" : "unmirrored");
}

}  // namespace

INSTANTIATE_TEST_SUITE_P(, OnEveryPath,
                         testing::Combine(testing::Values(Route::self, Route::same_node, Route::other_node),
                                          testing::Values(Copies::mirrored, Copies::unmirrored)),
                         name_of);

void InJob::TearDown() {
  for (ferry_segment segment : segments_) EXPECT_OK(ferry_free(segment));
}

ferry_segment InJob::allocate(size_t bytes, ferry_alloc_options options) {
  options.size = sizeof options;
  EXPECT_OK(ferry_alloc(bytes, &options, &segments_.emplace_back()));
  return segments_.back();
}

void OnEveryPath::SetUp() {
  const int width = ranks_per_node();
  target = route() == Route::self        ? me
           : route() == Route::same_node ? me - me % width + (me + 1) % width
                                         : (me + width) % ranks;
  if (route() != Route::self && target == me) GTEST_SKIP() << "this job has no such path";
}

void OnEveryPath::expose(size_t bytes, ferry_alloc_options options) {
  options.unmirrored = unmirrored();
  segment = allocate(bytes, options);
  model.assign(bytes, 0);
  quantum_ = options.sums != FERRY_SUMS_EXACT ? 0 : options.quantum != 0 ? options.quantum : 0x1p-30;
}

void OnEveryPath::fill(size_t bytes, ferry_type type, ferry_alloc_options options) {
  expose(bytes, options);
  put(0, random_values(random, type, bytes));
}

void OnEveryPath::put(size_t offset, const Bytes& values, ferry_request* request) {
  EXPECT_OK(ferry_put(at(offset), values.data(), values.size(), request));
  std::ranges::copy(values, model.begin() + offset);
}

void OnEveryPath::add(size_t offset, const Bytes& values, ferry_type type, const void* scale, ferry_request* request) {
  EXPECT_OK(ferry_accumulate(at(offset), values.data(), values.size(), type, scale, request));
  accumulate(&model[offset], values.data(), values.size(), type, scale, quantum_);
}

void OnEveryPath::expect_range(size_t offset, size_t bytes) {
  EXPECT_TRUE(same_bits(get(at(offset), bytes), {model.begin() + offset, model.begin() + offset + bytes}))
      << bytes << " bytes at " << offset;
}

void OnEveryPath::expect_model() {
  expect_range(0, model.size());
  const auto all = gather({target, fingerprint(model)});
  for (size_t i = 0; i < all.size(); i += 2)
    EXPECT_EQ(fingerprint(get({segment, static_cast<int>(all[i]), 0}, model.size())), all[i + 1]) << "rank " << all[i];
  EXPECT_OK(ferry_barrier());
}

Bytes get(ferry_address from, size_t bytes) {
  Bytes values(bytes, 0xA5);
  EXPECT_OK(ferry_get(values.data(), from, bytes, nullptr));
  return values;
}

testing::AssertionResult same_bits(const Bytes& actual, const Bytes& expected) {
  if (actual == expected) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "byte " << std::ranges::mismatch(actual, expected).in1 - actual.begin()
                                     << " of " << actual.size() << " differs";
}

uint64_t bytes_sent_by_all_nodes() {
  EXPECT_OK(ferry_barrier());
  ferry_counters counters{.size = sizeof counters};
  EXPECT_OK(ferry_node_counters(&counters));
  const int me = ferry_rank();
  uint64_t sent = me == 0 || ferry_node_of(me - 1) != ferry_node_of(me) ? counters.bytes_sent : 0;
  EXPECT_OK(ferry_allreduce(&sent, 1, FERRY_INT64, FERRY_SUM));
  return sent;
}

int ranks_per_node() { return ferry_size() / (ferry_node_of(ferry_size() - 1) + 1); }

std::vector<int64_t> gather(const std::vector<int64_t>& mine) {
  std::vector<int64_t> all(mine.size() * ferry_size());
  std::ranges::copy(mine, all.begin() + mine.size() * ferry_rank());
  EXPECT_OK(ferry_allreduce(all.data(), all.size(), FERRY_INT64, FERRY_SUM));
  return all;
}

}  // namespace ferry::test
