/* The case `axpy` in Global Arrays. */
#include <ga.h>
#include <stdio.h>
#include <stdlib.h>

/* Only mpicc finds mpi.h, and the linter does not. */
int MPI_Init(int* argc, char*** argv); /* NOLINT(readability-identifier-naming) */
int MPI_Finalize(void);                /* NOLINT(readability-identifier-naming) */

enum { LENGTH = 4096, STEPS = 1000 };

static int by_value(const void* a, const void* b) {
  const double difference = *(const double*)a - *(const double*)b;
  return (difference > 0) - (difference < 0);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  GA_Initialize();
  int length = LENGTH;
  double one = 1;
  double two = 2;
  double times[STEPS];
  const int x = NGA_Create(C_DBL, 1, &length, "x", NULL);
  const int p = GA_Duplicate(x, "p");
  GA_Zero(x);
  GA_Fill(p, &one);
  for (int step = 0; step < STEPS; ++step) {
    const double began = GA_Wtime();
    GA_Add(&one, x, &two, p, x);
    times[step] = GA_Wtime() - began;
  }
  const int is_right = GA_Ddot(x, p) == 2.0 * STEPS * LENGTH;
  qsort(times, STEPS, sizeof *times, by_value);
  if (GA_Nodeid() == 0) printf("axpy: %.4f ms\n", 1e3 * times[STEPS / 2]);
  GA_Terminate();
  MPI_Finalize();
  return !is_right;
}
