// Marks a function that is compiled once for each width of vectors, of which the processor's widest is run.
#pragma once

#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)
#define FERRY_VECTORISED [[gnu::target_clones("avx512f", "avx2", "default")]]
#else
#define FERRY_VECTORISED
#endif
