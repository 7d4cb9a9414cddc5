#include "memory/pages/control_groups.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <utility>

#include "base/sys/fd.h"

namespace ferry {
namespace {

constexpr std::size_t kLongestLine = 1024;

// Longer lines are cut short.
template <class Visit>
void for_each_line(std::initializer_list<std::string_view> parts, Visit visit) {
  char line[kLongestLine + 64], text[512];
  std::size_t length = 0;
  for (const std::string_view part : parts) length += part.copy(line + length, sizeof line - 1 - length);
  line[std::exchange(length, 0)] = '\0';
  const Fd file(open(line, O_RDONLY | O_CLOEXEC));
  if (!file) return;
  for (ssize_t count; (count = read(file.get(), text, sizeof text)) > 0;)
    for (const char letter : std::string_view(text, count)) {
      if (letter == '\n')
        visit(std::string_view(line, std::exchange(length, 0)));
      else if (length < kLongestLine)
        line[length++] = letter;
    }
  if (length > 0) visit(std::string_view(line, length));
}

// Takes the first field off `text`.
std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

bool lists(std::string_view names, std::string_view name) {
  while (!names.empty())
    if (take_field(names, ',') == name) return true;
  return false;
}

}  // namespace

std::uint64_t number_in(std::initializer_list<std::string_view> path, std::string_view key, std::uint64_t otherwise) {
  std::uint64_t number = otherwise;
  for_each_line(path, [&](std::string_view line) {
    const std::size_t at = line.starts_with(key) ? line.find_first_not_of(' ', key.size()) : line.npos;
    if (at != line.npos) std::from_chars(line.data() + at, line.data() + line.size(), number);
  });
  return number;
}

std::uint64_t ControlGroup::most_memory() const {
  if (!is_unified) return number("memory.limit_in_bytes", UINT64_MAX);
  return std::min(number("memory.max", UINT64_MAX), number("memory.high", UINT64_MAX));
}

// Version 2 has both numbers in one line. No quota is "max" there, and -1 in version 1.
std::uint64_t ControlGroup::most_cores() const {
  const std::uint64_t quota = number(is_unified ? "cpu.max" : "cpu.cfs_quota_us", 0);
  char digits[24];
  const std::string_view written(digits, std::to_chars(digits, std::end(digits), quota).ptr);
  const std::uint64_t period = is_unified ? number("cpu.max", 0, written) : number("cpu.cfs_period_us", 0);
  return quota == 0 || period == 0 ? UINT64_MAX : (quota + period - 1) / period;
}

// The kernel writes a space as \040. The last slash is dropped, so "/" is empty.
void ControlGroups::Path::read(std::string_view escaped) {
  std::size_t length = 0;
  for (std::size_t at = 0; at < escaped.size() && length + 1 < sizeof letters; ++at) {
    unsigned char letter = escaped[at];
    if (letter == '\\' && at + 3 < escaped.size()) {
      std::from_chars(&escaped[at + 1], &escaped[at + 1] + 3, letter, 8);
      at += 3;
    }
    letters[length++] = static_cast<char>(letter);
  }
  letters[escaped == "/" ? 0 : length] = '\0';
}

// A line is "ID PARENT DEVICE ROOT POINT OPTIONS... - TYPE SOURCE CONTROLLERS". The mount that shows the most is kept.
ControlGroups::ControlGroups(std::string_view controller) : controller_(controller) {
  for_each_line({"/proc/self/mountinfo"}, [this](std::string_view line) {
    for (int field = 0; field < 3; ++field) take_field(line, ' ');
    Mount found;
    found.root.read(take_field(line, ' '));
    found.point.read(take_field(line, ' '));
    while (!line.empty() && take_field(line, ' ') != "-") continue;
    const std::string_view type = take_field(line, ' ');
    take_field(line, ' ');
    if (type != "cgroup2" && !(type == "cgroup" && lists(line, controller_))) return;
    Mount& kept = mounts_[type == "cgroup2"];
    if (kept.point.letters[0] == '\0' || std::strlen(found.root.letters) < std::strlen(kept.root.letters)) kept = found;
  });
}

// A line is "NUMBER:CONTROLLERS:NAME", and the name may have colons too.
void ControlGroups::walk(const std::function<void(const ControlGroup&)>& visit) const {
  for_each_line({"/proc/self/cgroup"}, [&](std::string_view name) {
    const bool is_unified = take_field(name, ':') == "0";
    const bool is_ours = lists(take_field(name, ':'), controller_) || is_unified;
    const std::string_view point = mounts_[is_unified].point.letters, root = mounts_[is_unified].root.letters;
    if (!is_ours || point.empty()) return;
    name.remove_prefix(name.starts_with(root) ? root.size() : name.size());
    for (;; name = name.substr(0, name.rfind('/'))) {
      visit({point, name, is_unified});
      if (name.find('/') == name.npos) break;
    }
  });
}

}  // namespace ferry
