#include "halcyon/zipf.h"

#include <algorithm>
#include <cmath>

namespace halcyon {

Zipf::Zipf(std::uint64_t items, double exponent) {
  const auto width_at = [&](std::uint64_t item) { return std::clamp<std::uint64_t>(item / 128, 1, items - item); };
  // Rounding to a float hides the last bits of pow, in which the machines of a job may differ.
  const auto weight_at = [&](std::uint64_t item) -> double {
    return static_cast<float>(std::pow(item + (width_at(item) + 1) / 2.0, -exponent));
  };

  double total = 0;
  for (std::uint64_t item = 0; item < items; item += width_at(item)) total += width_at(item) * weight_at(item);

  std::uint64_t point = 0;
  for (std::uint64_t item = 0; item < items; item += width_at(item)) {
    const auto length = static_cast<std::uint64_t>(std::ceil(weight_at(item) / total * 0x1p62));
    bands_.push_back({item, point, length});
    point += width_at(item) * length;
  }
  bands_.push_back({items, point, 0});
}

std::uint64_t Zipf::item_at(std::uint64_t point) const {
  const Band& band = std::ranges::upper_bound(bands_, point, {}, &Band::first_point)[-1];
  return band.first_item + (point - band.first_point) / band.points_per_item;
}

std::uint64_t Zipf::first_point(std::uint64_t item) const {
  const Band& band = std::ranges::upper_bound(bands_, item, {}, &Band::first_item)[-1];
  return band.first_point + (item - band.first_item) * band.points_per_item;
}

}  // namespace halcyon
