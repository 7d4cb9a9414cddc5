// For LD_PRELOAD. Once a process has had SIGWINCH, every tenth malloc of each of its threads fails.
#include <errno.h>
#include <signal.h>
#include <stdatomic.h>
#include <stddef.h>

void* __libc_malloc(size_t bytes);

static atomic_bool is_failing;
static void begin_to_fail(int number) { is_failing = number == SIGWINCH; }
__attribute__((constructor)) static void await_signal(void) { signal(SIGWINCH, begin_to_fail); }

__attribute__((visibility("default"))) void* malloc(size_t bytes) {
  static _Thread_local unsigned calls __attribute__((tls_model("initial-exec")));
  if (!is_failing || ++calls % 10 != 0) return __libc_malloc(bytes);
  errno = ENOMEM;
  return NULL;
}
