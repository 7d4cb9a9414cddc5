// What arithmetic.cpp and packing.cpp must agree on, for their results to have the same bits.
#pragma once

#include <algorithm>
#include <cfenv>
#include <cmath>
#include <limits>

namespace ferry {

// A program built with fast-math flushes denormals to zero, and the agent does not.
class DefaultRounding {
 public:
#ifdef __x86_64__
  DefaultRounding() {
    if (unusual()) __builtin_ia32_ldmxcsr(kDefault);
  }
  ~DefaultRounding() {
    if (unusual()) __builtin_ia32_ldmxcsr(saved_);
  }

 private:
  static constexpr unsigned kDefault = 0x1f80, kStickyFlags = 0x3f;
  bool unusual() const { return (saved_ & ~kStickyFlags) != kDefault; }
  const unsigned saved_ = __builtin_ia32_stmxcsr();
#else
  DefaultRounding() { std::fegetenv(&saved_), std::fesetenv(FE_DFL_ENV); }
  ~DefaultRounding() { std::fesetenv(&saved_); }

 private:
  std::fenv_t saved_;
#endif
};

// The power of two from which on numbers of this type are one quantum apart, up to twice as much.
template <class T>
T coarse_for(int quantum_exponent) {
  using Limits = std::numeric_limits<T>;
  const int exponent =
      std::clamp(quantum_exponent, Limits::min_exponent - Limits::digits, Limits::max_exponent - Limits::digits - 1);
  return std::ldexp(T{1}, exponent + Limits::digits - 1);
}

}  // namespace ferry
