// The name of a rack, a zone or a power feed: of machines that may all fail at once.
#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <stdexcept>
#include <string>
#include <string_view>

namespace ferry {

// Of a fixed size, since events are stored as their bytes. In a job without zones, every machine has the empty one.
struct Zone {
  std::array<char, 48> letters{};

  // Neither the case of ASCII letters nor space around the name matters. Throws std::invalid_argument.
  static Zone named(std::string_view name) {
    constexpr std::string_view kSpace = " \t\r\n";
    name.remove_prefix(std::min(name.find_first_not_of(kSpace), name.size()));
    name = name.substr(0, name.find_last_not_of(kSpace) + 1);
    Zone zone;
    if (name.empty()) throw std::invalid_argument("--zone is empty. Is a variable not set?");
    if (name.size() > zone.letters.size() || std::ranges::any_of(name, [](char c) { return c < ' ' || c > '~'; }))
      throw std::invalid_argument("--zone takes at most " + std::to_string(zone.letters.size()) +
                                  " characters of printable ASCII");
    std::ranges::transform(name, zone.letters.begin(),
                           [](char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c; });
    return zone;
  }

  std::string name() const { return {letters.begin(), std::ranges::find(letters, '\0')}; }
  auto operator<=>(const Zone&) const = default;
};

}  // namespace ferry
