#include "lib/node/attachment.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "base/debug/check.h"
#include "base/sys/descriptors.h"
#include "base/sys/standard_streams.h"

namespace ferry {
namespace {

Welcome await_welcome(int socket, std::vector<Fd>& descriptors) {
  static_assert(kMaxLanes + 2 <= kMaxDescriptors);
  descriptors.reserve(kMaxDescriptors);  // The welcome comes only once.
  const auto welcome = receive_with_descriptors<Welcome>(socket, descriptors);
  if (!welcome)
    throw std::runtime_error("this node's agent has ended or refused this rank; a rank can join its job only once");
  if (welcome->memory_bytes == 0) _exit(0);  // A newcomer that the job has ended without. It has nothing left to do.
  if (descriptors.size() < 3) throw std::runtime_error("too many open files; raise ulimit -n");
  return *welcome;
}

}  // namespace

Attachment::Attachment(std::shared_ptr<Ticket> ticket, const Settings& settings)
    : settings_(settings), rank_(ticket->rank), ticket_(std::move(ticket)) {
  if (!ticket_->welcome) ticket_->welcome = await_welcome(ticket_->socket.get(), ticket_->descriptors);
  const Welcome welcome = *ticket_->welcome;
  local_rank_ = welcome.local_rank;
  memory_ = NodeMemory::open(window_.emplace(memory_file(), welcome.memory_bytes));
  if (!memory_->keep(memory_->staging(local_rank_), kHugePageBytes + memory_->shape().staging_bytes))
    throw std::runtime_error("cannot map this rank's bounce buffers: " + why_mapping_failed());
  memory_->local_rank(local_rank_).longest_stop = settings.timeout + settings.longest_wait;
  std::atomic<Duration>& least = memory_->header().least_timeout;
  for (Duration known = least; known == Duration{} || settings.timeout < known;)
    if (least.compare_exchange_weak(known, settings.timeout)) break;
  // A kernel that runs out of memory kills the largest process, which is the agent. A rank's end loses no fenced data.
  if (ranks() > 1) added_oom_score_ = add_to_oom_score(1000);
}

void Attachment::submit(Op& op, std::uint32_t channel) const {
  FERRY_CHECK(memory_->header().inboxes[channel].ops.push(op, memory_->place_of(&op)));
  ring(channel);
}

void Attachment::ring(std::uint32_t channel) const {
  if (memory_->header().inboxes[channel].asleep)
    eventfd_write(ticket_->descriptors[channel == NodeHeader::kConductor ? 1 : 2 + channel].get(), 1);
}

bool Attachment::ask_to_dial(DialRequest request) const {
  return send(ticket_->socket.get(), &request, sizeof request, MSG_NOSIGNAL | MSG_DONTWAIT) == sizeof request;
}

std::optional<DialRequest> Attachment::take_dialled(DialledSocket& dialled) const {
  fill_closed_standard_streams();
  std::vector<Fd> descriptors;
  descriptors.reserve(1);  // An answer that has been taken must not be dropped.
  const auto answer = receive_with_descriptors<DialAnswer>(ticket_->socket.get(), descriptors, MSG_DONTWAIT);
  if (!answer) return std::nullopt;
  dialled = {descriptors.empty() ? Fd() : std::move(descriptors[0])};
  if (answer->is_encrypted) dialled.key = answer->key;
  return answer->request;
}

Attachment::~Attachment() {
  if (added_oom_score_ != 0) add_to_oom_score(-added_oom_score_);
  if (gave_up_) hang_up();  // A child of the rank may keep the socket open.
}

void Attachment::hang_up() {
  fail();
  shutdown(ticket_->socket.get(), SHUT_RDWR);
}

bool Attachment::has_lost_agent() const {
  pollfd agent{ticket_->socket.get(), POLLRDHUP};
  if (poll(&agent, 1, 0) > 0) memory_->header().expelled = true;
  return is_expelled();
}

std::string Attachment::describe(ShardId shard) const {
  const NodeId home = memory_->entry(owner_of(shard)).home, primary = holders_of(shard)[0];
  std::string where = "on node " + std::to_string(raw(primary == kNoNode ? home : primary));
  if (agent_silence() > memory_->header().agent.lease / 4)
    where += "; this rank's own agent, on node " + std::to_string(raw(memory_->shape().node)) + ", is silent";
  return "rank " + std::to_string(raw(owner_of(shard))) + " (" + where + ")";
}

}  // namespace ferry
