// Preloaded into a job. The agents that the board names miss the outcome of one round, as if they had been cut off
// just then. The message is made to come from another tree, so they ignore it and their connections are unharmed.
#include <dlfcn.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstdlib>

#include "faults/board.h"
#include "wire/frame.h"

namespace {

using namespace ferry;
using ferry::test::Board;

void spoil_outcomes(Board& board, MutableBytes received) {
  for (; received.size() >= sizeof(Message); received = received.subspan(1)) {
    if (load<Kind>(received.data()) != kKindOf<wire::Outcome>) continue;
    auto header = load<Message>(received.data());
    auto outcome = load<wire::Outcome>(header.body);
    if (header.header_checksum != header_checksum_of(header)) continue;
    if (outcome.round.era != 0 || outcome.round.number != board.missed_round || outcome.round.roster != 0) continue;
    outcome.round.roster = UINT32_MAX;
    std::ranges::copy(bytes_of(outcome), header.body);
    header.header_checksum = header_checksum_of(header);
    std::ranges::copy(bytes_of(header), received.begin());
    ++board.outcomes_missed;
  }
}

}  // namespace

extern "C" [[gnu::visibility("default")]] ssize_t recvmsg(int socket, msghdr* message, int flags) {
  static const auto real = reinterpret_cast<decltype(&recvmsg)>(dlsym(RTLD_NEXT, "recvmsg"));
  static Board* const board = Board::map(std::getenv(ferry::test::kDirectoryVariable));
  const ssize_t count = real(socket, message, flags);
  if (count <= 0 || (board->deaf_agents[0] != getpid() && board->deaf_agents[1] != getpid())) return count;
  std::size_t left = count;
  for (const iovec& part : std::span(message->msg_iov, message->msg_iovlen)) {
    const std::size_t bytes = std::min(left, part.iov_len);
    spoil_outcomes(*board, {static_cast<std::byte*>(part.iov_base), bytes});
    left -= bytes;
  }
  return count;
}
