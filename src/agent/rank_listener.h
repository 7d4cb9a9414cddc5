// Lets this node's ranks in, and notices when they have gone.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "core/conductor/seats.h"
#include "memory/node/node_memory.h"
#include "memory/node/welcome.h"
#include "net/poller.h"

namespace ferry {

class RankListener {
 public:
  // `ask` and `on_exit` are as in Seats.
  RankListener(Poller& poller, Fd listener, const NodeMemory& memory, const Layout& layout,
               std::function<SeatAnswer(std::uint32_t local_rank)> ask,
               std::function<void(std::uint32_t local_rank)> on_exit, std::function<void(Rank, DialRequest)> on_dial);

  // Ranks wait until this is called, with the descriptors that Welcome lists.
  void open(std::vector<int> descriptors);
  void send_away() const;  // Tells those who still wait that the job is over.
  // The launcher's word, which counts only for a rank that never came.
  void report_start(Rank rank, pid_t pid);
  void report_exit(Rank rank);
  void answer(Rank rank, DialRequest request, const Fd& connection, const std::optional<ConnectionKey>& key = {}) const;
  // Every rank that will ever come has sent its greeting. The others count as having exited.
  void expect_no_more() { closing_ = true; }
  void tidy(Instant now);  // Not from a handler, and again by next_poll.
  Instant next_poll() const { return std::min(resume_at_, look_at_); }
  // Of the ranks that are in, and of those that the job counts and that have yet to come.
  std::vector<std::pair<Rank, pid_t>> processes(const View& view) const;

 private:
  struct RankProcess {
    Fd socket, process;  // A pidfd, where there are any: a child of the rank may keep the socket open.
    pid_t pid = 0;       // Looked for now and then, if there is no pidfd.
    std::int64_t local_rank = -1;
    bool is_in = false;
    Poller::Handler on_socket, on_process;

    bool waits() const { return socket && local_rank >= 0 && !is_in; }
  };
  bool admit();
  void wait_for_descriptors();
  void close_doors();
  void look_for_processes(Instant now);
  void greet(RankProcess& client);
  void ask_for(RankProcess& client);
  void see_off(RankProcess& client);
  bool is_local(std::uint64_t rank) const {
    return rank < layout_.ranks() && layout_.home(Rank(rank)) == memory_.shape().node;
  }

  Poller& poller_;
  Fd listener_;
  NodeMemory memory_;
  const Layout& layout_;
  std::function<SeatAnswer(std::uint32_t)> ask_;
  std::function<void(std::uint32_t)> on_exit_;
  std::function<void(Rank, DialRequest)> on_dial_;
  Poller::Handler on_listener_ = [this](std::uint32_t) { admit(); };
  std::list<RankProcess> clients_;
  std::vector<bool> has_come_;  // By local rank: some process of it has greeted, or been reported as gone.
  std::map<Rank, pid_t> started_;
  bool closing_ = false;
  Instant resume_at_ = kNever;  // Until then the listener is not watched.
  Instant look_at_ = kNever;
  std::uint32_t failed_tries_ = 0;
  std::vector<int> descriptors_;
};

}  // namespace ferry
