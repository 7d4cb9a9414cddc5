// What the ranks must have in common of the state of a save or an entry point.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

namespace ferry {

// All of a program's state. The Python package's is text, and after a null it has notes on how one rank holds those
// values, such as the order of an array. Any rank's notes will do.
inline std::span<const std::byte> compared_part(std::span<const std::byte> state) {
  const std::string_view text(reinterpret_cast<const char*>(state.data()), state.size());
  return text.starts_with("ferry Python save ") ? state.first(text.substr(0, text.find('\0')).size()) : state;
}

}  // namespace ferry
