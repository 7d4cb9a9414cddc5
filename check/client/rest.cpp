#include "rest.h"

#include <condition_variable>
#include <mutex>

#include "record.h"

namespace check {
namespace {

std::mutex mutex;
std::condition_variable changed;
bool resting = false;
int steps = 0;

}  // namespace

Step::Step() {
  std::unique_lock lock(mutex);
  changed.wait(lock, [] { return !resting; });
  ++steps;
}

Step::~Step() {
  const std::scoped_lock lock(mutex);
  if (--steps == 0) changed.notify_all();
}

Rest::Rest() : since_(now_ns()) {
  std::unique_lock lock(mutex);
  resting = true;
  changed.wait(lock, [] { return steps == 0; });
}

Rest::~Rest() {
  note("rest", {{"from", since_}});
  const std::scoped_lock lock(mutex);
  resting = false;
  changed.notify_all();
}

}  // namespace check
