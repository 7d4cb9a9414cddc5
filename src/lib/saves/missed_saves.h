// A folder whose disk is not mounted looks like one without a save, shows what was saved to the bare mount point, or
// cannot be read. If the disk comes back, a program that has gone by that must not replace the save which it never saw.
//
// So a process remembers each name under which it has looked, and what it got from there. Unless that was a save in the
// very same folder, it replaces only that save, those that it had outranked, and those of its own jobs there.
// Any thread may call all of this.
#pragma once

#include <map>

#include "lib/node/attachment.h"
#include "lib/node/segment.h"
#include "lib/saves/format.h"

namespace ferry {

using Sights = std::map<std::filesystem::path, Sight>;  // By name: a link may lead elsewhere once the disk is back.

// For a new save. It is random, and every rank of the job can tell that it is the job's.
std::uint64_t choose_identity(const Attachment& attachment);

// Before a look, so that one which fails counts as one that found nothing.
void note_look(Saved& saved);
// After that, once the program has got the save, or has heard that there is none. It needs no heap.
void note_found(const Saved& saved);
// An open save counts as missed until each read that has failed succeeds. Without heap, it must be opened again.
void note_failed_read(const Saved& saved, SavedPlace place);
void note_read(const Saved& saved, SavedPlace place);
// Once a save in which this rank took part is committed. It needs no heap after refuse_to_replace_missed_save.
void note_saved(const SaveFolder& folder, const Sight& made);

// A newcomer goes by what the job has found, without having looked itself.
Sights all_found();
void note_found(Sights sights);

// Throws a std::runtime_error if a save there would replace one that was missed.
void refuse_to_replace_missed_save(const Attachment& attachment, const SaveFolder& folder);
// The same if it would replace one that other ranks of this job have made, unless they have failed and it was opened.
void refuse_to_replace_other_group(const Attachment& attachment, const Team& team, const SaveFolder& folder);

}  // namespace ferry
