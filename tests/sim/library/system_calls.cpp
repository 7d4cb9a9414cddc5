// The part of libc and libstdc++ that would reach the real kernel, done again on the simulator's.
//
// This is linked into the simulator's build of libferry, which exports none of it. So the library's calls end here, and
// nobody else's do. Like all of the library's variables, those below exist once for each simulated process or thread.
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <condition_variable>
#include <cstdarg>
#include <numeric>

#include "base/debug/check.h"
#include "memory/node/node_memory.h"
#include "memory/pages/pages.h"
#include "sim/library/kernel.h"

using namespace ferry;

namespace {

sim::Kernel* kernel;  // Null while the library is loaded and unloaded.

// Descriptors are only numbers. The last three are in the order in which they come with a Welcome.
enum : int { kAgentSocket = 1000, kMemoryFile, kConductorBell, kFirstLaneBell };

constexpr unsigned kMostKeys = 8;
unsigned keys;
void (*key_destructors[kMostKeys])(void*);
thread_local void* key_values[kMostKeys];

Duration duration_of(const timespec& time) { return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec}; }

// A lock is the first byte at that address.
bool try_lock(void* lock) { return std::exchange(*static_cast<char*>(lock), 1) == 0; }

void lock(void* lock) {
  kernel->on_lock_or_unlock();
  while (!try_lock(lock)) kernel->wait(lock, kNever);
}

void unlock_and_go_on(void* lock) {
  FERRY_CHECK(std::exchange(*static_cast<char*>(lock), 0) == 1);
  kernel->wake(lock);
}

void await_condition(void* condition, pthread_mutex_t* mutex, Instant until) {
  unlock_and_go_on(mutex);
  kernel->wait(condition, until);
  lock(mutex);
}

}  // namespace

// ---- Mappings: the node's memory is mapped already, all of it ----

namespace ferry {

AddressRange::AddressRange(int fd, std::uint64_t file_offset, std::uint64_t bytes, Access access)
    : fd_(fd), file_offset_(file_offset), bytes_(bytes), access_(access), base_(kernel->node_memory() + file_offset) {}
AddressRange::~AddressRange() = default;
bool AddressRange::map(std::uint64_t, std::uint64_t) const { return fd_ == kMemoryFile; }
void AddressRange::unmap(std::uint64_t, std::uint64_t) const {}
std::string why_mapping_failed() { return "that is not the node's memory"; }

bool reserve_pages(std::byte*, std::size_t) { return true; }
bool reserve_pages(std::byte*, std::size_t, bool& are_huge) { return are_huge = false, true; }
bool reserve_pages_in_parallel(std::byte*, std::size_t) { return true; }
void discard_pages(std::byte* start, std::size_t bytes) { kernel->discard({start, bytes}); }
std::uint64_t spare_memory(std::uint64_t) { return UINT64_MAX; }
std::uint64_t installed_memory() { return UINT64_MAX; }
std::uint64_t slack_of_memory() { return UINT64_MAX; }
int add_to_oom_score(int) { return 0; }
void end_unheard() {}  // Every simulated rank runs to its end, so that the library frees its memory.

}  // namespace ferry

// ---- libstdc++. To wake everybody is allowed, since any wait may end for no reason. ----

void std::condition_variable::notify_all() noexcept { kernel->wake(native_handle()); }
void std::condition_variable::notify_one() noexcept { kernel->wake(native_handle()); }
void std::condition_variable::wait(unique_lock<mutex>& held) {
  await_condition(native_handle(), held.mutex()->native_handle(), kNever);
}
std::chrono::steady_clock::time_point std::chrono::steady_clock::now() noexcept {
  return time_point{kernel->now().time_since_epoch()};
}

