#include "armci/misaligned.h"

#include <armcix.h>

#include <complex>
#include <vector>

#include "armci/waiting.h"
#include "base/data/bytes.h"

namespace ferry::armci {
namespace {

armcix_mutex_hdl_t mutexes;  // One on each rank.

template <class Value>
void add(ferry_address to, const std::byte* terms, std::size_t bytes, const void* scale) {
  if (bytes % sizeof(Value) != 0) fail("an accumulate's length is not a whole number of elements");
  const Value factor = scale ? load<Value>(scale) : Value(1);
  std::vector<Value> sums(bytes / sizeof(Value));

  // The holder never waits for MPI, so we need not let it progress, which only the main thread may do.
  for (Backoff backoff; ARMCIX_Trylock_hdl(mutexes, 0, to.rank) != 0;) backoff.pause();
  patiently([&] { return ferry_get(sums.data(), to, bytes, nullptr); });
  for (std::size_t i = 0; i < sums.size(); ++i) sums[i] += factor * load<Value>(terms + i * sizeof(Value));
  exactly_once(to.rank, [&] { return ferry_put(to, sums.data(), bytes, nullptr); });
  ARMCIX_Unlock_hdl(mutexes, 0, to.rank);
}

}  // namespace

void create_accumulate_mutexes() { mutexes = ARMCIX_Create_mutexes_hdl(1, &job.world); }
void destroy_accumulate_mutexes() { ARMCIX_Destroy_mutexes_hdl(mutexes); }

void accumulate_misaligned(ferry_address to, const void* from, std::size_t bytes, ferry_type type, const void* scale) {
  const auto* terms = static_cast<const std::byte*>(from);
  switch (type) {
    case FERRY_INT32:  // Unsigned, so that sums wrap around as ferry's do.
      return add<std::uint32_t>(to, terms, bytes, scale);
    case FERRY_INT64:
      return add<std::uint64_t>(to, terms, bytes, scale);
    case FERRY_FLOAT:
      return add<float>(to, terms, bytes, scale);
    case FERRY_DOUBLE:
      return add<double>(to, terms, bytes, scale);
    case FERRY_COMPLEX_FLOAT:
      return add<std::complex<float>>(to, terms, bytes, scale);
    case FERRY_COMPLEX_DOUBLE:
      return add<std::complex<double>>(to, terms, bytes, scale);
  }
}

}  // namespace ferry::armci
