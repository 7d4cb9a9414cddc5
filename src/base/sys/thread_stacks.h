#pragma once

#include <pthread.h>

#include "base/data/bytes.h"

namespace ferry {

// For ferry's own programs. Otherwise each thread takes as many addresses as ulimit -s, which is set for the ranks.
inline void fix_size_of_thread_stacks() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, MiB);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace ferry
