// Part of the agent in builds with UBSan. GCC's UBSan reads its options and suppressions only at its first finding,
// which it cannot do without descriptors. So where no_descriptors.ubsan applies, it is given a finding of that kind at
// once.
#include <cstdlib>
#include <cstring>

namespace ferry::test {

struct Base {
  virtual ~Base() = default;
};
struct Derived : Base {};

[[gnu::constructor]] static void have_suppressions_read() {
  const char* options = std::getenv("UBSAN_OPTIONS");
  if (options == nullptr || std::strstr(options, "no_descriptors.ubsan") == nullptr) return;
  Base base;
  Base* volatile object = &base;
  [[maybe_unused]] Derived* volatile wrong = static_cast<Derived*>(object);
}

}  // namespace ferry::test
