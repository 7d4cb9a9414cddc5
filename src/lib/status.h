// Statuses inside the library, and the words that go with them.
#pragma once

#include <algorithm>
#include <string>

#include "ferry.h"

namespace ferry {

using Status = ferry_status;

// The call was carried out, perhaps with a warning.
constexpr bool is_done(Status status) {
  return status == FERRY_OK || (status >= FERRY_ERR_UNPROTECTED && status <= FERRY_ERR_RANKS_FAILED);
}

// Of two parts of one call. A part that was not carried out outranks a warning about another.
constexpr Status worse(Status a, Status b) { return is_done(a) == is_done(b) ? std::max(a, b) : is_done(a) ? b : a; }

// Says why this thread's current call is about to return `status`, where that is first understood.
[[gnu::cold]] Status explain(Status status, const std::string& reason);
[[gnu::cold]] Status explain(Status status, const char* reason);  // So that no hot function has to build a string.
// For a status that lack of memory for the text must not replace: it says that something was accepted or done, or other
// ranks have been given it too.
template <class MakeReason>
[[gnu::cold]] Status explain_if_possible(Status status, MakeReason make_reason) noexcept {
  try {
    return explain(status, make_reason());
  } catch (const std::bad_alloc&) {
    return status;
  }
}
// Adds to what was said about `status`.
[[gnu::cold]] Status elaborate(Status status, const char* more);
// Makes ferry_last_error's text as the call returns.
[[gnu::cold]] void report(const char* call, Status status) noexcept;
[[gnu::cold]] void add_to_report(const char* more) noexcept;

}  // namespace ferry
