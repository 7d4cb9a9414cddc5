/* exchanges FILE: two ranks put, add, get and reduce known text until the file exists, and check every result. */
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kWords = 5000 };

static void check(int is_right, const char* what) {
  if (is_right) return;
  dprintf(2, "WRONG: %s (%s)\n", what, ferry_last_error());
  exit(1);
}

int main(int count, char** arguments) {
  static int64_t words[kWords], got[kWords + 1];
  const int64_t one = 1;
  int64_t text = 0;
  memcpy(&text, "SECRETS!", sizeof text);
  ferry_segment segment, unmirrored; /* Between machines, a rank uses its own socket only for gets of the second. */
  check(count == 2 && !ferry_init() && !ferry_alloc(sizeof got, NULL, &segment), "the start");
  const ferry_alloc_options one_copy = {.size = sizeof one_copy, .unmirrored = 1};
  check(!ferry_alloc(sizeof words, &one_copy, &unmirrored), "the second allocation");
  const ferry_address lone = {unmirrored, 1 - ferry_rank(), 0};
  const ferry_address other = {segment, 1 - ferry_rank(), 0}, sum = {segment, other.rank, sizeof words};
  for (int64_t round = 1, ends = 0; !ends; ++round) {
    for (int i = 0; i < kWords; ++i) words[i] = i % 2 ? text : round + i;
    check(!ferry_put(other, words, sizeof words, NULL), "a put");
    check(!ferry_put(lone, words, sizeof words, NULL), "a put");
    check(!ferry_accumulate(sum, &one, sizeof one, FERRY_INT64, NULL, NULL), "an accumulate");
    int64_t agreed[] = {text, round + ferry_rank(), access(arguments[1], F_OK) == 0};
    check(!ferry_allreduce(agreed, 3, FERRY_INT64, FERRY_MAX), "a collective");
    check(agreed[0] == text && agreed[1] == round + 1, "what was agreed");
    check(!ferry_get(got, other, sizeof got, NULL), "a get");
    check(memcmp(got, words, sizeof words) == 0 && got[kWords] == round, "what was got");
    memset(got, 0, sizeof got);
    check(!ferry_get(got, lone, sizeof words, NULL) && memcmp(got, words, sizeof words) == 0, "what the rank got");
    ends = agreed[2];
    usleep(5000);
  }
  check(!ferry_finalize(), "the end");
}
