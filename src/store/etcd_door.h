// One port of a job's own member of etcd. etcd would keep any number of callers for any time, until it died for want of
// descriptors. So it listens only on a socket in a private folder, and the launcher owns the port.
//
// Invariant: nothing reaches the member from a caller that has not shown the job's key.
#pragma once

#include <memory>

#include "base/job/endpoint.h"
#include "store/etcd_client.h"

namespace ferry {

class EtcdDoor {
 public:
  // Speaks TLS at `at`, in a thread of its own, with the key that `access` names. Throws std::runtime_error.
  EtcdDoor(Endpoint at, const std::string& members_socket, const EtcdAccess& access);
  ~EtcdDoor();

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace ferry
