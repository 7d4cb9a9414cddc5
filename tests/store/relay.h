// The way to one member of etcd. A cut is silent, and the member forgets its connections meanwhile, as in a restart.
// Afterwards a caller learns of that only on those where it sends something.
#pragma once

#include <arpa/inet.h>
#include <poll.h>
#include <sys/socket.h>

#include <list>
#include <mutex>
#include <thread>

#include "net/socket.h"
#include "store/child.h"

namespace ferry::test {

class Relay {
 public:
  explicit Relay(const std::string& member_url) : member_(endpoint_of(member_url)) {}
  std::string url() const { return "http://" + to_string(local_endpoint(listener_.get())); }

  void cut() {
    const std::lock_guard lock(mutex_);
    is_cut_ = true;
    for (Link& link : links_) link.member = {};
  }
  void heal() {
    const std::lock_guard lock(mutex_);
    is_cut_ = false;
  }
  void hang_up() {  // Unlike a cut, this is noticed at once.
    const std::lock_guard lock(mutex_);
    links_.clear();
  }
  std::size_t links() {
    const std::lock_guard lock(mutex_);
    return links_.size();
  }

 private:
  struct Link {
    Fd caller, member;
  };

  static Endpoint endpoint_of(const std::string& url) {
    const std::size_t host = url.rfind('/') + 1, colon = url.rfind(':');
    return {ntohl(inet_addr(url.substr(host, colon - host).c_str())),
            static_cast<std::uint16_t>(std::stoi(url.substr(colon + 1)))};
  }

  // False if the link has ended.
  static bool pass(const Fd& from, const Fd& to) {
    char bytes[4096];
    const ssize_t size = recv(from.get(), bytes, sizeof bytes, 0);
    if (size < 0 && errno == EAGAIN) return true;
    if (size <= 0 || !to) return false;
    pollfd room{to.get(), POLLOUT};
    return poll(&room, 1, 10'000) == 1 && send(to.get(), bytes, size, MSG_NOSIGNAL) == size;
  }

  void run(std::stop_token stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      const std::lock_guard lock(mutex_);
      if (is_cut_) continue;
      if (Fd caller = accept_tcp(listener_.get())) links_.push_back({std::move(caller), dial_tcp(member_)});
      links_.remove_if([](const Link& link) {
        return !pass(link.caller, link.member) || (link.member && !pass(link.member, link.caller));
      });
    }
  }

  const Endpoint member_;
  const Fd listener_ = listen_tcp({kLoopback, 0});
  std::mutex mutex_;
  std::list<Link> links_;
  bool is_cut_ = false;
  std::jthread thread_{[this](std::stop_token stop) { run(stop); }};
};

}  // namespace ferry::test
