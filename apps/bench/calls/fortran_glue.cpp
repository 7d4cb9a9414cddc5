// Lets fortran_rows.f90 add its rows.
#include "bench/calls/rows.h"

extern "C" void add_fortran_row(const char* names, const char* work, calls::Step step, calls::Step before,
                                calls::Step after, unsigned places) {
  calls::add({"Fortran", places}, names, work, step).around(before, after);
}
