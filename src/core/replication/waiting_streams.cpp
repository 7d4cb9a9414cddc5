#include "core/replication/waiting_streams.h"

#include "base/debug/check.h"

namespace ferry {
namespace {

Repair::Ranges unsent_blocks(const ShardRequest& request, const Repair& repair) {
  const auto* write = std::get_if<wire::Write>(&request.message);
  return write ? repair.unsent_blocks(write->action, request.payload.bytes()) : Repair::Ranges{};
}

}  // namespace

WaitingStreams::Verdict WaitingStreams::admit(ShardRequest& request, std::uint64_t applied, Repair& repair) {
  const auto* write = std::get_if<wire::Write>(&request.message);
  if ((write ? write->sequence : std::get<wire::Get>(request.message).after) <= applied) return Verdict::passes;
  if (!streams_.contains(request.from)) {
    Repair::Ranges blocks = unsent_blocks(request, repair);
    repair.send_early(blocks);
    if (blocks.empty()) return Verdict::passes;
    streams_[request.from].blocks = std::move(blocks);
  } else if (weight_ >= limits_.shard_quota) {
    return Verdict::refused;
  }
  weight_ += weight_of(request.payload.bytes().size());
  streams_[request.from].requests.push_back({request.from, request.message, std::move(request.payload).keep()});
  return Verdict::waits;
}

bool WaitingStreams::advance(std::optional<Repair>& repair, const std::function<void(ShardRequest)>& serve) {
  for (std::size_t served = 0; !streams_.empty() && (!repair || repair->has_room_for_early_blocks());) {
    if (served >= limits_.repair_window) return true;
    auto turn = streams_.upper_bound(last_turn_);
    if (turn == streams_.end()) turn = streams_.begin();
    last_turn_ = turn->first;
    auto& [requests, blocks] = turn->second;
    if (repair) repair->send_early(blocks);
    if (repair && !blocks.empty()) continue;

    ShardRequest request = std::move(requests.front());
    requests.pop_front();
    if (requests.empty())
      streams_.erase(turn);
    else if (repair)
      blocks = unsent_blocks(requests.front(), *repair);
    weight_ -= weight_of(request.payload.bytes().size());
    served += std::visit([](const auto& message) { return weight_of(message.action.bytes); }, request.message);
    serve(std::move(request));
  }
  FERRY_CHECK((weight_ == 0) == streams_.empty());
  return false;
}

}  // namespace ferry
