// Chooses the address at which other machines call this one.
#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <fstream>
#include <memory>
#include <optional>
#include <sstream>
#include <tuple>

#include "net/socket.h"

namespace ferry {
namespace {

std::string default_route_interface() {
  std::ifstream routes("/proc/net/route");
  for (std::string line, name, destination; std::getline(routes, line);)
    if (std::istringstream(line) >> name >> destination && destination == "00000000") return name;
  return "";
}

bool is_link_local(std::uint32_t address) { return address >> 16 == (169 << 8 | 254); }

}  // namespace

std::uint32_t interface_address(const std::string& name) {
  // Others are told to call this address, so it cannot be 0.0.0.0.
  if (in_addr literal{}; inet_pton(AF_INET, name.c_str(), &literal) == 1 && literal.s_addr != INADDR_ANY)
    return ntohl(literal.s_addr);
  ifaddrs* first = nullptr;
  or_throw(getifaddrs(&first), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);

  const std::string wanted = name.empty() ? default_route_interface() : name;
  std::uint32_t best = kLoopback;
  std::optional<std::tuple<bool, bool, bool, bool>> best_merit;
  std::string known;
  for (const ifaddrs* it = first; it; it = it->ifa_next) {
    if (!it->ifa_addr || it->ifa_addr->sa_family != AF_INET || !(it->ifa_flags & IFF_UP)) continue;
    known.append(" ").append(it->ifa_name);
    if (!name.empty() && it->ifa_name != name) continue;
    const std::uint32_t address = ntohl(reinterpret_cast<const sockaddr_in*>(it->ifa_addr)->sin_addr.s_addr);
    const std::tuple merit(it->ifa_name == wanted, !(it->ifa_flags & IFF_LOOPBACK), bool(it->ifa_flags & IFF_RUNNING),
                           !is_link_local(address));
    if (merit > best_merit) best = address, best_merit = merit;
  }
  if (name.empty() || best_merit) return best;
  throw std::runtime_error("no interface " + name + " is up with an IPv4 address; these are:" + known);
}

}  // namespace ferry
