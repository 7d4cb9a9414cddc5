/* parking.pml with two tasks of three parts, so that a shard can have a gap in a task, and a window can move twice. */
#define TASKS 2
#define PARTS 3
#include "parking.pml"
