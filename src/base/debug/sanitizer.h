// What ThreadSanitizer cannot know. In any other build, all of this is nothing.
#pragma once

#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>

extern "C" void AnnotateIgnoreReadsBegin(const char* file, int line);
extern "C" void AnnotateIgnoreReadsEnd(const char* file, int line);
#endif

namespace ferry::sanitizer {

#ifdef __SANITIZE_THREAD__
// It sees one process. When one thread of the agent finishes an op and another is given its memory, the order between
// them runs through the rank.
inline char ranks;
inline void give_to_rank() { __tsan_release(&ranks); }
inline void take_from_rank() { __tsan_acquire(&ranks); }

// Reads that race with writes on purpose, and are discarded if a version check then says that they did.
struct OptimisticReads {
  OptimisticReads() { AnnotateIgnoreReadsBegin(__FILE__, __LINE__); }
  ~OptimisticReads() { AnnotateIgnoreReadsEnd(__FILE__, __LINE__); }
};
#else
inline void give_to_rank() {}
inline void take_from_rank() {}
struct [[maybe_unused]] OptimisticReads {};
#endif

}  // namespace ferry::sanitizer
