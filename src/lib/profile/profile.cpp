#include "lib/profile/profile.h"

#include <pthread.h>

#include <mutex>
#include <utility>

#include "lib/profile/books.h"

namespace ferry {
namespace {

using profile::Activity;
using profile::Books;
using profile::Cause;
using profile::Span;
using profile::Stretch;

constexpr std::size_t kMostNames = 1024;

struct Desk {
  std::mutex mutex;
  Books books;
  Stretch open;  // What its thread is at, so that a job that hangs shows where. Its length is not yet known.
  Instant call_began;
};

// It is never freed, since a thread may be in a call while the job ends.
struct Office {
  std::array<Desk, 16> desks;  // The first is the starting thread's alone, and the others share the rest.
  std::atomic<std::uint32_t> threads;
  std::atomic<Instant> started;
  std::size_t most_spans = 0;
  // By slot: 0 for ferry's own segments, one more than the slot for those without a name, and beyond those the names.
  std::array<std::atomic<std::uint32_t>, kSegmentSlots> arrays;
  std::mutex names_mutex;
  std::vector<std::string> names;
};
Office* office = nullptr;

struct Thread {
  Instant started;  // That of the office, once the rest is of this job.
  std::uint32_t number = 0;
  Stretch open;
  Stretch call;  // Its activity is that of the longest wait so far, and its length that wait's.
  std::uint32_t array = 0;
  bool is_collective = false, is_ignored = false;
  std::optional<Stretch> task;
  Duration unbooked{};  // Of the program's own time. It goes along when the desk is next locked.
  Duration cpu_time{};  // When it last looked.
};
thread_local Thread this_thread;

void at_desk(Thread& me, const auto& work) try {
  Desk& desk = office->desks.at(me.number == 0 ? 0 : 1 + (me.number % (office->desks.size() - 1)));
  const std::lock_guard lock(desk.mutex);
  desk.books.program_time += std::exchange(me.unbooked, {});
  desk.open = me.open;
  desk.call_began = me.call.began;
  work(desk.books);
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the program matters more than its profile.
}

// Ends the open stretch, and gives it.
Stretch turn_to(Thread& me, const Activity& next) {
  const Instant now = Clock::now();
  me.open.length = now - me.open.began;
  return std::exchange(me.open, {next, now});
}

void book(Thread& me, const Stretch& stretch) {
  at_desk(me, [&](Books& books) { books.add_time(stretch.activity, stretch.length); });
}

// A helper that sleeps between its calls is no time of the program's. Short gaps are not worth a system call.
Duration without_sleep(Thread& me, Duration gap) {
  if (me.number == 0 || gap < 1ms) return gap;
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const Duration cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  return std::min(gap, cpu_time - std::exchange(me.cpu_time, cpu_time));
}

void close_wait(Thread& me) {
  const Stretch wait = turn_to(me, {me.call.activity.call, me.array, Cause::call});
  if (wait.length >= me.call.length) me.call.activity = wait.activity, me.call.length = wait.length;
  book(me, wait);
}

std::uint32_t array_of(SegmentId segment) {
  return segment == SegmentId{} ? 0 : office->arrays.at(slot_of(segment)).load(std::memory_order_relaxed);
}

}  // namespace

void Profile::start(std::uint32_t ranks) {
  if (office == nullptr) {
    office = new Office();
    pthread_atfork(nullptr, nullptr, [] { is_on_ = false, depth_ = 0; });  // A desk may be locked there for good.
  }
  const Instant now = Clock::now();
  office->most_spans = profile::most_spans_of_a_kind(ranks);
  for (Desk& desk : office->desks) {
    const std::lock_guard lock(desk.mutex);
    desk.books = Books(office->most_spans);
    desk.open = {{}, now};
  }
  for (auto& array : office->arrays) array = 0;
  office->threads = 1;
  office->started = now;
  this_thread = {.started = now, .open = {{}, now}};
  is_on_ = true;
}

void Profile::copy_into(profile::Record& record, Duration to_wall_clock) {
  Books all(office->most_spans);
  for (Desk& desk : office->desks) {
    std::unique_lock lock(desk.mutex);
    Books books = desk.books;
    const Instant now = Clock::now();
    const Activity activity = desk.open.activity;
    if (&desk == office->desks.data()) books.add_time(activity, now - desk.open.began);
    if (&desk == office->desks.data() && activity.cause != Cause::program)
      books.add_span(Span::call, {activity, desk.call_began, now - desk.call_began});
    lock.unlock();
    all += books;
  }
  record.head.began = (office->started.load().time_since_epoch() + to_wall_clock).count();
  all.copy_into(record, to_wall_clock, [](std::uint32_t array) -> std::string {
    const std::lock_guard lock(office->names_mutex);
    if (array > kSegmentSlots) return office->names.at(array - kSegmentSlots - 1);
    return array == 0 ? "" : "segment " + std::to_string(array - 1);
  });
}

void Profile::begin_call(const char* call) {
  if (depth_++ > 0) return;
  Thread& me = this_thread;
  if (me.started != office->started.load())
    me = {.started = office->started, .number = office->threads++, .open = {{}, Clock::now()}};
  me.is_ignored = call == nullptr;
  if (me.is_ignored) return;
  me.unbooked += without_sleep(me, turn_to(me, {call, 0, Cause::call}).length);
  me.call = {.activity = me.open.activity, .began = me.open.began, .thread = me.number};
  me.array = 0;
  me.is_collective = false;
}

void Profile::describe_call(SegmentId segment, std::uint64_t bytes) {
  Thread& me = this_thread;
  me.call.number += bytes;
  if (me.array != 0 || me.open.activity.cause != Cause::call) return;
  me.array = me.open.activity.array = me.call.activity.array = array_of(segment);
}

void Profile::mark_collective() { this_thread.is_collective = true; }

// A wait or a fence names no segment, and counts under the one that it has waited for longest.
void Profile::end_call() {
  Thread& me = this_thread;
  if (--depth_ > 0 || me.is_ignored) return;
  if (me.open.activity.cause != Cause::call) close_wait(me);
  Stretch last = turn_to(me, {});
  if (me.is_collective) me.call.activity.array = me.array;
  last.activity.array = me.call.activity.array;
  me.call.length = me.open.began - me.call.began;
  at_desk(me, [&](Books& books) {
    books.add_time(last.activity, last.length, 1, me.call.number);
    books.add_span(me.is_collective ? Span::collective : Span::call, me.call);
  });
}

bool Profile::begin_wait(Cause cause, std::uint32_t whom, SegmentId segment) {
  if (depth_ == 0) return false;
  Thread& me = this_thread;
  if (me.is_ignored || me.open.activity.cause != Cause::call) return false;
  me.is_collective |= cause == Cause::ranks;
  book(me, turn_to(me, {me.call.activity.call, me.array != 0 ? me.array : array_of(segment), cause, whom}));
  return true;
}

void Profile::end_wait() { close_wait(this_thread); }

void Profile::turn_to_task(std::int64_t task) {
  if (!is_on() || this_thread.started != office->started.load()) return;
  Thread& me = this_thread;
  const Instant now = Clock::now();
  if (std::optional<Stretch> done = std::exchange(me.task, {})) {
    done->length = now - done->began;
    at_desk(me, [&](Books& books) {
      ++books.tasks;
      books.task_time += done->length;
      books.add_span(Span::task, *done);
    });
  }
  if (task >= 0) me.task = {.activity = {"task"}, .began = now, .number = std::uint64_t(task), .thread = me.number};
}

void Profile::name(SegmentId segment, const char* name) try {
  if (!is_on()) return;
  std::atomic<std::uint32_t>& array = office->arrays.at(slot_of(segment));
  array = name == nullptr ? 0 : slot_of(segment) + 1;
  if (name == nullptr || *name == 0) return;
  const std::lock_guard lock(office->names_mutex);
  const std::size_t index = std::ranges::find(office->names, name) - office->names.begin();
  if (index == kMostNames) return;
  if (index == office->names.size()) office->names.emplace_back(name);
  array = kSegmentSlots + 1 + index;
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it keeps its number.
}

}  // namespace ferry
