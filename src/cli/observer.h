// Which job `ferry status`, `top` and `drain` look at, and by which way.
#pragma once

#include "cli/etcd_options.h"
#include "inspect/through_etcd.h"

namespace ferry::cli {

class Observer {
 public:
  void define(CLI::App& command);
  bool is_through_etcd() const { return etcd_.is_given(); }

  // The first call chooses the job, or throws. Later ones give nothing once it has ended.
  std::optional<inspect::Snapshot> look();
  void order(const inspect::DrainOrder& order, const inspect::Snapshot& seen);

 private:
  inspect::Snapshot choose_here() const;

  std::string job_;
  EtcdOptions etcd_;
  std::optional<std::uint64_t> fingerprint_;
  std::optional<inspect::Inquirer> inquirer_;
};

}  // namespace ferry::cli
