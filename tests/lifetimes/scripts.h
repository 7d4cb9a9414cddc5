#pragma once

#include "launcher/rig.h"

namespace ferry::test {

// Returns the path of a new shell script.
inline std::string write_script(const Scratch& scratch, const std::string& name, const std::string& body) {
  const std::string path = scratch.write(name, "#!/bin/sh\n" + body + '\n');
  std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  return path;
}

}  // namespace ferry::test
