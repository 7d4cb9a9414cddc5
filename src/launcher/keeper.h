#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace ferry {

// A machine that offers to keep the job's log, or that was chosen to.
struct Keeper {
  std::uint32_t machine = 0;
  std::string host, address;
  std::uint32_t port = 0, peer_port = 0;  // The second is for etcd's members among themselves.
  bool has_etcd = false;
  std::string zone;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Keeper, machine, host, address, port, peer_port, has_etcd, zone)

}  // namespace ferry
