#include "record.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <string_view>
#include <thread>

namespace check {
namespace {

constexpr int kExitCannotRecord = 2, kExitExpelled = 3;

int record_fd = -1;
clockid_t record_clock = CLOCK_REALTIME;
std::atomic<std::uint64_t> next_id;
std::atomic<bool> hushed;
thread_local bool hushes_others = false;

void append(Json& line) {
  line["t"] = now_ns();
  const std::string text = line.dump() + '\n';
  if (write(record_fd, text.data(), text.size()) == static_cast<ssize_t>(text.size())) return;
  std::perror("ferry-check-client: cannot write the record");
  _exit(kExitCannotRecord);
}

std::string_view short_name(ferry_status status) {
  const std::string_view name = ferry_status_name(status);
  return name.substr(status == FERRY_OK ? sizeof "FERRY" : sizeof "FERRY_ERR");
}

}  // namespace

void open_record(const std::filesystem::path& file, clockid_t clock) {
  record_clock = clock;
  record_fd = open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0644);
  if (record_fd >= 0) return;
  std::perror(file.c_str());
  _exit(kExitCannotRecord);
}

std::int64_t now_ns() {
  timespec time;
  clock_gettime(record_clock, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

void note(const char* kind, Json fields) {
  fields["note"] = kind;
  append(fields);
}

void hush_other_threads(bool wanted) {
  hushes_others = true;
  hushed = wanted;
}

Call::Call(const char* op, Json arguments) : id_(next_id++) {
  while (hushed && !hushes_others) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  arguments["call"] = id_;
  arguments["op"] = op;
  if (under_access) arguments["under_access"] = true;
  append(arguments);
}

ferry_status Call::returned(ferry_status status, Json results) const {
  results["return"] = id_;
  results.emplace("status", short_name(status));
  if (!done(status)) results["error"] = ferry_last_error();
  append(results);
  if (status != FERRY_ERR_EXPELLED) return status;
  note("end", {{"how", "expelled"}});
  sleep(1);  // What the other threads get meanwhile must be right too.
  _exit(kExitExpelled);
}

}  // namespace check
