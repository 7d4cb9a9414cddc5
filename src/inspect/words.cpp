#include "inspect/words.h"

#include <fmt/format.h>

namespace ferry::inspect {
namespace {

constexpr int kMostRuns = 12;

// Three digits, in the first of the units that keeps them below 1000.
std::string scaled(double value, double step, std::initializer_list<const char*> units) {
  auto unit = units.begin();
  for (; value >= 999.5 && unit + 1 != units.end(); ++unit) value /= step;
  const int decimals = unit == units.begin() || value >= 99.95 ? 0 : value >= 9.995 ? 1 : 2;
  return fmt::format("{:.{}f}{}", value, decimals, *unit);
}

}  // namespace

std::string list_of(const Ranks& numbers) {
  std::string text;
  int runs = 0;
  for (auto at = numbers.begin(); at != numbers.end();) {
    if (runs++ == kMostRuns) return fmt::format("{} and {} more", text, std::distance(at, numbers.end()));
    const std::uint32_t first = *at;
    std::uint32_t last = first;
    while (++at != numbers.end() && *at == last + 1) ++last;
    text += (text.empty() ? "" : ", ") + (first == last ? fmt::to_string(first) : fmt::format("{}-{}", first, last));
  }
  return text;
}

std::string named(const std::string& noun, const Ranks& numbers) {
  return noun + (numbers.size() == 1 ? " " : "s ") + list_of(numbers);
}

std::string counted(std::uint64_t count, const std::string& noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string time_of(double seconds) {
  const auto whole = std::uint64_t(seconds);
  if (whole >= 3600) return fmt::format("{} h {} min", whole / 3600, whole / 60 % 60);
  if (whole >= 100) return fmt::format("{} min {} s", whole / 60, whole % 60);
  return scaled(seconds * 1e9, 1000, {" ns", " us", " ms", " s"});
}

std::string amount_of(double count) { return scaled(count, 1000, {"", "k", "M", "G"}); }

std::string volume_of(double bytes) { return scaled(bytes, 1024, {" B", " KiB", " MiB", " GiB", " TiB"}); }

}  // namespace ferry::inspect
