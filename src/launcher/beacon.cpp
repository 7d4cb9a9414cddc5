#include "launcher/beacon.h"

#include <poll.h>
#include <sys/socket.h>

#include <functional>

#include "net/socket.h"

namespace ferry {
namespace {

constexpr char kHasPlace = '+', kHasNoPlace = '-';
constexpr int kMostDials = 2;

}  // namespace

Beacon::Beacon(Endpoint listen, std::string name)
    : listener_(listen_tcp(listen)), name_(std::move(name)), thread_(std::bind_front(&Beacon::run, this)) {}

Endpoint Beacon::endpoint() const { return local_endpoint(listener_.get()); }

void Beacon::run(const std::stop_token& stop) const {
  const std::stop_callback wake(stop, [this] { shutdown(listener_.get(), SHUT_RDWR); });
  while (!stop.stop_requested()) {
    pollfd ready{listener_.get(), POLLIN};
    poll(&ready, 1, -1);
    const std::string words = name_ + (has_place_ ? kHasPlace : kHasNoPlace);
    if (const Fd caller = accept_tcp(listener_.get()))
      send(caller.get(), words.data(), words.size(), MSG_NOSIGNAL);
    else
      std::this_thread::sleep_for(10ms);  // Without a free descriptor, the listener stays ready.
  }
}

BeaconCall::Answer BeaconCall::answer() {
  if (answer_ == Answer::awaited) answer_ = listen();
  return answer_;
}

BeaconCall::Answer BeaconCall::listen() {
  const Duration waited = Clock::now() - dialled_at_;
  if (probe_.is_unanswered()) {
    if (waited < lease_ / 4) return Answer::awaited;
    if (dials_++ == kMostDials) return Answer::silent;
    probe_ = Probe(to_);  // The kernel would try again only after a second.
    dialled_at_ = Clock::now();
    return Answer::awaited;
  }
  if (probe_.was_reset()) return Answer::gone;
  std::string words(name_.size() + 1, '\0');
  const ssize_t size = recv(probe_.socket(), words.data(), words.size(), MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return waited < lease_ ? Answer::awaited : Answer::paused;
  if (size <= 0) return Answer::silent;
  if (!words.starts_with(name_)) return Answer::gone;  // Another has its port.
  return words.back() == kHasPlace ? Answer::has_place : Answer::has_no_place;
}

}  // namespace ferry
