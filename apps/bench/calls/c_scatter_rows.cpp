#include "bench/calls/c_scatter_rows.h"

#include <vector>

#include "bench/calls/on_ferry.h"

namespace calls {
namespace {

// Each step lists them anew, as the other rows work out each address.
struct Bins {
  explicit Bins(const Scene& s)
      : ranks(s.count), offsets(s.count), all{s.at.segment, ranks.data(), offsets.data(), s.count} {
    for (std::size_t i = 0; i < s.count; ++i) ranks[i] = s.bin_owner(i), offsets[i] = s.bin(i) * sizeof(double);
  }
  std::vector<int> ranks;
  std::vector<std::size_t> offsets;
  ferry_addresses all;
};

}  // namespace

void add_scatter_rows() {
  add({"C"}, "ferry_scatter_accumulate", "histogram", [](Scene& s) {
    ok(ferry_scatter_accumulate(Bins(s).all, std::vector(s.count, 1.).data(), FERRY_DOUBLE, nullptr)),
        ok(ferry_fence());
  });
  add({"C"}, "ferry_scatter_combine ferry_gather", "hash table", [](Scene& s) {
    const Bins bins(s);
    std::vector<double> found(s.count);
    ok(ferry_scatter_combine(bins.all, s.source, FERRY_DOUBLE, FERRY_MAX)), ok(ferry_fence());
    ok(ferry_gather(found.data(), bins.all, sizeof(double)));
    for (std::size_t i = 0; i < s.count; ++i) s.expect(found[i] >= s.source[i]);
  });
  add({"C"}, "ferry_scatter", "put scattered", [](Scene& s) {
    static std::vector<int> ranks;
    static std::vector<std::size_t> offsets;
    if (s.step == 0) ranks.assign(s.count, s.target), offsets.clear();
    while (offsets.size() < s.count) offsets.push_back(s.pieces[offsets.size()].offset);
    ok(ferry_scatter({s.at.segment, ranks.data(), offsets.data(), s.count}, s.source, sizeof(double))),
        ok(ferry_fence());
  });
  add({"C"}, "ferry_combine", "maximum", [](Scene& s) {
    ok(ferry_combine(s.at, s.source, s.bytes(), FERRY_DOUBLE, FERRY_MAX, nullptr)), ok(ferry_fence());
  });
  for (const char* work : {"maximum short rows", "maximum a patch"})
    add({"C"}, "ferry_combine_strided", work, [](Scene& s) {
      const ferry_shape shape{2, {8 * s.row, s.rows}, {0, 8 * s.row}, {0, 8 * s.stride}};
      ok(ferry_combine_strided(s.at, s.source, &shape, FERRY_DOUBLE, FERRY_MAX, nullptr)), ok(ferry_fence());
    });
  add({"C"}, "ferry_scatter_rows", "maximum short rows", [](Scene& s) {
    const std::vector ranks(s.rows, s.target);
    std::vector<std::size_t> offsets(s.rows);
    for (std::size_t i = 0; i < s.rows; ++i) offsets[i] = s.at.offset + 8 * s.stride * i;
    const ferry_addresses rows{s.at.segment, ranks.data(), offsets.data(), s.rows};
    ok(ferry_scatter_rows(rows, s.source, 8 * s.row, FERRY_DOUBLE, FERRY_MAX, nullptr)), ok(ferry_fence());
  });
  add({"C"}, "ferry_combine_vector", "maximum scattered", [](Scene& s) {
    ok(ferry_combine_vector(s.at, s.pieces, s.count, FERRY_DOUBLE, FERRY_MAX, nullptr)), ok(ferry_fence());
  });
}

}  // namespace calls
