#include "launcher/beacon.h"

#include <fmt/ranges.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <functional>
#include <sstream>

#include "net/secret.h"
#include "net/socket.h"

namespace ferry {
namespace {

constexpr int kMostDials = 2;
constexpr std::size_t kMostNumbers = 1024, kLongestWords = 8 * kMostNumbers;  // They fit a new socket's buffer.

bool is_greeting(const std::string& word) {
  return word.find_first_not_of("0123456789abcdef") == kRandomNameLength &&
         (word.ends_with('+') || word.ends_with('-'));
}

}  // namespace

Who Who::parse(const std::string& word) {
  const std::size_t slash = word.find('/');
  return {.name = word.substr(0, slash), .run = slash == std::string::npos ? kUnnamedRun : word.substr(slash + 1)};
}

Beacon::Beacon(Endpoint listen) : listener_(listen_tcp(listen)), thread_(std::bind_front(&Beacon::run, this)) {}

Endpoint Beacon::endpoint() const { return local_endpoint(listener_.get()); }

void Beacon::say(const std::string& name, const std::string& run, const std::set<std::uint32_t>& free) {
  const auto last = std::next(free.begin(), static_cast<std::ptrdiff_t>(std::min(free.size(), kMostNumbers)));
  const std::scoped_lock lock(mutex_);
  words_ = fmt::format("{}/{}{} {}\n", name, run, run.empty() ? '-' : '+', fmt::join(free.begin(), last, " "));
}

void Beacon::run(const std::stop_token& stop) {
  const std::stop_callback wake(stop, [this] { shutdown(listener_.get(), SHUT_RDWR); });
  while (!stop.stop_requested()) {
    pollfd ready{listener_.get(), POLLIN};
    poll(&ready, 1, -1);
    if (const Fd caller = accept_tcp(listener_.get())) {
      const std::scoped_lock lock(mutex_);
      send(caller.get(), words_.data(), words_.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    } else {
      std::this_thread::sleep_for(10ms);  // Without a free descriptor, the listener stays ready.
    }
  }
}

bool BeaconCall::hear(BadgeHolder& holder) {
  const std::optional<Presence> presence = listen();
  if (!presence) return false;
  holder.presence = *presence;
  if (!holder.answers()) return true;
  std::istringstream words(words_);
  std::string greeting;
  words >> greeting;
  const Who who = Who::parse(greeting.substr(0, greeting.size() - 1));
  if (!is_greeting(greeting) || who.name != holder.name) {  // Another has its port.
    holder.presence = is_greeting(greeting) ? Presence::ended : Presence::refuses;
    return true;
  }
  if (greeting.ends_with('+')) holder.run = who.run;
  if (greeting.ends_with('-') && holder.run == kUnnamedRun) holder.run.clear();
  for (std::uint32_t number = 0; words >> number;) holder.free.insert(number);
  return true;
}

std::optional<Presence> BeaconCall::listen() {
  const Duration waited = Clock::now() - dialled_at_;
  if (probe_.is_unanswered()) {
    if (waited < lease_ / 4) return {};
    if (dials_++ == kMostDials) return Presence::silent;
    probe_ = Probe(to_);  // The kernel would try again only after a second.
    dialled_at_ = Clock::now();
    return {};
  }
  if (probe_.was_reset()) return is_free_here(to_) ? Presence::ended : Presence::refuses;
  std::array<char, kLongestWords> part{};
  const ssize_t size = recv(probe_.socket(), part.data(), part.size(), MSG_DONTWAIT);
  if (size == 0 && is_greeting(words_)) return Presence::answers;
  if (size == 0 || (size < 0 && errno != EAGAIN)) return Presence::silent;
  if (size > 0) words_.append(part.data(), size);
  if (words_.ends_with('\n') || words_.size() >= kLongestWords) return Presence::answers;
  if (waited < lease_) return {};
  return Presence::paused;  // Its kernel has accepted for it.
}

}  // namespace ferry
