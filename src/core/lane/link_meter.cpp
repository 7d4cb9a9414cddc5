#include "core/lane/link_meter.h"

#include <utility>

#include "core/lane/trials.h"
#include "core/view/sample.h"

namespace ferry {
namespace {

constexpr std::size_t kPeers = 8;
constexpr std::size_t kProbesInFlight = 16;
constexpr std::uint64_t kPacketsPerVerdict = 128;
constexpr std::uint64_t kLossyFromOneIn = 200;

}  // namespace

void LinkMeter::poll(Instant now) {
  const Instant until = gauge_.fill_until.load();
  if (context_.lane != 0 || until == filling_until_) return;
  filling_until_ = until;
  const std::vector<NodeId> peers = sample_of_others(*context_.view, context_.self, kPeers);
  if (now >= until || peers.empty()) return;
  has_filled_ = true;
  for (std::size_t i = 0; i < kProbesInFlight; ++i)
    context_.send(peers[i % peers.size()], wire::Probe{}, Payload(probe_filler(probe_bytes())));
}

void LinkMeter::on_echo(NodeId from, Bytes payload) {
  if (payload.size() == probe_bytes() && is_filling())
    context_.send(from, wire::Probe{}, Payload(probe_filler(probe_bytes())));
}

// A link that is being filled drops packets however good it is, so those do not count.
void LinkMeter::on_round() {
  if (context_.lane != 0) return;
  const bool was_filled = std::exchange(has_filled_, is_filling());
  std::size_t verdicts = 0, lossy = 0;
  for (NodeId node : sample_of_others(*context_.view, context_.self, kPeers)) {
    Path& path = paths_[node];
    const PacketCounts counts = context_.outbox.packets(node);
    if (was_filled || counts.sent < path.counted.sent) path.counted = counts;  // The latter is a new connection.
    if (const std::uint64_t sent = counts.sent - path.counted.sent; sent >= kPacketsPerVerdict) {
      path.lossy = counts.lost > path.counted.lost && (counts.lost - path.counted.lost) * kLossyFromOneIn >= sent;
      path.counted = counts;
    }
    verdicts += path.lossy.has_value();
    lossy += path.lossy.value_or(false);
  }
  gauge_.lossy = lossy >= 2 && 2 * lossy > verdicts;
}

}  // namespace ferry
