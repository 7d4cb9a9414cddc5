// The library is loaded once, but each simulated process needs its own static variables, and each thread its own
// thread-local ones. So they are swapped in while it runs.
#pragma once

#include <vector>

#include "base/data/bytes.h"

namespace ferry::sim {

class Variables {
 public:
  // Both begin as they were when the library had just been loaded.
  static Variables of_process();
  static Variables of_thread();

  void swap();  // In, and the next time out.

  // Static arrays that are too large to swap are shared. That is right as long as they hold only zeros.
  static bool are_large_arrays_untouched();

 private:
  Variables(const std::vector<MutableBytes>& places, std::vector<std::byte> values)
      : places_(places), values_(std::move(values)) {}

  const std::vector<MutableBytes>& places_;
  std::vector<std::byte> values_;
};

}  // namespace ferry::sim
