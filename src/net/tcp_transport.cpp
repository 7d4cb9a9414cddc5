// The transport over TCP: links to other agents, and the connections of other nodes' ranks.
#include "net/links.h"
#include "net/rank_connections.h"
#include "net/reply_copies.h"
#include "net/transport.h"

namespace ferry {
namespace {

class TcpTransport final : public AgentTransport {
 public:
  TcpTransport(Poller& poller, const Secret& secret, AgentName self, NodeFile& file, Listener& listener)
      : secret_(secret),
        links_(poller, secret, self, file, listener),
        rank_connections_(poller, file, listener),
        reply_copies_(file) {}

  void on_view(const View& view) override {
    links_.on_view(view);
    rank_connections_.on_view(view);
  }

  void adopt(Fd socket, const Hello& hello) override {
    if (hello.rank_connection != 0)
      rank_connections_.adopt(std::move(socket), hello, hello.key(secret_));
    else
      links_.adopt(std::move(socket), hello);
  }

  void send(NodeId to, const Message& message, Bytes payload) override {
    if (payload.size() >= kLendFrom && can_lend(to))
      if (const auto kept = reply_copies_.stand_in_for(message, payload)) return lend(to, kept->message, kept->payload);
    if (message.handling().rank_connection != 0)
      rank_connections_.send(message, payload);
    else
      links_.send(to, message, payload);
  }

  void lend(NodeId to, const Message& message, Bytes payload) override {
    if (message.handling().rank_connection != 0)
      rank_connections_.lend(message, payload);
    else
      links_.lend(to, message, payload);
  }

  bool can_lend(NodeId to) override { return ![] { static const bool on = std::getenv("X_NO_LENT_REPLIES"); return on; }() && ([] { static const bool on = std::getenv("X_LEND_ALWAYS"); return on; }() || !links_.encrypts_for(to)); }
  Payload kept_copy_of(Bytes range) override { return reply_copies_.copy_of(range); }
  bool congested(NodeId node) override { return links_.congested(node); }
  bool is_link_full() const override { return links_.is_link_full(); }
  std::uint64_t bytes_moved(NodeId node) override { return links_.bytes_moved(node); }
  PacketCounts packets(NodeId node) override { return links_.packets(node); }

  bool flush() override {
    const bool any_reset = links_.flush();
    rank_connections_.tidy();
    return reply_copies_.tidy() || any_reset;
  }
  Instant next_flush() const override { return std::min(links_.next_flush(), reply_copies_.next_tidy()); }

 private:
  const Secret& secret_;
  Links links_;
  RankConnections rank_connections_;
  ReplyCopies reply_copies_;
};

}  // namespace

std::unique_ptr<AgentTransport> make_transport(Poller& poller, const Secret& secret, AgentName self, NodeFile& file,
                                               AgentTransport::Listener& listener) {
  return std::make_unique<TcpTransport>(poller, secret, self, file, listener);
}

}  // namespace ferry
