/* parking.pml with three tasks of three parts. The thread always runs ahead, and so parks nothing. */
#define TASKS 3
#define PARTS 3
#define ALWAYS_AHEAD
#include "parking.pml"
