// last_words LINES ENDING: prints so many lines to a queued standard error, and then ends in that way.
#include <cstdio>
#include <cstdlib>
#include <string>

#include "base/debug/check.h"
#include "base/sys/queued_stderr.h"

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  ferry::queue_stderr();
  for (int line = 0, lines = std::stoi(argv[1]); line < lines; ++line) std::fprintf(stderr, "line %d\n", line);
  std::puts("nothing has waited");
  std::fflush(stdout);
  const std::string ending = argv[2];
  if (ending == "when_read") ferry::await_queued_stderr(ferry::Duration::max());
  if (ending == "quick_exit") std::quick_exit(0);
  FERRY_CHECK(ending != "abort");
  return 0;
}
