#include "launcher/neighbours.h"

#include <spdlog/spdlog.h>

namespace ferry {
namespace {

constexpr Duration kCallEvery = 1s;

}  // namespace

// While one agent answers, the others are not called.
Neighbours::Verdict Neighbours::look(const View& view, bool may_refusals_be_forged) {
  const std::uint32_t patience = 2 + kExpelsInDoubt * plan_.settings.expel / kCallEvery;
  std::optional<Endpoint> answering;
  for (const Call& call : calls_)
    if (call.probe.was_accepted()) answering = call.to;
  if (answering) unanswered_ = 0;
  if (Clock::now() - called_at_ >= kCallEvery) {
    unanswered_ += !answering;
    have_all_refused_ = !may_refusals_be_forged && std::ranges::all_of(calls_, &Probe::was_reset, &Call::probe);
    if (unanswered_ == patience + 1 && !have_all_refused_)
      spdlog::warn("no other machine answers; this machine waits for them, until you end its launcher");
    called_at_ = Clock::now();
    calls_.clear();
    const auto call = [&](Endpoint to) { calls_.push_back({to, Probe(to)}); };
    if (answering) call(*answering);
    for (NodeId node{0}; raw(node) < plan_.all_nodes() && !answering; node = NodeId{raw(node) + 1})
      if (view.is_live(node) && !plan_.is_here(node)) call(view.node(node).endpoint);
  }
  if (answering) return Verdict::there;
  return have_all_refused_ && unanswered_ > patience ? Verdict::gone : Verdict::unknown;
}

}  // namespace ferry
