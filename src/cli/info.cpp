#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "base/config/settings.h"
#include "cli/commands.h"

namespace ferry::cli {
namespace {

void print_paragraph(const std::string& text) {
  std::istringstream words(text);
  std::string line;
  for (std::string word; words >> word; line += ' ' + word)
    if (line.size() + word.size() > 75) fmt::print("   {}\n", std::exchange(line, ""));
  fmt::print("   {}\n", line);
}

int print_settings() {
  fmt::print("ferry " VERSION ". Settings are environment variables, and times and sizes take a unit.\n");
  for (const SettingDefinition& setting : setting_definitions()) {
    const char* given = std::getenv(std::string(setting.name).c_str());
    if (given && is_address_of_service(setting.name, given)) given = nullptr;
    fmt::print("\n{}={}", setting.name, given ? given : setting.fallback);
    if (given) fmt::print("  (default: {})", setting.fallback.empty() ? "none" : setting.fallback);
    fmt::print("\n");
    print_paragraph(setting.allowed.empty() ? std::string(setting.meaning)
                                            : fmt::format("{} Allowed: {}.", setting.meaning, setting.allowed));
  }
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view name(*entry, std::strcspn(*entry, "="));
    if (name.starts_with("FERRY_") && std::ranges::count(setting_definitions(), name, &SettingDefinition::name) == 0)
      fmt::print("\n{} is not a setting, and is ignored.\n", name);
  }
  return 0;
}

}  // namespace

Action define_info(CLI::App&) { return print_settings; }

}  // namespace ferry::cli
