// A rank's record: one JSON object a line, in the format that check/README.md describes.
//
// A call is written down before it is made, and each line is one write(2), so killing the process loses nothing.
#pragma once

#include <ferry.h>

#include <cstdint>
#include <ctime>
#include <filesystem>
#include <nlohmann/json.hpp>

namespace check {

using Json = nlohmann::json;

void open_record(const std::filesystem::path& file, clockid_t clock);
std::int64_t now_ns();

// Something that is not a call.
void note(const char* kind, Json fields = Json::object());

// While a thread hushes the rank, it alone begins calls.
void hush_other_threads(bool wanted);

// While this is set, the record says of each call of this thread that it was made under the thread's own access.
inline thread_local bool under_access = false;

class Call {
 public:
  Call(const char* op, Json arguments);
  // Ends the process if the status says that the job went on without it. A "status" among the results is kept.
  ferry_status returned(ferry_status status, Json results = Json::object()) const;

 private:
  std::uint64_t id_;
};

template <class Function>
ferry_status recorded(const char* op, Json arguments, Function function) {
  const Call call(op, std::move(arguments));
  return call.returned(function());
}

// Done, perhaps with a warning.
inline bool done(ferry_status s) {
  return s == FERRY_OK || (s >= FERRY_ERR_UNPROTECTED && s <= FERRY_ERR_RANKS_FAILED);
}
inline bool refused(ferry_status s) { return s >= FERRY_ERR_ARGUMENT && s <= FERRY_ERR_UNREACHABLE; }
inline bool timed_out(ferry_status s) { return s == FERRY_ERR_UNREACHABLE || s == FERRY_ERR_TIMEOUT; }

// For calls that are simply made again after a timeout.
template <class Function>
ferry_status insist(const char* op, const Json& arguments, Function function) {
  ferry_status status;
  do status = recorded(op, arguments, function);
  while (timed_out(status));
  return status;
}

inline ferry_status finish(ferry_request& request) {
  ferry_status status;
  do status = recorded("wait", Json::object(), [&] { return ferry_wait(&request); });
  while (status == FERRY_ERR_TIMEOUT);
  return status;
}

}  // namespace check
