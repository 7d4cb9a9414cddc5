// Brings the ranks of an entry point or a save to one state.
//
// Machines may round differently, so what every rank computes for itself can differ. The state that counts is that of
// the rank that has been in the job longest. A rank with another takes it, if its binding can. Otherwise a newcomer
// fails alone, so that it never ends those that were there; and for one of the first processes all refuse the call.
#pragma once

#include <cstdio>

#include "base/data/checksum.h"
#include "lib/api/client.h"
#include "lib/collectives/vectors.h"
#include "lib/saves/compared_state.h"

namespace ferry {

// See ferry_offer_states.
using TakeState = int (*)(const void* state, std::size_t bytes, int rank, char* item, std::size_t room);
inline TakeState take_state = nullptr;

namespace states {

inline constexpr int kRankBits = 21;
using Item = std::array<char, 256>;  // Says where two states differ.

template <class... Words>
Status find_highest(Rounds& rounds, Words&... words) {
  std::array<std::int64_t, sizeof...(words)> all{words...};
  const Status status = rounds.run(Combine::max, std::as_writable_bytes(std::span(all)));
  const std::int64_t* next = all.data();
  ((words = *next++), ...);
  return status;
}

inline std::uint64_t round_of_arrival(const Attachment& attachment) {
  return attachment.incarnation() == 0 ? 0 : attachment.admission().rounds + 1;
}

// It is lowest for the rank that has been there longest, and ends with the rank.
inline std::int64_t arrival_of(const Attachment& attachment) {
  return std::int64_t(round_of_arrival(attachment) << kRankBits | raw(attachment.rank()));
}

// Gives FERRY_ERR_LOST if the senior has failed.
inline Status fetch_state(Client& client, Rounds& rounds, Rank senior, Bytes own, std::vector<std::byte>& state) {
  const bool is_senior = senior == client.attachment.rank();
  std::int64_t bytes = is_senior ? std::ssize(own) : 0;
  if (const Status status = find_highest(rounds, bytes)) return status;
  is_senior ? state.assign(own.begin(), own.end()) : state.resize(bytes);
  const std::uint64_t flags = std::exchange(rounds.flags, 0);
  const Status status = Vectors(client.attachment, client.rma, client.scratch, rounds).broadcast(senior, state);
  rounds.flags = flags;
  return status;
}

inline bool take(Bytes own, Bytes theirs, int senior, Item& item) {
  const auto at = std::ranges::mismatch(own, theirs).in1 - own.begin();
  std::snprintf(item.data(), item.size(), "byte %td", at);
  if (take_state == nullptr || python_text(own).empty() || python_text(theirs).empty()) return false;
  return take_state(theirs.data(), theirs.size(), senior, item.data(), item.size()) == 1;
}

inline Status differs(Rank rank, Rank senior, const Item& item) {
  return explain_if_possible(FERRY_ERR_ARGUMENT, [&] {
    return "the state must be the same on every rank, but that of rank " + std::to_string(raw(rank)) +
           " differs from that of rank " + std::to_string(raw(senior)) + " in " + item.data();
  });
}

}  // namespace states

// It stands for a call's first round, and has more only where states differ. It throws only before a round.
// `taken` stays empty unless this rank has taken another state than its `own`.
inline Status settle_state(Client& client, Rounds& rounds, Bytes own, std::vector<std::byte>& taken) {
  using namespace states;
  const Rank me = client.attachment.rank();
  const auto checksum = std::int64_t(checksum_of(compared_part(own)));
  std::vector<std::byte> state;
  Rank senior{};
  for (Status status = FERRY_ERR_LOST; status != FERRY_OK;) {
    std::int64_t highest = checksum, not_lowest = ~checksum, not_first = ~arrival_of(client.attachment);
    if (const Status refusal = find_highest(rounds, highest, not_lowest, not_first)) return refusal;
    if (highest == ~not_lowest) return FERRY_OK;
    senior = Rank(~not_first % (1 << kRankBits));
    status = fetch_state(client, rounds, senior, own, state);
    if (status != FERRY_OK && (status != FERRY_ERR_LOST || !rounds.went_without(senior))) return status;
  }

  Item item{};
  std::int64_t objector = -1;
  if (!std::ranges::equal(compared_part(own), compared_part(state))) {
    if (take(own, state, int(raw(senior)), item))
      taken = std::move(state);
    else if (client.attachment.incarnation() != 0)
      return client.entrance.turn_away(differs(me, senior, item));
    else
      objector = raw(me);
  }
  if (const Status status = find_highest(rounds, objector)) return status;
  if (objector < 0) return FERRY_OK;
  if (Rank(objector) != me) item = {};
  if (const Status status = rounds.run(Combine::bitwise_or, std::as_writable_bytes(std::span(item)))) return status;
  return differs(Rank(objector), senior, item);
}

}  // namespace ferry
