// The fixtures of the behavioural suite. A test of OnEveryPath runs once for each way that bytes can travel.
#pragma once

#include <string>
#include <tuple>

#include "behaviour/reference.h"
#include "support/expect.h"

namespace ferry::test {

// Frees the test's segments, and gives each rank its own repeatable random numbers.
class InJob : public testing::Test {
 protected:
  void TearDown() override;
  ferry_segment allocate(size_t bytes, ferry_alloc_options options = {});
  size_t below(size_t limit) { return random() % limit; }

  const int me = ferry_rank(), ranks = ferry_size();
  Random random{static_cast<uint64_t>(me) + 1};

 private:
  std::vector<ferry_segment> segments_;
};

enum class Route { self, same_node, other_node };
enum class Copies { mirrored, unmirrored };

// Each rank works on the memory of one target, and is the only one that does. `model` is what that memory must hold.
class OnEveryPath : public InJob, public testing::WithParamInterface<std::tuple<Route, Copies>> {
 protected:
  void SetUp() override;
  Route route() const { return std::get<Route>(GetParam()); }
  bool unmirrored() const { return std::get<Copies>(GetParam()) == Copies::unmirrored; }

  // Both are collective. They replace `segment` and `model`; fill() also puts random values there.
  void expose(size_t bytes, ferry_alloc_options options = {});
  void fill(size_t bytes, ferry_type type = FERRY_INT64, ferry_alloc_options options = {});
  ferry_address at(size_t offset) const { return {segment, target, offset}; }

  // These write both the target and the model.
  void put(size_t offset, const Bytes& values, ferry_request* request = nullptr);
  void add(size_t offset, const Bytes& values, ferry_type type, const void* scale = nullptr,
           ferry_request* request = nullptr);

  void expect_range(size_t offset, size_t bytes);
  // Collective. The writer sees its model without a flush, and after a barrier every rank sees every model.
  void expect_model();

  int target = -1;
  ferry_segment segment{};
  Bytes model;

 private:
  double quantum_ = 0;
};

Bytes get(ferry_address from, size_t bytes);
testing::AssertionResult same_bits(const Bytes& actual, const Bytes& expected);
int ranks_per_node();
uint64_t bytes_sent_by_all_nodes();  // Collective. Counts every write that was issued before it.

template <class Value>
Value get(ferry_address from) {
  Value value{};
  EXPECT_OK(ferry_get(&value, from, sizeof value, nullptr));
  return value;
}

// Collective. Each rank's values, in rank order; all must pass the same number.
std::vector<int64_t> gather(const std::vector<int64_t>& mine);

}  // namespace ferry::test
