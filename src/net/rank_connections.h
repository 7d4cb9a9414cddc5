// The connections on which ranks of other nodes send their gets straight to one lane. A rank can always fall back on
// its own agent, so whatever is odd about one is dealt with by closing it.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "net/message_channel.h"
#include "net/transport.h"

namespace ferry {

class RankConnections {
 public:
  // The listener gets each request as one from the rank's node, with Get::rank_connection set.
  RankConnections(Poller& poller, const NodeFile& file, AgentTransport::Listener& listener);
  ~RankConnections();

  // As in Links.
  void on_view(const View& view);
  void adopt(Fd socket, const Hello& hello, const std::optional<ConnectionKey>& key = {});

  // Never blocks. What the socket does not take is queued, up to kDirectGetWindow.
  void send(const Message& reply, Bytes payload);
  void tidy();  // Not from a handler.

 private:
  struct Connection;
  void receive(Connection& connection);
  void transmit(Connection& connection, Bytes tail = {});
  void drop(Connection& connection);

  Poller& poller_;
  const NodeFile& file_;
  AgentTransport::Listener& listener_;
  Framer framer_;
  LaneRoom room_;
  const View* view_ = nullptr;
  // At most one for each rank. Numbers are not reused, so a late reply finds no later connection.
  std::map<std::uint32_t, std::unique_ptr<Connection>> connections_;
  std::uint32_t last_number_ = 0;
  bool untidy_ = false;
};

}  // namespace ferry
