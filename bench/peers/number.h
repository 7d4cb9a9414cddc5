/* Reads the numbers on the command lines of this folder's programs. */
#ifndef FERRY_BENCH_NUMBER_H
#define FERRY_BENCH_NUMBER_H

#include <stdio.h>
#include <stdlib.h>
#include <string.h>

/* Ends the program unless the text is a decimal from 0 to 2^31 - 1, written with those characters. */
static inline double number_of(const char* text, const char* characters, const char* kind) {
  char* end;
  const double value = strtod(text, &end);
  if (end != text && !*end && !text[strspn(text, characters)] && value >= 0 && value <= 2147483647) return value;
  fprintf(stderr, "'%s' is not %s from 0 to 2147483647\n", text, kind);
  exit(2);
}

static inline double decimal_in(const char* text) { return number_of(text, "0123456789.eE+-", "a decimal number"); }
static inline int whole_in(const char* text) { return (int)number_of(text, "0123456789", "a whole number"); }

#endif
