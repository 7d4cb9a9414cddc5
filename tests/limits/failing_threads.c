// For LD_PRELOAD. Once a process has had SIGWINCH, it is refused nineteen threads in twenty, as at ulimit -u.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>

static atomic_bool is_failing;
static void begin_to_fail(int number) { is_failing = number == SIGWINCH; }
__attribute__((constructor)) static void await_signal(void) { signal(SIGWINCH, begin_to_fail); }

__attribute__((visibility("default"))) int pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                                                          void* (*run)(void*), void* argument) {
  static atomic_uint calls;
  if (is_failing && ++calls % 20 != 0) return EAGAIN;
  __typeof__(pthread_create)* create;
  *(void**)&create = dlsym(RTLD_NEXT, "pthread_create");
  return create(thread, attributes, run, argument);
}
