#include "base/config/settings.h"

#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <numeric>
#include <stdexcept>
#include <utility>
#include <vector>

#include "base/config/profile_folder.h"
#include "decimal/parse.h"

namespace ferry {
namespace {

constexpr std::string_view kPrefix = "FERRY_";

const SettingDefinition kDefinitions[] = {
    {"FERRY_TIMEOUT", &Settings::timeout, "10s", "1ms..1000h",
     "How long a call waits for another node or a lock, without progress, before it returns an error."},
    {"FERRY_LEASE", &Settings::lease, "1s", "20ms..1000h",
     "How long a node may be silent before its mirrors take over its shards. Unless set, it is doubled where more than "
     "four nodes share a machine's link."},
    {"FERRY_EXPEL", &Settings::expel, "30s", "20ms..1000h",
     "How long a node may be silent before its ranks are declared failed. It must be at least twice FERRY_LEASE, and "
     "unless set it is at least four times that."},
    {"FERRY_MIRROR_WIDTH", &Settings::mirror_width, "16", "1..1024",
     "Over how many buddies a node's shards are mirrored. Wider repairs faster; narrower survives more double "
     "crashes."},
    {"FERRY_SHED", &Settings::shed, "on", "",
     "Whether a node for which messages wait far longer than for others gives up the shards that they use."},
    // `on` cuts a get on the rank's own node from over 30 us to 0.08 us. It is not the default because a machine that
    // is frozen with its clock then shows old bytes. Choose it on bare metal. See
    // journal/bugs/stale_get_after_frozen_clock.md.
    {"FERRY_TRUST_CLOCK", &Settings::trust_clock, "auto", "auto|on|off",
     "Whether a frozen node's clock keeps running. If off, each get of mirrored or sealed memory asks another "
     "node. auto asks only nodes of other machines."},
    {"FERRY_LANES", &Settings::lanes, "0", "0..16",
     "The most threads that move data in each agent. 0 chooses from the cores and ranks of the first machine."},
    {"FERRY_DIRECT_GETS", &Settings::direct_gets, "32", "0..4096",
     "Ranks send gets straight to other nodes' lanes if those nodes have at most this many ranks in all. 0 relays "
     "all."},
    {"FERRY_SPIN", &Settings::spin, "1ms", "0us..1s",
     "How long a rank or a lane polls before it sleeps. It sleeps at once if waits are usually too long for that to "
     "pay, or if two round trips to other nodes take over a third of this."},
    {"FERRY_STAGING", &Settings::staging, "8MiB", "1MiB..1GiB",
     "Each rank's bounce buffers, which hold its gets in flight and its writes until they are mirrored."},
    {"FERRY_CACHE", &Settings::cache, "32GiB", "0B..1TiB",
     "The most that a node's cache of sealed segments, and of what libarmci often gets, may take. It leaves at "
     "least half of the machine's spare memory."},
    // A limit leaves memory for other programs; that gain was not measured. It is off because ferry cannot know what
    // they need, and a node that is full cannot take over mirrors. Set it on a shared machine. journal/little-memory.md
    // has what full nodes do, but nothing on this setting.
    {"FERRY_MEMORY", &Settings::memory, "0B", "0B..16TiB",
     "The most that a node may hold in segments and mirrors. 0B means whatever the machine has free."},
    {"FERRY_MERGE", &Settings::merge, "on", "",
     "Whether accumulates into the same range are added together before they travel, where that keeps their result."},
    {"FERRY_PACK", &Settings::pack, "auto", "auto|on|off",
     "Whether exact sums, and values with a declared precision, travel at the width that they need. auto packs where "
     "that saves more than it costs."},
    // Takes load off the home of a hot block: on 64 machines a phase raised Halcyon from 278,000 to 346,000
    // operations/s, in one run each (journal/hot-blocks-at-scale.md). It is off because it can round a sum that is
    // beyond half its range. Turn it on for hot blocks whose sums are known to stay below that, as Halcyon does. See
    // journal/bugs/partial_sum_leaves_range_alone.md.
    {"FERRY_PHASE_EXACT", &Settings::phase_exact, "off", "",
     "Whether exact floats collect in partial sums. Only for sums that stay within half their range."},
    {"FERRY_PHASE_NODES", &Settings::phase_nodes, "2", "2..1000000",
     "From how many nodes on an accumulate-only phase collects hot blocks on each node."},
    {"FERRY_TALLIES", &Settings::tallies, "1536", "1..1000000",
     "How many of a pool's tasks in hand have room for a tally in every copy. All others share half as much."},
    // `one` needs neither etcd nor a folder that outlives every machine; no gain in speed was measured. It is off
    // because the job then ends with machine 0. Choose it if that machine serves the shared folder anyway, and there is
    // no --etcd. See journal/bugs/crash_of_machine_with_log.md.
    {"FERRY_KEEPERS", &Settings::keepers, "etcd", "etcd|one",
     "Who keeps the log of a job on several machines with --survive. With one, machine 0 alone does, in its memory."},
    // It spares setting up passwords or certificates; there is no speed to measure. It is off because whoever can write
    // to that etcd can stall or end the job. Turn it on if only people whom you trust can reach etcd. See
    // journal/bugs/open_etcd_takes_no_choice.md.
    {"FERRY_OPEN_ETCD", &Settings::open_etcd, "off", "",
     "Lets a job start on an --etcd that takes writes without a password or a certificate."},
    {"FERRY_ENCRYPT", &Settings::encrypt, "on", "auto|on|off",
     "Whether connections between machines are encrypted. auto means on."},
    {"FERRY_INTERFACE", &Settings::interface, "", "",
     "The network interface or IPv4 address that agents use in a job on several machines."},
    {"FERRY_PORT", &Settings::port, "0", "0..65535",
     "The port of a machine's first agent; further agents take the next ones. 0 lets the system choose."},
    // Splitting lets one machine exercise agents and TCP; no gain in speed was measured. It is off because ranks of one
    // node reach each other through shared memory. Set it to try several nodes on one machine. journal/armci.md has the
    // start under MPI, but nothing on this setting.
    {"FERRY_RANKS_PER_NODE", &Settings::ranks_per_node, "0", "0..4096",
     "Under MPI, splits each machine into nodes of this many ranks. 0 makes each machine one node."},
    // Lets one mpirun or srun start many small jobs; there is no speed to measure. It is off because that is usually
    // the wrong launcher, and each copy would then compute alone without a word. Turn it on only if the copies are
    // meant to share nothing. See journal/bugs/second_task_of_srun_is_not_refused.md.
    {"FERRY_SEPARATE_JOBS", &Settings::separate_jobs, "off", "",
     "Lets each copy that mpirun or srun starts be a job of its own, which is otherwise refused as a mistake."},
    // Spares a Python program one exception for each death; there is no speed to measure. It is off because a sum would
    // silently lack the share of a rank that had work of its own. Turn it on if none has. See journal/own-work.md.
    {"FERRY_CARRY_ON", &Settings::carry_on, "off", "",
     "In Python, keeps global arrays and pools silent about a death even if ranks seem to have work of their own."},
    // Lets a job start where the limit cannot be lifted; there is no speed to measure. It is off because the kernel can
    // then kill both holders of fenced data. Turn it on if the job stays far below the limit, or would end with any
    // death, as under libarmci. See journal/bugs/time_limit_kills_unlaunched_agents.md.
    {"FERRY_ACCEPT_CPU_LIMIT", &Settings::accept_cpu_limit, "off", "",
     "Under MPI, lets a job of several nodes start under a hard ulimit -t, which can kill both holders of its memory."},
    // `relaxed` sends fewer accumulates to hot blocks; the gain for libarmci was not measured. It is off because
    // rounding then depends on the path. Choose it if many ranks add into the same blocks, and the last bits do not
    // matter. In `ferry bench hot`, merging raised 16 nodes of 16 ranks from 14,000 to 381,000 accumulates/s
    // (journal/mirror-operations-or-bytes.md).
    {"FERRY_SUMS", &Settings::sums, "serial", "serial|relaxed",
     "For libarmci: relaxed lets floating-point accumulates merge, so that their rounding may vary. Rank 0's value "
     "counts."},
    {"FERRY_GIVE_UP", &Settings::give_up, "5min", "1ms..1000h",
     "How long pools, libarmci, Python and Fortran go on waiting where they pass over timeouts. Then they give up. "
     "Unless it is set, all but libarmci wait for at least four times FERRY_EXPEL."},
    {"FERRY_INPUTS", &Settings::inputs, "", "",
     "The files and folders that the program reads, with commas between, or none. A job that can have newcomers needs "
     "this or ferry_declare_inputs."},
    // It says why a job is slow. It is off because it writes files, and times every call, which takes about 0.15 us.
    // Turn it on when a job is slower than it should be. See journal/profile.md.
    {"FERRY_PROFILE", &Settings::profile, "", "",
     "The folder in which ranks record where their time goes. on means ferry-profile, and off means none."},
    {"FERRY_LOG", &Settings::log, "warn", "debug|info|warn|error|off", "What agents and the launcher report."},
    {"FERRY_AGENT", &Settings::agent, "", "", "The path of ferry-agent, if it is not installed beside libferry."},
    {"FERRY_CONNECT", &Settings::connect, "", "", "Set by the launcher: a rank's number and its agent's socket."},
    {"FERRY_NEWCOMERS", &Settings::newcomers, "", "",
     "Set by the launcher of a job that can have newcomers: whether this process is one, and how it reaches the "
     "launcher."},
};

struct Unit {
  std::string_view name;
  double factor;
};

std::uint64_t parse_quantity(std::string_view text, std::initializer_list<Unit> units, const char* expected) {
  text = decimal::without_blanks(text);
  if (text == "0") return 0;
  const std::size_t digits_end = text.find_last_of("0123456789.") + 1;
  const auto unit = std::ranges::find(units, decimal::without_blanks(text.substr(digits_end)), &Unit::name);
  if (digits_end == 0 || unit == units.end()) throw std::invalid_argument(std::string("expected ") + expected);
  const double value = decimal::parse_decimal<double>(text.substr(0, digits_end)) * unit->factor;
  if (value < 0) throw std::invalid_argument("it is negative");
  if (value >= 0x1p63) throw std::invalid_argument("it is out of range");
  return static_cast<std::uint64_t>(value);
}

void parse(std::string_view text, Duration& value) { value = parse_duration(text); }
void parse(std::string_view text, Size& value) { value = parse_size(text); }
void parse(std::string_view text, std::string& value) { value = text; }
void parse(std::string_view text, std::uint32_t& value) { value = decimal::parse_decimal<std::uint32_t>(text); }
void parse(std::string_view text, bool& value) {
  value = text == "on" || text == "1";
  if (!value && text != "off" && text != "0") throw std::invalid_argument("expected on or off");
}
void parse(std::string_view text, Switch& value) {
  value = text == "on" ? Switch::on : text == "off" ? Switch::off : Switch::automatic;
}

template <class Value>
bool is_allowed(std::string_view text, const Value& value, std::string_view allowed) {
  if (const auto dots = allowed.find(".."); dots != allowed.npos) {
    Value low, high;
    parse(allowed.substr(0, dots), low);
    parse(allowed.substr(dots + 2), high);
    return low <= value && value <= high;
  }
  const auto fenced = [](std::string_view word) { return '|' + std::string(word) + '|'; };
  return allowed.empty() || (text.find('|') == text.npos && fenced(allowed).find(fenced(text)) != text.npos);
}

void assign(Settings& settings, const SettingDefinition& definition, std::string_view text) try {
  if (!definition.allowed.empty() || !std::holds_alternative<std::string Settings::*>(definition.field))
    text = decimal::without_blanks(text);
  std::visit(
      [&](auto field) {
        parse(text, settings.*field);
        if (!is_allowed(text, settings.*field, definition.allowed))
          throw std::invalid_argument("expected " + std::string(definition.allowed));
      },
      definition.field);
} catch (const std::invalid_argument& error) {
  throw std::invalid_argument(std::string(definition.name) + "=" + std::string(text) + ": " + error.what());
}

std::size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<std::size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (char letter : a) {
    std::size_t diagonal = row[0]++;
    for (std::size_t j = 1; j <= b.size(); ++j)
      diagonal = std::exchange(row[j], std::min({row[j] + 1, row[j - 1] + 1, diagonal + (letter != b[j - 1])}));
  }
  return row.back();
}

// What follows the prefix, in capitals and without underscores.
std::string letters_of(std::string_view name) {
  std::string letters;
  for (const unsigned char letter : name.substr(kPrefix.size()))
    if (letter != '_') letters += static_cast<char>(std::toupper(letter));
  return letters;
}

// A slip is a letter that is wrong, missing, extra or swapped with the next. Two turn a short name into another word,
// as PORT into ROOT or HOST.
bool looks_like(std::string_view name, std::string_view setting) {
  const std::string typed = letters_of(name), meant = letters_of(setting);
  const std::size_t slips = edit_distance(typed, meant);
  return slips <= 1 || (slips == 2 && (meant.size() > 6 || std::ranges::is_permutation(typed, meant)));
}

void refuse_if_mistyped(std::string_view name) {
  for (const SettingDefinition& setting : kDefinitions)
    if (looks_like(name, setting.name))
      throw std::invalid_argument(std::string(name) + " is not a setting; did you mean " + std::string(setting.name) +
                                  "? `ferry info` lists them");
}

std::string profile_folder(std::string_view text) {
  text = decimal::without_blanks(text);
  std::string word(text);
  std::ranges::transform(word, word.begin(), [](unsigned char letter) { return std::tolower(letter); });
  const auto is_among = [&](std::string_view words) { return is_allowed(word, word, words); };
  if (is_among("off|0|false|no|n|none|disable|disabled")) return "";
  return std::string(is_among("on|1|true|yes|y|enable|enabled") ? profile::kUsualFolder : text);
}

}  // namespace

