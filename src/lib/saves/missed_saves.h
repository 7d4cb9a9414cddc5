// A folder whose disk is not mounted looks like one without a save, and a program that hears of none begins from
// nothing. If the disk comes back, that program must not replace the save which it never saw.
//
// So a process remembers where it found none. There it replaces only saves of its own jobs, until it has opened
// another. All of this may be called from any thread.
#pragma once

#include "lib/node/attachment.h"
#include "lib/saves/folder.h"

namespace ferry {

// For a new save. It is random, and every rank of the job can tell that it is the job's.
std::uint64_t choose_identity(const Attachment& attachment);

void note_no_save(const SaveFolder& folder);
void note_opened(const SaveFolder& folder, std::uint64_t identity);

// Throws a std::runtime_error if a save there would replace one that was missed.
void refuse_to_replace_missed_save(const Attachment& attachment, const SaveFolder& folder);

}  // namespace ferry
