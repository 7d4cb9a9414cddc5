/* busy_row MIB SKIPPED: ranks 0 and 1 keep writing a column of rank 0's floats. Rank 3 gets all but the first SKIPPED
 * bytes of them several times, and prints how that went. */
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { kPitch = 262080 }; /* So the column lies where the pieces of a get meet. */

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const size_t bytes = strtoul(argv[1], NULL, 10) << 20U;
  const size_t skipped = strtoul(argv[2], NULL, 10);
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(ferry_rank() ? 0 : bytes, NULL, &segment)) return 2;
  if (ferry_rank() == 3) {
    void* const row = malloc(bytes);
    ferry_status status = FERRY_OK;
    for (int i = 0; i < 8 && !status; ++i)
      status = ferry_get(row, (ferry_address){segment, 0, skipped}, bytes - skipped, NULL);
    dprintf(1, "the gets gave %s\n", ferry_status_name(status));
    mkdir("done", 0700);
    free(row);
  }
  const ferry_shape column = {2, {sizeof(float), bytes / kPitch}, {1, 0}, {1, kPitch}};
  for (int count = ferry_rank(); ferry_rank() < 2 && access("done", F_OK); count = (count + 2) % 1000000) {
    const float value = (float)count;
    ferry_put_strided((ferry_address){segment, 0, 0}, &value, &column, NULL);
  }
  ferry_finalize();
  return 0;
}