extern "C" {

// The first byte of a static variable's guard says that it is initialised.
int __cxa_guard_acquire(std::int64_t* guard) {
  char* const bytes = reinterpret_cast<char*>(guard);
  if (kernel == nullptr) return bytes[0] == 0;
  lock(bytes + 1);
  if (bytes[0] == 0) return 1;
  unlock_and_go_on(bytes + 1);
  return 0;
}
void __cxa_guard_abort(std::int64_t* guard) noexcept {
  if (kernel != nullptr) unlock_and_go_on(reinterpret_cast<char*>(guard) + 1);
}
void __cxa_guard_release(std::int64_t* guard) noexcept {
  *reinterpret_cast<char*>(guard) = 1;
  __cxa_guard_abort(guard);
}

// ---- Processes and threads ----

char** environ;

void ferry_sim_begin_process(sim::Kernel* its_kernel, char** environment) {
  kernel = its_kernel;
  environ = environment;
}

void ferry_sim_end_thread() {
  for (unsigned key = 0; key < keys; ++key)
    if (void* const value = std::exchange(key_values[key], nullptr)) key_destructors[key](value);
}

// The compiler puts a call of this into each basic block.
void __sanitizer_cov_trace_pc() {
  if (kernel != nullptr) kernel->on_block(std::uintptr_t(__builtin_return_address(0)) - std::uintptr_t(&kernel));
}

pthread_t pthread_self() noexcept {
  static pthread_t last;
  thread_local pthread_t self;
  return self != 0 ? self : self = ++last;
}
int pthread_atfork(void (*)(), void (*)(), void (*)()) noexcept { return 0; }
int pthread_key_create(pthread_key_t* key, void (*destructor)(void*)) noexcept {
  FERRY_CHECK(keys < kMostKeys);
  key_destructors[*key = keys++] = destructor;
  return 0;
}
void* pthread_getspecific(pthread_key_t key) noexcept { return key_values[key]; }
int pthread_setspecific(pthread_key_t key, const void* value) noexcept {
  key_values[key] = const_cast<void*>(value);
  return 0;
}

// ---- Locks, waits and time ----

int pthread_mutex_lock(pthread_mutex_t* mutex) noexcept {
  lock(mutex);
  return 0;
}
int pthread_mutex_trylock(pthread_mutex_t* mutex) noexcept { return try_lock(mutex) ? 0 : EBUSY; }
int pthread_mutex_unlock(pthread_mutex_t* mutex) noexcept {
  unlock_and_go_on(mutex);
  kernel->on_lock_or_unlock();
  return 0;
}
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t, const timespec* until) {
  await_condition(condition, mutex, Instant{duration_of(*until)});
  return 0;  // libstdc++ asks the clock whether the time is up.
}

long syscall(long number, ...) noexcept {
  std::va_list arguments;
  va_start(arguments, number);
  const auto* const word = va_arg(arguments, const std::uint32_t*);
  const int operation = va_arg(arguments, int);
  const std::uint32_t value = va_arg(arguments, std::uint32_t);
  const auto* const limit = va_arg(arguments, const timespec*);
  va_end(arguments);
  FERRY_CHECK(number == SYS_futex);
  if (operation == FUTEX_WAKE) kernel->wake(word);
  if (operation == FUTEX_WAIT && *word == value) kernel->wait(word, kernel->now() + duration_of(*limit));
  return 0;
}

int nanosleep(const timespec* duration, timespec*) {
  kernel->wait(nullptr, kernel->now() + duration_of(*duration));
  return 0;
}
int sched_yield() noexcept {
  kernel->wait(nullptr, kernel->now());
  return 0;
}
int clock_gettime(clockid_t, timespec* time) noexcept {
  const Duration now = kernel->now().time_since_epoch();
  *time = {now / 1s, (now % 1s).count()};
  return 0;
}

// ---- The socket to the agent, which says one thing, and the doorbells ----

int socket(int, int, int) noexcept { return kAgentSocket; }
int connect(int, const sockaddr*, socklen_t) { return 0; }
int getsockopt(int, int, int option, void* value, socklen_t*) noexcept {
  if (option != SO_PEERCRED) return errno = ENOPROTOOPT, -1;
  *static_cast<ucred*>(value) = {.uid = geteuid()};
  return 0;
}
ssize_t send(int, const void*, size_t bytes, int) { return bytes; }
int close(int) { return 0; }

ssize_t recvmsg(int, msghdr* message, int) {
  int descriptors[2 + kMaxLanes];
  std::iota(std::begin(descriptors), std::end(descriptors), int{kMemoryFile});
  cmsghdr* const header = CMSG_FIRSTHDR(message);
  *header = {CMSG_LEN(sizeof descriptors), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(header), descriptors, sizeof descriptors);
  const Welcome welcome = kernel->welcome();
  FERRY_CHECK(message->msg_iov->iov_len == sizeof welcome);
  std::memcpy(message->msg_iov->iov_base, &welcome, sizeof welcome);
  return sizeof welcome;
}

int poll(pollfd*, nfds_t count, int timeout) {
  FERRY_CHECK(count == 1 && timeout == 0);
  return kernel->has_agent() ? 0 : 1;
}

int eventfd_write(int bell, eventfd_t) {
  kernel->ring(bell == kConductorBell ? NodeHeader::kConductor : bell - kFirstLaneBell);
  return 0;
}

}  // extern "C"
