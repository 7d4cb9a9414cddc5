// What the ranks must have in common of the state of a save or an entry point.
//
// The Python package's is text, in parts that nulls divide: the values; notes on how one rank holds them, such as the
// order of an array; and their identities, which say which of them are one object.
#pragma once

#include <string_view>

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

}  // namespace ferry
