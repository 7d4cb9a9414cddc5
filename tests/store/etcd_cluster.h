#pragma once

#include <memory>
#include <vector>

#include "store/child.h"
#include "store/etcd_client.h"

namespace ferry::test {

// Real etcd members, on random addresses in 127/8 so that tests can run side by side.
class EtcdCluster {
 public:
  enum class Security { none, certificates_and_password };
  explicit EtcdCluster(int members = 3, Security security = Security::none);

  const EtcdAccess& access() const { return access_; }
  std::string options() const;  // The same, for ferry run.

  void start(int member);  // Again, with the data that it had.
  void kill(int member) { members_[member].reset(); }
  void signal(int member, int number) { members_[member]->signal(number); }
  void back_up(int member);
  void restore(int member);  // It must have been killed. Without a backup, its disk is empty.

  std::string control(const std::string& arguments) const;  // Runs etcdctl.
  void compact() const;
  std::vector<EtcdClient::Entry> keys() const;  // Under /ferry/.

 private:
  std::string address(int member) const { return network_ + std::to_string(member + 1); }
  void make_certificates();
  void require_password();

  const Scratch scratch_;
  std::string network_;
  EtcdAccess access_;
  std::vector<std::unique_ptr<Child>> members_;
};

}  // namespace ferry::test
