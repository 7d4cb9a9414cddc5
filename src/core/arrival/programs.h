// Compares the fingerprints of commands (launcher/fingerprint.h). Each is WORDS-OWN+INSTALLED, with digests of the
// words and of the two kinds of code.
#pragma once

#include <algorithm>
#include <set>
#include <string>

namespace ferry {

// Machines of different kinds may have libraries that were built for each.
inline std::string without_installed(const std::string& fingerprint) {
  return fingerprint.substr(0, fingerprint.find('+'));
}

// Whether one of those has the same words, and none the same files.
inline bool is_other_version(const std::set<std::string>& known, const std::string& fingerprint) {
  const std::string words = fingerprint.substr(0, fingerprint.find('-'));
  return !known.contains(fingerprint) &&
         std::ranges::any_of(known, [&](const std::string& one) { return one.starts_with(words); });
}

// How it differs from all of those, in words for the user. Empty if it is among them.
inline std::string difference_from(const std::set<std::string>& known, const std::string& fingerprint) {
  if (known.contains(fingerprint)) return "";
  return is_other_version(known, fingerprint)
             ? "the job was started with another version of this program or script, or of its modules or libraries"
             : "the job was started with another program, or with other arguments";
}

}  // namespace ferry
