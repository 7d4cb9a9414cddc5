// A get whose rank has a guess at its bytes, such as what an earlier get brought. It carries a fingerprint of the
// guess. The holder reads the bytes as for any get, and sends them only if theirs differs. So a guess may be anything:
// nobody has to keep it fresh, or even whole. journal/guesses.md has the measurements.
//
// The fingerprint is two rounds of NH, the universal hash of UMAC (RFC 4418), under a key that is drawn for it.
// A wrong guess passes with a chance of about 2^-64 at most. That is proved for a random key, and measured for ours,
// which comes from a seed of 64 bits. So it is no defence against bytes that were computed to match many seeds.
#pragma once

#include "memory/ops/action.h"

namespace ferry {

// The status of such a get in place of FERRY_OK, if the guess was right. Its landing may then hold anything.
inline constexpr std::int64_t kGuessedRight = -3;  // wire/stream_messages.h has the other statuses that no caller sees.

// Makes the get one with this guess, which is as long as its data. The seed must not depend on any data.
void attach_guess(Action& get, Bytes guess, std::uint64_t seed);
// False for a get without a guess.
bool has_guessed(const Action& get, Bytes data);

}  // namespace ferry
