// Every FERRY_* environment variable. The one table that defines them is in settings.cpp.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <variant>

#include "base/time/clock.h"

namespace ferry {

enum class Size : std::uint64_t {};  // Bytes, written with a unit.

enum class Switch { off, on, automatic };

struct Settings {
  Duration timeout, lease, expel, spin, give_up;
  bool timeout_binds_tasks;  // FERRY_TIMEOUT is set, and FERRY_GIVE_UP is not.
  Duration longest_wait;     // give_up, whose default here leaves time for a silent node to be expelled.
  Size staging, cache, memory;
  std::uint32_t lanes, direct_gets, mirror_width, ranks_per_node, port, phase_nodes, tallies;
  bool lease_was_given, timeout_was_given;
  bool shed;
  Switch trust_clock;
  bool merge, phase_exact;
  Switch pack, encrypt;
  bool separate_jobs, carry_on, accept_cpu_limit, open_etcd;
  std::string sums, keepers, interface, agent, log, connect, inputs, newcomers;
  std::string profile;  // A folder, or empty for none.

  bool encrypts() const { return encrypt != Switch::off; }

  // Both throw std::invalid_argument with a message for the user. Module files, build systems and Kubernetes set
  // FERRY_* variables too, so one that is not in the table is an error only if its name is a slip away from one that
  // is.
  static Settings from_environment();
  static Settings from(const char* const* environment);
};

struct SettingDefinition {
  std::string_view name;
  std::variant<Duration Settings::*, Size Settings::*, std::uint32_t Settings::*, bool Settings::*, Switch Settings::*,
               std::string Settings::*>
      field;
  std::string_view fallback;
  std::string_view allowed;  // "low..high", or "one|of|these", or empty.
  std::string_view meaning;
};
std::span<const SettingDefinition> setting_definitions();

// Whether it is the address of a service called ferry, which Kubernetes and Docker give in FERRY_PORT.
bool is_address_of_service(std::string_view name, std::string_view value);

// "500ms", "64MiB". Both throw std::invalid_argument.
Duration parse_duration(std::string_view text);
Size parse_size(std::string_view text);

}  // namespace ferry
