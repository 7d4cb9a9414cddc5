// The connections on which ranks of other nodes send their gets straight to one lane. A rank can always fall back on
// its own agent, so whatever is odd about one is dealt with by closing it.
//
// To send a reply takes several times as long as to make it. So it is sent outside the lane's turn, by any thread, and
// the gets of a hot shard can have several cores.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "net/send_queue.h"
#include "net/transport.h"
#include "wire/decoder.h"
#include "wire/frame.h"

namespace ferry {

class RankConnections {
 public:
  // The listener gets each request as one from the rank's node, with Get::rank_connection set.
  RankConnections(Poller& poller, const NodeFile& file, AgentTransport::Listener& listener);
  ~RankConnections();

  // As in Links.
  void on_view(const View& view);
  void adopt(Fd socket, const Hello& hello);

  // Never blocks. What the socket does not take is queued, up to kDirectGetWindow.
  void send(const Message& reply, Bytes payload) { put(reply, payload, nullptr); }
  void lend(const Message& reply, Bytes payload) { put(reply, payload, &file_); }
  void tidy();  // Not from a handler.

  // As in AgentTransport.
  bool has_errands() const { return has_errands_.load(std::memory_order_relaxed); }
  void run_errand();

 private:
  struct Connection;
  void receive(Connection& connection);
  void put(const Message& reply, Bytes payload, const NodeFile* lender);
  void transmit(Connection& connection, Bytes tail = {}, const NodeFile* lender = nullptr);
  void leave_errand(const std::shared_ptr<Connection>& connection);
  void drop(Connection& connection);

  Poller& poller_;
  const NodeFile& file_;
  AgentTransport::Listener& listener_;
  Framer framer_;
  const View* view_ = nullptr;
  // At most one for each rank. Numbers are not reused, so a late reply finds no later connection.
  std::map<std::uint32_t, std::shared_ptr<Connection>> connections_;
  std::uint32_t last_number_ = 0;
  std::atomic<bool> untidy_ = false;

  std::mutex errands_mutex_;
  std::deque<std::shared_ptr<Connection>> errands_;  // Those with replies to send.
  alignas(64) std::atomic<bool> has_errands_ = false;
};

}  // namespace ferry
