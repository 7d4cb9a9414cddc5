#include "lib/tasks/lapses.h"

namespace ferry {

[[gnu::tls_model("initial-exec")]] constinit thread_local Lapses Lapses::mine_;

void Lapses::begin_run() {
  static constinit std::atomic<std::uint64_t> runs;
  *this = {};
  run_ = ++runs;
}

void Lapses::note_late(Requests& requests, RequestId request) {
  if (run_ == 0 || request == RequestId::none) return;
  requests.mark(request, run_);
  note_lapse();
}

void Lapses::abandon_late(Requests& requests) {
  for (RequestId late; (late = requests.find_marked(run_)) != RequestId::none;) requests.abandon(late);
}

}  // namespace ferry
