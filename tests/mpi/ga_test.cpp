// Debian's prebuilt Global Arrays on our libarmci, used as a chemistry code uses it.
#include <ga.h>
#include <gtest/gtest.h>
#include <macdecls.h>

#include <vector>

namespace {

constexpr int kSide = 96, kTile = 16, kTiles = kSide / kTile;

class Job : public testing::Environment {
  void SetUp() override {
    GA_Initialize();
    MA_init(C_DBL, 1 << 20, 1 << 20);
  }
  void TearDown() override { GA_Terminate(); }
};
const auto* job = testing::AddGlobalTestEnvironment(new Job);

int create(int type, std::vector<int> sides) {
  const int array = NGA_Create(type, sides.size(), sides.data(), const_cast<char*>("array"), nullptr);
  GA_Zero(array);
  return array;
}

struct Tile {
  Tile(int row, int column) : low{row * kTile, column * kTile}, high{low[0] + kTile - 1, low[1] + kTile - 1} {}
  int low[2], high[2], pitch = kTile;
  double values[kTile][kTile] = {};
};

// Stores small integers through a raw pointer.
void fill(int array, int salt) {
  int low[2], high[2], pitch;
  double* values;
  NGA_Distribution(array, GA_Nodeid(), low, high);
  NGA_Access(array, low, high, &values, &pitch);
  for (int i = low[0]; i <= high[0]; ++i)
    for (int j = low[1]; j <= high[1]; ++j) values[(i - low[0]) * pitch + j - low[1]] = (i * salt + j) % 11 - 5;
  NGA_Release_update(array, low, high);
  GA_Sync();
}

// Tasks are claimed from a counter; each gets two tiles and accumulates their product. The result is subtracted again.
void multiply_by_tasks_and_check() {
  const int a = create(C_DBL, {kSide, kSide}), b = create(C_DBL, {kSide, kSide}), c = create(C_DBL, {kSide, kSide});
  const int counter = create(C_LONG, {1});
  fill(a, 3);
  fill(b, 7);
  double one = 1;
  for (int first = 0, task; (task = NGA_Read_inc(counter, &first, 1)) < kTiles * kTiles * kTiles;) {
    const int row = task % kTiles, column = task / kTiles % kTiles, inner = task / kTiles / kTiles;
    Tile x(row, inner), y(inner, column), z(row, column);
    ga_nbhdl_t handle;
    NGA_NbGet(a, x.low, x.high, x.values, &x.pitch, &handle);
    NGA_Get(b, y.low, y.high, y.values, &y.pitch);
    NGA_NbWait(&handle);
    for (int i = 0; i < kTile; ++i)
      for (int k = 0; k < kTile; ++k)
        for (int j = 0; j < kTile; ++j) z.values[i][j] += x.values[i][k] * y.values[k][j];
    NGA_Acc(c, z.low, z.high, z.values, &z.pitch, &one);
  }
  EXPECT_GT(GA_Ddot(c, c), 0);
  GA_Dgemm('n', 'n', kSide, kSide, kSide, -1, a, b, 1, c);
  EXPECT_EQ(GA_Ddot(c, c), 0);
  for (int array : {a, b, c, counter}) GA_Destroy(array);
}

TEST(GlobalArrays, MultipliesByTasks) { multiply_by_tasks_and_check(); }

TEST(GlobalArrays, MultipliesInTwoGroupsAtOnce) {
  int even[] = {0, 2}, odd[] = {1, 3};
  const int groups[] = {GA_Pgroup_create(even, 2), GA_Pgroup_create(odd, 2)};
  GA_Pgroup_set_default(groups[GA_Nodeid() % 2]);
  multiply_by_tasks_and_check();
  GA_Pgroup_set_default(GA_Pgroup_get_world());
}

TEST(GlobalArrays, ScattersGathersAndSelects) {
  int array = create(C_INT, {kSide}), one = 1, greatest, where;
  std::vector<int> indices(kSide), values(kSide);
  for (int i = 0; i < kSide; ++i) values[i] = indices[i] = i * 37 % kSide;
  NGA_Scatter_acc_flat(array, values.data(), indices.data(), kSide, &one);
  GA_Sync();
  NGA_Gather_flat(array, values.data(), indices.data(), kSide);
  for (int i = 0; i < kSide; ++i) EXPECT_EQ(values[i], GA_Nnodes() * indices[i]);
  NGA_Select_elem(array, const_cast<char*>("max"), &greatest, &where);
  EXPECT_EQ(where, kSide - 1);
  GA_Destroy(array);
}

}  // namespace
