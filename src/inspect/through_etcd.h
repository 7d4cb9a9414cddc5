// How an observer sees a job on several machines. It writes a question under the run's keys, and each launcher answers
// with a snapshot of its own nodes. So nothing is written while nobody looks, and no further port is open.
// An order to drain a node goes the same way, as the text of a question.
#pragma once

#include <thread>

#include "inspect/drain.h"
#include "store/etcd_log.h"

namespace ferry::inspect {

// The launcher's side. It has a thread and a connection of its own, and so never delays the job's log.
class Respondent {
 public:
  Respondent(const EtcdAccess& access, const EtcdRun& run, std::uint32_t machine);

 private:
  void run(std::stop_token stop);
  void answer(const std::vector<std::string>& orders);

  const EtcdRun run_;
  const std::uint32_t machine_;
  EtcdClient etcd_;
  std::jthread thread_;
};

// The observer's side. Its calls throw std::runtime_error with a message for the user.
class Inquirer {
 public:
  // An empty name will do if etcd knows just one job.
  Inquirer(const EtcdAccess& access, const std::string& job);
  // Machines that do not answer within a few seconds are left out. Nothing if the job has ended.
  std::optional<Snapshot> ask();
  void pass_on(const DrainOrder& order);

 private:
  template <class Request>
  auto from_any_member(Request request);
  Snapshot gather(std::int64_t asked);

  const std::size_t members_;
  EtcdClient etcd_;
  EtcdRun run_;
  std::uint64_t bytes_answered_ = 0;
};

}  // namespace ferry::inspect
