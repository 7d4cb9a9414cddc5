/* Preloaded, this makes contiguous accumulates and vector gets leave out their last element. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <ferry.h>

ferry_status ferry_accumulate(ferry_address to, const void* from, size_t bytes, ferry_type type, const void* scale,
                              ferry_request* request) {
  __typeof__(&ferry_accumulate) real = dlsym(RTLD_NEXT, "ferry_accumulate");
  return real(to, from, bytes - sizeof(double), type, scale, request);
}

ferry_status ferry_get_vector(ferry_address from, const ferry_piece* pieces, size_t count, ferry_request* request) {
  __typeof__(&ferry_get_vector) real = dlsym(RTLD_NEXT, "ferry_get_vector");
  return real(from, pieces, count - 1, request);
}
