#include <fmt/format.h>
#include <unistd.h>

#include <cstring>
#include <sstream>
#include <vector>

#include "base/config/settings.h"
#include "cli/commands.h"
#include "net/tls/tls.h"

namespace ferry::cli {
namespace {

void print_paragraph(const std::string& text) {
  std::istringstream words(text);
  std::string line;
  for (std::string word; words >> word; line += ' ' + word)
    if (line.size() + word.size() > 75) fmt::print("   {}\n", std::exchange(line, ""));
  fmt::print("   {}\n", line);
}

// What a setting is if it alone is not set. Some times grow with others.
std::string default_of(const SettingDefinition& setting) {
  const auto* field = std::get_if<Duration Settings::*>(&setting.field);
  if (field == nullptr || (*field != &Settings::expel && *field != &Settings::give_up))
    return std::string(setting.fallback);
  std::vector<const char*> others;
  for (char** entry = environ; *entry != nullptr; ++entry)
    if (!std::string_view(*entry).starts_with(fmt::format("{}=", setting.name))) others.push_back(*entry);
  others.push_back(nullptr);
  const auto in_force = *field == &Settings::give_up ? &Settings::longest_wait : *field;
  const Duration time = Settings::from(others.data()).*in_force;
  if (time == Settings::from(nullptr).*in_force) return std::string(setting.fallback);
  return fmt::format("{}s", std::chrono::duration<double>(time).count());
}

std::string state_of_encryption() try {
  Tls::prepare();
  return "Encryption uses the AES-GCM of " + Cipher::source() + '.';
} catch (const std::runtime_error& error) {
  return std::string("Encryption does not work: ") + error.what() + '.';
}

int print_settings() {
  fmt::print("ferry " VERSION ". Settings are environment variables, and times and sizes take a unit.\n");
  fmt::print("{}\n", state_of_encryption());
  for (const SettingDefinition& setting : setting_definitions()) {
    const char* given = std::getenv(std::string(setting.name).c_str());
    if (given && is_address_of_service(setting.name, given)) given = nullptr;
    const std::string fallback = default_of(setting);
    fmt::print("\n{}={}", setting.name, given ? given : fallback);
    if (given) fmt::print("  (default: {})", fallback.empty() ? "none" : fallback);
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
