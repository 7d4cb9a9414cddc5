// Finds the control groups of this process, in either version. Nothing here takes heap or a lock, so a signal handler
// may use it.
#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <string_view>

namespace ferry {

// The number that follows `key` at the start of a line. The file's name is the parts, end to end.
std::uint64_t number_in(std::initializer_list<std::string_view> path, std::string_view key, std::uint64_t otherwise);

struct ControlGroup {
  std::string_view mount, name;  // Its folder is these two, end to end.
  bool is_unified;               // Of version 2.

  std::uint64_t number(std::string_view file, std::uint64_t otherwise, std::string_view key = {}) const {
    return number_in({mount, name, "/", file}, key, otherwise);
  }

  // These give UINT64_MAX where there is no limit.
  std::uint64_t most_memory() const;  // Above memory.high nothing is killed, but everything crawls.
  std::uint64_t most_cores() const;   // What its quota of processor time keeps busy, rounded up.
};

class ControlGroups {
 public:
  explicit ControlGroups(std::string_view controller);  // Such as "memory". It looks up the mounts.

  // Batch systems set their limit on some ancestor of our group, so every level counts.
  template <class Visit>
  void for_each(Visit visit) const {
    walk(std::ref(visit));
  }

 private:
  struct Path {
    char letters[512]{};
    void read(std::string_view escaped);
  };
  struct Mount {
    Path point, root;  // A container may be shown only a part of the tree, from `root` down.
  };

  void walk(const std::function<void(const ControlGroup&)>& visit) const;

  std::string_view controller_;
  Mount mounts_[2];  // Indexed by is_unified.
};

}  // namespace ferry
