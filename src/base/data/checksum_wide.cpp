// xxHash chooses its vectors when it is compiled, so this file is compiled once for each instruction set.
// It must use no C++ inline function: the linker could pick this file's copy for processors that cannot run it.
#include <cstddef>
#include <cstdint>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace ferry {

std::uint64_t FERRY_CHECKSUM_NAME(const void* data, std::size_t bytes) { return XXH3_64bits(data, bytes); }

}  // namespace ferry
