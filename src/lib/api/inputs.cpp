// The C interface: the files that a program reads.
#include "lib/api/client.h"
#include "lib/inputs/declared.h"

using namespace ferry;

ferry_status ferry_declare_inputs(const char* const* paths, int count) {
  return guarded(__func__, [&] {
    if (count < 0 || (count > 0 && paths == nullptr))
      return explain(FERRY_ERR_ARGUMENT, "the list is null, or the count is negative");
    const std::span given(paths, std::size_t(count));
    if (std::ranges::any_of(given, [](const char* path) { return path == nullptr || *path == '\0'; }))
      return explain(FERRY_ERR_ARGUMENT, "a path is null or empty");
    return declare_inputs(std::vector<std::filesystem::path>(given.begin(), given.end()));
  });
}
