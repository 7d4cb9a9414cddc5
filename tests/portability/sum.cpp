// The README's example is C++ as well as C.
#include "../../examples/sum.c"
