#include "lib/status.h"

#include <utility>

#include "memory/pages/process_limits.h"

namespace ferry {
namespace {

struct Words {
  const char *name, *advice;
};
constexpr Words kWords[] = {
    {"FERRY_OK", ""},
    {"FERRY_ERR_ARGUMENT", "an argument is wrong; nothing was done"},
    {"FERRY_ERR_BOUNDS", "out of bounds; nothing was done"},
    {"FERRY_ERR_STATE", "not allowed now; nothing was done"},
    {"FERRY_ERR_NO_MEMORY", "out of memory; nothing was done"},
    {"FERRY_ERR_UNREACHABLE", "nothing was done, and it is safe to issue it again"},
    {"FERRY_ERR_TIMEOUT", "it is still under way: do not issue it again, but wait or flush again"},
    {"FERRY_ERR_UNPROTECTED", "done, but no second node is left to mirror on, or none has room"},
    {"FERRY_ERR_INEXACT", "done, but an exact sum left its range; use a larger quantum"},
    {"FERRY_ERR_RANKS_FAILED", "done, but ranks have failed; ferry_rank_failed tells which"},
    {"FERRY_ERR_LOST", "every copy of that memory is gone"},
    {"FERRY_ERR_EXPELLED", "this node's agent has ended, or the job has gone on without it; this rank should exit"},
    {"FERRY_ERR_DISK", "any earlier save is still whole, and no segment was made"},
};

thread_local std::pair<Status, std::string> explanation;
thread_local std::string last_error;

}  // namespace

Status explain(Status status, std::string reason) {
  explanation = {status, std::move(reason)};
  return status;
}

Status explain(Status status, const char* reason) { return explain(status, std::string(reason)); }

Status elaborate(Status status, const std::string& more) {
  return explain(status, explanation.first == status ? explanation.second + "; " + more : more);
}

void report(const char* call, Status status) {
  const auto [explained, reason] = std::exchange(explanation, {});
  last_error = std::string(call) + ": " + (explained == status ? reason + ": " : "") + kWords[status].advice + " (" +
               kWords[status].name + ")";
  if (status == FERRY_ERR_NO_MEMORY && reason.find("ulimit") == reason.npos) last_error += limits_in_force();
}

}  // namespace ferry

const char* ferry_status_name(ferry_status status) {
  return unsigned(status) < std::size(ferry::kWords) ? ferry::kWords[status].name : "an unknown ferry_status";
}

const char* ferry_last_error() { return ferry::last_error.c_str(); }
