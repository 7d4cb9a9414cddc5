// Debian's prebuilt Global Arrays on our libarmci, used as a chemistry code uses it.
#include <ga.h>
#include <gtest/gtest.h>
#include <macdecls.h>
#include <mpi.h>
#include <unistd.h>

#include <functional>
#include <vector>

extern "C" void ga_ghost_barrier_();  // Only Fortran has it.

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

// Each half of the ranks has its own default group, and is told which half it is.
void in_halves(const std::function<void(int)>& work) {
  int low[] = {0, 1}, high[] = {2, 3}, even[] = {0, 2}, odd[] = {1, 3};
  const int rank = GA_Nodeid();
  for (const bool is_across_nodes : {false, true}) {
    const int groups[] = {GA_Pgroup_create(is_across_nodes ? even : low, 2),
                          GA_Pgroup_create(is_across_nodes ? odd : high, 2)};
    const int half = is_across_nodes ? rank % 2 : rank / 2;
    GA_Pgroup_set_default(groups[half]);
    work(half);
    GA_Pgroup_set_default(GA_Pgroup_get_world());
    GA_Sync();
  }
}

// With one element that is not zero, every kind of norm is that element.
template <class T>
void take_norms(int type, T element) {
  int array = create(type, {10, 10}), corner[] = {9, 9}, pitch = 1;
  if (GA_Nodeid() == 0) NGA_Put(array, corner, corner, &element, &pitch);
  GA_Sync();
  double one, infinity;
  GA_Norm1(array, &one);
  GA_Norm_infinity(array, &infinity);
  EXPECT_EQ(one, element);
  EXPECT_EQ(infinity, element);
  GA_Destroy(array);
}

void update_ghosts(double value) {
  int sides[] = {8, 8}, widths[] = {1, 1}, padded[2], pitch;
  const int array = NGA_Create_ghosts(C_DBL, 2, sides, widths, const_cast<char*>("ghosts"), nullptr);
  GA_Fill(array, &value);
  GA_Update_ghosts(array);
  ga_ghost_barrier_();
  double* cells;
  NGA_Access_ghosts(array, padded, &cells, &pitch);
  EXPECT_EQ(cells[0], value);
  GA_Destroy(array);
}

void use_whole_arrays(double value) {
  int a = create(C_DBL, {10, 10}), b = GA_Duplicate(a, const_cast<char*>("b")), diagonal = create(C_DBL, {10});
  int low[] = {0, 0}, high[] = {4, 4}, last[] = {9, 9}, where[2], pitch = 1;
  double one = 1, greatest = 100 * value, found;
  GA_Fill(a, &value);
  GA_Transpose(a, b);
  GA_Add(&one, a, &one, b, b);
  GA_Symmetrize(b);
  GA_Elem_multiply(a, b, b);
  EXPECT_EQ(GA_Ddot(a, b), 200 * value * value * value);
  EXPECT_EQ(NGA_Ddot_patch(a, 'n', low, high, a, 'n', low, high), 25 * value * value);
  GA_Copy(a, b);
  GA_Shift_diagonal(b, &one);
  GA_Get_diag(b, diagonal);
  EXPECT_EQ(GA_Ddot(diagonal, diagonal), 10 * (value + 1) * (value + 1));
  if (GA_Nodeid() == 0) NGA_Put(a, last, last, &greatest, &pitch);
  NGA_Select_elem(a, const_cast<char*>("max"), &found, where);
  EXPECT_EQ(found, greatest);
  for (int array : {a, b, diagonal}) GA_Destroy(array);
}

void exchange(double value) {
  double sum = value, sent = value + GA_Nodeid();
  GA_Dgop(&sum, 1, const_cast<char*>("+"));
  GA_Brdcst(&sent, sizeof sent, 1);
  EXPECT_EQ(sum, 2 * value);
  EXPECT_EQ(sent, value + 1);
}

const std::function<void(int)> kOperations[] = {[](int value) { take_norms<double>(C_DBL, value); },
                                                [](int value) { take_norms<float>(C_FLOAT, value); },
                                                [](int value) { take_norms<int>(C_INT, value); },
                                                [](int value) { take_norms<long>(C_LONG, value); },
                                                update_ghosts,
                                                use_whole_arrays,
                                                exchange};

TEST(GlobalArrays, KeepsApartGroupsThatDoTheSame) {
  const int of_the_world = create(C_DBL, {4});
  for (const auto& operation : kOperations) in_halves([&](int half) { operation(1 + half); });
  GA_Destroy(of_the_world);
}

TEST(GlobalArrays, KeepsApartGroupsThatDoSomethingElse) {
  for (const auto& operation : kOperations)
    in_halves([&](int half) { half == 0 ? operation(3) : multiply_by_tasks_and_check(); });
}

TEST(GlobalArrays, NeedsNoOutsiderInAGroup) {
  in_halves([](int half) {
    if (half == 0)
      for (const auto& operation : kOperations) operation(3);
    MPI_Barrier(MPI_COMM_WORLD);
  });
}

// Global Arrays takes a rank's number in the world for that in the group here, so only the first ranks can do this.
TEST(GlobalArrays, FreesAGroupsMemoryWithoutOutsiders) {
  int low[] = {0, 1};
  const int group = GA_Pgroup_create(low, 2);
  if (GA_Nodeid() < 2) {
    GA_Pgroup_set_default(group);
    GA_Freemem(GA_Getmem(MT_F_DBL, 100, group));
    GA_Pgroup_set_default(GA_Pgroup_get_world());
  }
  MPI_Barrier(MPI_COMM_WORLD);
}

TEST(GlobalArrays, StillReachesTheWorldFromAGroup) {
  const int world = GA_Pgroup_get_world(), rank = GA_Nodeid(), array = create(C_DBL, {4});
  double value = 0;
  in_halves([&](int half) {
    int own = rank, first = 0, last = 3;
    double all[4], sent = rank;
    ++value;
    if (half == 1) usleep(50'000);  // A sync of one half would leave the other behind.
    NGA_Put(array, &own, &own, &value, nullptr);
    GA_Pgroup_sync(world);
    NGA_Get(array, &first, &last, all, nullptr);
    for (const double seen : all) EXPECT_EQ(seen, value);
    EXPECT_EQ(GA_Ddot(array, array), 4 * value * value);
    double norm;
    GA_Norm1(array, &norm);
    EXPECT_EQ(norm, 4 * value);
    GA_Pgroup_brdcst(world, &sent, sizeof sent, 3);
    EXPECT_EQ(sent, 3);
  });
  GA_Destroy(array);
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
