// Mailboxes: a sender puts a numbered letter with a signal, and a reader waits for that and then reads the letter.
//
// Every word of letter n is n, and so is the signal once it has been sent. The signal of one box is set, and lies right
// behind its letter. That of the next is added to, and its letter takes two messages. The others have the letter in a
// segment with one kind of sums, and the signal in one with another.
#pragma once

#include <array>

#include "worker.h"

namespace check {

struct Mailbox {
  std::size_t first_word, words;
  ferry_signal_op op;
  Segment Memory::*letter_in = &Memory::mail, Memory::*signal_in = &Memory::mail;
};
inline constexpr std::array<Mailbox, 4> kMailboxes{{
    {0, 500, FERRY_SIGNAL_SET},
    {501, 33'000, FERRY_SIGNAL_ADD},
    {0, 33'600, FERRY_SIGNAL_SET, &Memory::relaxed_mail, &Memory::mail},
    {33'601, 33'000, FERRY_SIGNAL_ADD, &Memory::mail, &Memory::relaxed_mail},
}};
using LetterNumbers = std::array<Word, kMailboxes.size()>;  // The last of each box.

// Whether waits must leave a watched pool alone. Otherwise they are made by the public call.
void let_waits_spare_pool(bool spare);
void send_letter(Worker& worker, const Memory& memory, LetterNumbers& sent);
// `sender` is the one that writes to the boxes which it reads. They need not be the caller's own.
void read_letter(Worker& worker, const Memory& memory, int sender, LetterNumbers& seen);

}  // namespace check
