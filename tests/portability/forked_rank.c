/* Rank 1 dies, and leaves a child that still has its socket to the agent. Rank 0 must hear of the death all the same.
 */
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  if (ferry_init() != FERRY_OK || ferry_barrier() != FERRY_OK) return 1;
  if (ferry_rank() == 1) {
    if (fork() == 0) pause();
    raise(SIGKILL);
  }
  printf("the barrier gives %s\n", ferry_status_name(ferry_barrier()));
  return 0;
}
