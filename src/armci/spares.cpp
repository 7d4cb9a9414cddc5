#include "armci/spares.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <vector>

#include "armci/meeting.h"
#include "armci/waiting.h"

namespace ferry::armci {
namespace {

constexpr std::size_t kMostSpares = 64;
constexpr std::size_t kLargestPart = 4 << 20, kMostBytes = 16 << 20;  // On any one rank.

struct Spare {
  ferry_segment segment;
  std::size_t own_bytes, largest_part;
};
std::vector<Spare> spares;  // The newest first.

std::size_t bytes_kept() {
  return std::transform_reduce(spares.begin(), spares.end(), std::size_t{0}, std::plus(),
                               [](const Spare& spare) { return spare.largest_part; });
}

void free_oldest() {
  patiently([] { return ferry_free(spares.back().segment); });
  spares.pop_back();
}

}  // namespace

void keep_spare(ferry_segment segment) {
  Spare spare{segment};
  for (int rank = 0; rank < job.world.size; ++rank) {
    std::size_t bytes;
    patiently([&] { return ferry_segment_size(segment, rank, &bytes); });
    spare.largest_part = std::max(spare.largest_part, bytes);
    if (rank == job.world.rank) spare.own_bytes = bytes;
  }
  if (spare.largest_part > kLargestPart) return patiently([&] { return ferry_free(segment); });
  if (void* own; spare.own_bytes > 0) {
    patiently([&] { return ferry_pointer({segment, job.world.rank, 0}, &own); });
    std::memset(own, 0, spare.own_bytes);
  }
  spares.insert(spares.begin(), spare);
  while (spares.size() > kMostSpares || bytes_kept() > kMostBytes) free_oldest();
}

std::optional<ferry_segment> take_spare(std::size_t bytes) {
  std::uint64_t fitting = 0;
  for (std::size_t i = 0; i < spares.size(); ++i) fitting |= std::uint64_t{spares[i].own_bytes == bytes} << i;
  combine(job.world, &fitting, 1, MPI_UINT64_T, MPI_BAND);
  if (fitting == 0) return std::nullopt;
  const auto spare = spares.begin() + std::countr_zero(fitting);
  const ferry_segment segment = spare->segment;
  spares.erase(spare);
  return segment;
}

bool free_spares() {
  const bool any = !spares.empty();
  while (!spares.empty()) free_oldest();
  return any;
}

void forget_spares() { spares.clear(); }

}  // namespace ferry::armci
