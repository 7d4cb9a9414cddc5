// A folder whose disk is not mounted looks like one without a save, or shows what was saved to the bare mount point.
// If the disk comes back, a program that has gone by that must not replace the save which it never saw.
//
// So a process remembers what it found under each name. Unless that was a save in the very same folder, it replaces
// only that save and those of its own jobs there. All of this may be called from any thread.
#pragma once

#include <map>

#include "lib/node/attachment.h"
#include "lib/saves/folder.h"

namespace ferry {

struct Sight {
  std::uint64_t identity = 0;  // Of the save, or its number if it has none. Both are 0 if there is no save.
  ino_t folder = 0;            // Without its device, whose number may change whenever it is mounted.
};
using Sights = std::map<std::filesystem::path, Sight>;  // By name: a link may lead elsewhere once the disk is back.

// For a new save. It is random, and every rank of the job can tell that it is the job's.
std::uint64_t choose_identity(const Attachment& attachment);

// The program goes by that save, or by there being none if `attempt` is 0.
void note_found(const SaveFolder& folder, std::uint64_t attempt);

// A newcomer goes by what the job has found, without having looked itself.
Sights all_found();
void note_found(Sights sights);

// Throws a std::runtime_error if a save there would replace one that was missed.
void refuse_to_replace_missed_save(const Attachment& attachment, const SaveFolder& folder);

}  // namespace ferry
