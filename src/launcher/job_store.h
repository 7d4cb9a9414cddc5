#pragma once

#include <deque>
#include <mutex>

#include "base/wakeup.h"
#include "inspect/through_etcd.h"
#include "launcher/launcher.h"
#include "store/embedded.h"
#include "store/etcd_log.h"

namespace ferry {

// The launcher's hold on the job's log, in memory or in etcd, which it also serves to this machine's agents.
// The launcher always has an event before any of them does.
class JobStore {
 public:
  // With etcd, this first waits for the other machines.
  JobStore(const Plan& plan, std::function<bool()> is_interrupted);

  Endpoint endpoint() const { return server_->endpoint(); }
  std::uint32_t agents_address() const { return agents_address_; }

  void append(const Event& event);
  bool is_settled() const { return unlanded_.empty(); }  // take_news() has returned all that was appended.

  struct News {
    std::vector<Event> events;
    bool removed = false;  // No more will come.
  };
  int fd() const { return wakeup_.fd(); }  // Readable when there is news.
  News take_news();

  // For every machine. The others still receive the events that they have not yet seen.
  void remove();

 private:
  std::unique_ptr<EventLog> make_backing(EventLog::Listener server);

  const Plan& plan_;
  std::uint32_t agents_address_;
  EtcdRun run_;
  std::optional<inspect::Respondent> respondent_;
  std::deque<Event> unlanded_;

  std::mutex mutex_;
  News news_;
  const Wakeup wakeup_;

  EventLog* log_ = nullptr;  // Owned by the server.
  std::unique_ptr<LogServer> server_;
};

}  // namespace ferry
