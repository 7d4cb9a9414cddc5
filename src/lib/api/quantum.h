// What a program may pass for a quantum.
#pragma once

#include <cmath>
#include <string>

#include "lib/status.h"

namespace ferry {

inline Status check_quantum(double quantum) {
  int exponent;
  if (std::frexp(quantum, &exponent) == 0.5) return FERRY_OK;
  if (!(quantum > 0) || std::isinf(quantum)) return explain(FERRY_ERR_ARGUMENT, "the quantum is not a power of two");
  return explain_if_possible(FERRY_ERR_ARGUMENT, [exponent] {
    return "the quantum is not a power of two; the next finer one is 2^" + std::to_string(exponent - 1);
  });
}

}  // namespace ferry
