#include "lib/status.h"

#include <pthread.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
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
    {"FERRY_ERR_UNPROTECTED",
     "done, but no second node is left to mirror on, or none has room, or a crash could end the log"},
    {"FERRY_ERR_INEXACT", "done, but an exact sum left its range; use a larger quantum"},
    {"FERRY_ERR_RANKS_FAILED", "done, but ranks have failed; ferry_rank_failed tells which"},
    {"FERRY_ERR_LOST", "every copy of that memory is gone"},
    {"FERRY_ERR_EXPELLED", "this node's agent has ended, or the job has gone on without it; this rank should exit"},
    {"FERRY_ERR_DISK", "any earlier save is still whole, and no segment was made"},
    {"FERRY_ERR_TASK", "the sums of the pool are not to be trusted"},
    {"FERRY_ERR_NOT_SAVED", "ranks have failed, so the earlier save stays: finish their work, and save again"},
    {"FERRY_ERR_DEAD_RANK", "the value may never come; a barrier tells all survivors who has failed"},
};

// One thread's messages. A status must be reported even with no memory left, so they have fixed sizes, and a longer
// text is cut short.
struct Texts {
  Status explained;
  char explanation[768];
  char last_error[1024];
};
thread_local const char* last_error = "";

// Null if there is no memory for them. They are not thread_local themselves, since a library that is loaded late gets
// little of such storage, and glibc ends the process if it has no memory to note a destructor.
Texts* texts_of_thread() {
  static pthread_key_t key;
  static const bool has_key = pthread_key_create(&key, std::free) == 0;
  if (!has_key) return nullptr;
  void* texts = pthread_getspecific(key);
  if (texts != nullptr) return static_cast<Texts*>(texts);
  texts = std::calloc(1, sizeof(Texts));
  if (pthread_setspecific(key, texts) == 0) return static_cast<Texts*>(texts);
  std::free(texts);
  return nullptr;
}

}  // namespace

Status explain(Status status, const std::string& reason) { return explain(status, reason.c_str()); }

Status explain(Status status, const char* reason) {
  if (Texts* texts = texts_of_thread()) {
    texts->explained = status;
    std::snprintf(texts->explanation, sizeof texts->explanation, "%s", reason);
  }
  return status;
}

Status elaborate(Status status, const char* more) {
  Texts* texts = texts_of_thread();
  if (texts == nullptr || texts->explained != status) return explain(status, more);
  const std::size_t used = std::strlen(texts->explanation);
  std::snprintf(texts->explanation + used, sizeof texts->explanation - used, "; %s", more);
  return status;
}

void report(const char* call, Status status) noexcept {
  Texts* texts = texts_of_thread();
  if (texts == nullptr) {
    last_error = kWords[status].advice;
    return;
  }
  const char* reason = std::exchange(texts->explained, FERRY_OK) == status ? texts->explanation : "";
  std::string limits;
  try {
    if (status == FERRY_ERR_NO_MEMORY && std::strstr(reason, "ulimit") == nullptr) limits = limits_in_force();
  } catch (const std::bad_alloc&) {
    // The rest of the message must do.
  }
  std::snprintf(texts->last_error, sizeof texts->last_error, "%s: %s%s%s (%s)%s", call, reason,
                *reason != 0 ? ": " : "", kWords[status].advice, kWords[status].name, limits.c_str());
  last_error = texts->last_error;
}

void add_to_report(const char* more) noexcept {
  Texts* texts = texts_of_thread();
  if (texts == nullptr) return;
  const std::size_t used = std::strlen(texts->last_error);
  std::snprintf(texts->last_error + used, sizeof texts->last_error - used, "; %s", more);
}

}  // namespace ferry

const char* ferry_status_name(ferry_status status) {
  return unsigned(status) < std::size(ferry::kWords) ? ferry::kWords[status].name : "an unknown ferry_status";
}

const char* ferry_last_error() { return ferry::last_error; }
