// What the ranks must have in common of the state of a save or an entry point.
//
// The Python package's is text, in parts that nulls divide: the values; notes on how one rank holds them, such as the
// order of an array; and their identities, which say which of them are one object.
#pragma once

#include <string_view>
#include <vector>

#include "lib/collectives/rounds.h"

namespace ferry {

// Empty for any other state.
inline std::string_view python_text(Bytes state) {
  const std::string_view text(reinterpret_cast<const char*>(state.data()), state.size());
  return text.starts_with("ferry Python save ") ? text : "";
}

// All of a program's state, but only the values of the package's. One segment has none, as in ferry_save.
inline Bytes compared_part(Bytes state) {
  const std::string_view text = python_text(state);
  if (text.starts_with("ferry Python save of one segment")) return {};
  return state.first(std::min(text.find('\0'), state.size()));
}

// With the null before them.
inline Bytes identities_in(Bytes state) {
  const std::string_view text = python_text(state);
  return text.find('\0') == text.rfind('\0') ? Bytes{} : state.subspan(text.rfind('\0'));
}

// Once a round has compared the identities. They stay only as a sign that the notes do not hold for every rank.
inline Bytes kept_part(Bytes state, const Rounds& rounds) {
  return rounds.numbers_differ() ? state : state.first(state.size() - identities_in(state).size());
}

// What an heir gets of a state that has no room. The package puts tabs around all that it can find its arrays without.
inline std::vector<std::byte> outline_of(Bytes state) {
  std::vector<std::byte> outline;
  std::string_view text = python_text(state);
  if (text.find('\t') == text.npos) return outline;
  for (bool is_kept = true; !text.empty(); is_kept = !is_kept) {
    const Bytes piece = std::as_bytes(std::span(text.substr(0, text.find('\t'))));
    if (is_kept) outline.insert(outline.end(), piece.begin(), piece.end());
    text.remove_prefix(std::min(piece.size() + 1, text.size()));
  }
  return outline;
}

}  // namespace ferry
