// Which job `ferry status`, `top` and `drain` look at, and by which way.
#pragma once

#include "cli/etcd_options.h"
#include "inspect/inquiry.h"

namespace ferry::cli {

class Observer {
 public:
  void define(CLI::App& command);
  void define_secret(CLI::App& command);  // After that, if there will be orders.

  // The first call chooses the job, or throws. Later ones give nothing once it has ended, and throw if it is
  // out of reach.
  std::optional<inspect::Snapshot> look();
  void order(const inspect::DrainOrder& order, const inspect::Snapshot& seen) const;

 private:
  inspect::Snapshot choose_here() const;
  inspect::Contacts contacts_in_etcd() const;

  std::string job_, secret_file_;
  EtcdOptions etcd_;
  std::optional<std::uint64_t> fingerprint_;
  inspect::Contacts contacts_;
  inspect::Ranks last_seen_;  // The machines in the last look, by their first nodes.
};

}  // namespace ferry::cli
