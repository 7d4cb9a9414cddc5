// Takes the place of top.cpp where ncurses is missing.
#include "cli/commands.h"

namespace ferry::cli {

Action define_top(CLI::App& command) {
  command.allow_extras();
  return []() -> int { throw std::invalid_argument("this ferry was built without ncurses; try `ferry status`"); };
}

}  // namespace ferry::cli
