#include "core/lane/link_meter.h"

#include <utility>

#include "core/liveness/path_prober.h"
#include "core/view/sample.h"

namespace ferry {
namespace {

constexpr std::size_t kPeers = 8;
constexpr std::size_t kProbesInFlight = 16;
constexpr std::int64_t kPacketsPerVerdict = 128;
constexpr std::int64_t kLossyFromOneIn = 200;

}  // namespace

void LinkMeter::poll(Instant now) {
  const Instant until = gauge_.saturate_until.load();
  if (until == saturating_until_) return;
  saturating_until_ = until;
  const std::vector<NodeId> peers = sample_of_others(*context_.view, context_.self, kPeers);
  if (now >= until || peers.empty()) return;
  was_disturbed_ = true;
  if (context_.lane != 0) return;
  for (std::size_t i = 0; i < kProbesInFlight; ++i)
    context_.send(peers[i % peers.size()], wire::Probe{}, Payload(probe_filler(probe_bytes())));
}

void LinkMeter::on_echo(NodeId from, Bytes payload) {
  if (context_.lane == 0 && payload.size() == probe_bytes() && is_saturating())
    context_.send(from, wire::Probe{}, Payload(probe_filler(probe_bytes())));
}

// A link that is being saturated drops packets however good it is, and they are sent again for a while afterwards.
// Those rounds are left out, but what was counted before them is kept, or frequent tests would allow no reading.
// Every lane counts its own connections, and their readings make one series.
void LinkMeter::on_round(Instant now) {
  const bool is_disturbed = now < saturating_until_ + context_.view->rules().lease;
  const bool is_left_out = std::exchange(was_disturbed_, is_disturbed) || is_disturbed;
  const std::vector<NodeId> peers = sample_of_others(*context_.view, context_.self, kPeers);
  const auto earlier = std::exchange(totals_, {});
  std::size_t busy = 0, lossy = 0;
  for (NodeId node : peers) {
    const PacketCounts total = totals_[node] = context_.outbox.packets(node);
    const PacketCounts before = earlier.contains(node) ? earlier.at(node) : PacketCounts{};
    auto& [sent, lost] = counted_[node];
    if (!is_left_out && total.sent >= before.sent) {  // Otherwise it is a new connection.
      sent += std::int64_t(total.sent - before.sent);
      lost += std::int64_t(total.lost) - std::int64_t(before.lost);
    }
    // This lane sees only its share of the packets. That share can show losses, but it takes more to show their
    // absence.
    const bool has_losses = lost > 0 && lost * kLossyFromOneIn >= sent;
    if (has_losses ? sent * context_.view->rules().lanes < kPacketsPerVerdict : sent < kLossyFromOneIn) continue;
    ++busy;
    lossy += has_losses;
  }
  if (busy < 2 || 2 * busy < peers.size()) return;
  counted_.clear();
  const bool is_lossy = lossy >= 2 && 2 * lossy > busy;
  gauge_.lossy = is_lossy;
  if (is_lossy)
    ++gauge_.lossy_readings;
  else
    gauge_.lossy_readings = 0;
}

}  // namespace ferry
