#include "vectors.h"

#include <algorithm>
#include <vector>

namespace check {
namespace {

using Words = std::vector<std::uint64_t>;

// One in four is too long for one message.
std::size_t length_of(const Meeting& meeting) { return meeting.key / 4 % (meeting.key % 4 == 0 ? 150'000 : 600); }
int count_of(const Meeting& meeting) { return static_cast<int>(meeting.members.size()); }

Words words_of(const Meeting& meeting, int rank, std::size_t length) {
  Words words(length);
  for (std::size_t i = 0; i < length; ++i) words[i] = (meeting.key + i) * 0x9e3779b97f4a7c15 << 16 | (rank + 1);
  return words;
}

ferry_status note_absent(const Meeting& meeting, ferry_status status, Json& results) {
  results["absent"] = Json::array();
  for (const int rank : meeting.members)
    if (ferry_rank_failed(rank) != 0) results["absent"].push_back(rank);
  return status;
}

}  // namespace

ferry_status broadcast(const Meeting& meeting, Json& results) {
  const int root = std::ranges::min(meeting.members, {}, [&](int rank) { return meeting.key * (rank + 1); });
  const std::size_t length = 1 + length_of(meeting), bytes = length * sizeof(std::uint64_t);
  Words words = words_of(meeting, ferry_rank(), length);
  const ferry_status status =
      meeting.is_group ? ferry_broadcast_group(meeting.members.data(), count_of(meeting), words.data(), bytes, root)
                       : ferry_broadcast(words.data(), bytes, root);
  results["root"] = root;
  results["values"] = words == words_of(meeting, root, length)           ? "whole"
                      : words == words_of(meeting, ferry_rank(), length) ? "kept"
                                                                         : "wrong";
  return note_absent(meeting, status, results);
}

ferry_status allgather(const Meeting& meeting, Json& results) {
  const std::size_t length = 1 + length_of(meeting) / meeting.members.size(), bytes = length * sizeof(std::uint64_t);
  const Words mine = words_of(meeting, ferry_rank(), length);
  Words all(length * meeting.members.size(), 1);
  const ferry_status status = meeting.is_group ? ferry_allgather_group(meeting.members.data(), count_of(meeting),
                                                                       mine.data(), all.data(), bytes)
                                               : ferry_allgather(mine.data(), all.data(), bytes);
  for (std::size_t i = 0; i < meeting.members.size(); ++i) {
    const auto holds = [&](const Words& words) {
      return std::ranges::equal(std::span(all).subspan(i * length, length), words);
    };
    results["values"].push_back(holds(words_of(meeting, meeting.members[i], length)) ? "whole"
                                : holds(Words(length))                               ? "zeros"
                                                                                     : "wrong");
  }
  return note_absent(meeting, status, results);
}

ferry_status long_sum(const Meeting& meeting, Json& results) {
  const std::size_t length = 1 + length_of(meeting);
  Words rest = words_of(meeting, ferry_rank(), length);
  const ferry_status status = meeting.is_group ? ferry_allreduce_group(meeting.members.data(), count_of(meeting),
                                                                       rest.data(), length, FERRY_INT64, FERRY_SUM)
                                               : ferry_allreduce(rest.data(), length, FERRY_INT64, FERRY_SUM);
  for (const int rank : meeting.members)
    if (ferry_rank_failed(rank) == 0)
      std::ranges::transform(rest, words_of(meeting, rank, length), rest.begin(), std::minus{});
  results["values"] = rest == Words(length) ? "whole" : "wrong";
  return note_absent(meeting, status, results);
}

}  // namespace check