bool is_address_of_service(std::string_view name, std::string_view value) {
  return name.ends_with("_PORT") && value.find("://") != value.npos;
}

std::span<const SettingDefinition> setting_definitions() { return kDefinitions; }

Duration parse_duration(std::string_view text) {
  return Duration(parse_quantity(text, {{"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}, {"h", 3600e9}},
                                 "a time with a unit (us, ms, s, min or h), such as 500ms"));
}

Size parse_size(std::string_view text) {
  return Size{parse_quantity(text, {{"B", 1}, {"KiB", 0x1p10}, {"MiB", 0x1p20}, {"GiB", 0x1p30}, {"TiB", 0x1p40}},
                             "a size with a unit (B, KiB, MiB, GiB or TiB), such as 64MiB")};
}

Settings Settings::from_environment() { return from(environ); }

Settings Settings::from(const char* const* environment) {
  Settings settings{};
  bool expel_was_given = false, give_up_was_given = false;
  for (const auto& definition : kDefinitions) assign(settings, definition, definition.fallback);
  for (; environment && *environment; ++environment) {
    const std::string_view entry = *environment, name = entry.substr(0, entry.find('='));
    if (!name.starts_with(kPrefix) || name == entry) continue;
    const std::string_view value = entry.substr(name.size() + 1);
    if (is_address_of_service(name, value)) continue;
    if (const auto known = std::ranges::find(kDefinitions, name, &SettingDefinition::name);
        known == std::end(kDefinitions))
      refuse_if_mistyped(name);
    else
      assign(settings, *known, value);
    settings.lease_was_given |= name == "FERRY_LEASE";
    expel_was_given |= name == "FERRY_EXPEL";
    settings.timeout_was_given |= name == "FERRY_TIMEOUT";
    give_up_was_given |= name == "FERRY_GIVE_UP";
  }
  settings.profile = profile_folder(settings.profile);
  if (!expel_was_given) settings.expel = std::max<Duration>(settings.expel, 4 * settings.lease);
  settings.longest_wait = give_up_was_given ? settings.give_up : std::max(settings.give_up, 4 * settings.expel);
  settings.timeout_binds_tasks = settings.timeout_was_given && !give_up_was_given;
  // A node is pinged four times in a lease, and the time between two answers counts as silence.
  if (settings.expel < 2 * settings.lease)
    throw std::invalid_argument("FERRY_EXPEL must be at least twice FERRY_LEASE, or healthy nodes would be expelled");
  return settings;
}

}  // namespace ferry
