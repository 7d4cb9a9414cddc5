#include "launcher/last_words.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "memory/node/node_memory.h"

namespace ferry {

std::vector<Event> take_last_words(const LivenessLock& lock, std::span<const Rank> ranks) try {
  const Fd file(open(fmt::format("/proc/self/fd/{}", lock.file()).c_str(), O_RDWR | O_CLOEXEC));
  if (!file) throw std::system_error(errno, std::generic_category());
  Window window(file.get(), lseek(file.get(), 0, SEEK_END));
  const NodeMemory memory = NodeMemory::open(window);
  std::vector<Event> words;
  if (memory.header().is_given_up.exchange(true)) return words;
  for (std::uint32_t index = 0; index < memory.shape().local_ranks && index < ranks.size(); ++index)
    if (const LocalRank& place = memory.local_rank(index); place.owes_last_word)
      words.push_back({.kind = EventKind::rank_notes,
                       .rank = ranks[index],
                       .epoch = place.admission.incarnation,
                       .status = kLastWord,
                       .too_large = place.note});
  return words;
} catch (const std::runtime_error& error) {
  spdlog::warn("cannot read what the ranks of a lost node have left for their pool: {}", error.what());
  return {};
}

}  // namespace ferry
