#include "launcher/dismissals.h"

#include <spdlog/spdlog.h>

#include "net/secret.h"

namespace ferry {
namespace {

constexpr std::size_t kMostNames = 15;  // They fit a badge.

}  // namespace

// The dot keeps the note out of the list of badges.
Dismissals::Dismissals(MeetingPlace& place, std::uint32_t machine)
    : place_(place), note_(fmt::format("dismissed.{}", machine)), is_folder_(!place.path_of("").empty()) {}

bool Dismissals::has(const std::string& launcher) const { return read().find(launcher) != std::string::npos; }

void Dismissals::add(const std::string& launcher) const {
  if (!has(launcher)) write((launcher + '\n' + read()).substr(0, kMostNames * (kRandomNameLength + 1)));
}

void Dismissals::remove(const std::string& launcher) const try {
  std::string names = read();
  if (const std::size_t at = names.find(launcher); at != std::string::npos) write(names.erase(at, launcher.size() + 1));
} catch (const std::runtime_error& error) {
  spdlog::debug("{}", error.what());
}

std::string Dismissals::read() const { return is_folder_ ? place_.read_badge(note_).value_or("") : ""; }

void Dismissals::write(const std::string& names) const {
  if (!is_folder_) return;
  place_.remove_badge(note_);
  if (!names.empty()) place_.add_badge(note_, names);
}

}  // namespace ferry
