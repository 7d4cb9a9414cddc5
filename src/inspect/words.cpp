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

// The length of the character that the text begins with, or 0 if that is malformed or a control.
std::size_t printable_length(std::string_view text) {
  constexpr char32_t kLeast[] = {0, 0, 0x80, 0x800, 0x10000};
  const std::uint8_t first = text[0];
  const std::size_t length = std::countl_one(first);
  if (length == 0) return first >= ' ' && first != 0x7f ? 1 : 0;
  if (length == 1 || length > std::min<std::size_t>(4, text.size())) return 0;
  char32_t code = first & (0x7f >> length);
  for (const std::uint8_t next : text.substr(1, length - 1)) {
    if (std::countl_one(next) != 1) return 0;
    code = code << 6 | (next & 0x3f);
  }
  const auto is_within = [code](char32_t low, char32_t high) { return low <= code && code <= high; };
  const bool turns_text = is_within(0x2028, 0x202e) || is_within(0x2066, 0x2069);
  const bool is_well_formed = is_within(kLeast[length], 0x10ffff) && !is_within(0xd800, 0xdfff);
  return is_well_formed && code >= 0xa0 && !turns_text ? length : 0;
}

}  // namespace

std::string printable(std::string_view text) {
  std::string safe;
  while (!text.empty()) {
    const std::size_t length = printable_length(text);
    safe += length > 0 ? std::string(text.substr(0, length)) : fmt::format("\\x{:02x}", std::uint8_t(text[0]));
    text.remove_prefix(std::max<std::size_t>(length, 1));
  }
  return safe;
}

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
