#include "launcher/predecessor.h"

namespace ferry {
namespace {

constexpr std::uint32_t kNoChannel = kMaxLanes + 1;  // An agent proves itself to such a caller, and hangs up.

}  // namespace

Predecessor::Fate Predecessor::call(const View& view, NodeId node, const Secret& secret) {
  if (!view.is_live(node)) return Fate::unknown;
  const NodeInfo& agent = view.node(node);
  if (agent.incarnation != incarnation_) *this = {}, incarnation_ = agent.incarnation;
  if (is_gone_) return Fate::unknown;

  const AgentName name{node, kNoChannel, incarnation_};
  if (!call_) call_ = {Probe(agent.endpoint), Handshake({.from = name, .to = name})};
  const Fate fate = listen(agent.endpoint, secret);
  is_gone_ = fate == Fate::gone;
  const bool is_silent = !(call_ && call_->probe.was_accepted()) && Clock::now() - called_at_ >= view.rules().lease / 4;
  if (fate != Fate::unknown || !is_silent || !can_do_without(view, node)) return fate;
  called_at_ = Clock::now();
  return Fate::dispensable;
}

// That a call is accepted proves nothing: the agent may be frozen, or another process may have its port.
// Nor does a refusal alone, which may come from a firewall. The handshake then fails, and the call is made again.
Predecessor::Fate Predecessor::listen(Endpoint agent, const Secret& secret) {
  if (call_->probe.is_unanswered()) return Fate::unknown;
  if (call_->probe.was_reset() && is_free_here(agent)) return Fate::gone;
  const Handshake::Step step = call_->handshake.advance(call_->probe.socket(), secret);
  if (step == Handshake::Step::failed) call_.reset();
  return step == Handshake::Step::done ? Fate::alive : Fate::unknown;
}

}  // namespace ferry
