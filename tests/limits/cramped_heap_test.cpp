// A heap that a ulimit has made hardly larger than what it must hold.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "memory/node/node_file.h"
#include "memory/node/receive_pool.h"

namespace ferry {
namespace {

constexpr std::uint32_t kNodeOf[] = {0};

class CrampedHeap : public testing::Test {
 protected:
  void start(rlim_t file_bytes, std::uint64_t memory = 4 * GiB) {
    rlimit before;
    getrlimit(RLIMIT_FSIZE, &before);
    const rlimit less{file_bytes, before.rlim_max};
    setrlimit(RLIMIT_FSIZE, &less);
    file.emplace(NodeId{0}, Layout(kNodeOf), Settings{.staging = Size{MiB}, .memory = Size{memory}});
    setrlimit(RLIMIT_FSIZE, &before);
  }
  std::uint64_t allowance() { return file->memory().header().allowance.get(); }
  Place allocate(std::uint64_t bytes) {
    Room none;
    return file->heap().allocate(bytes, none);
  }

  std::optional<NodeFile> file;
};

// Freed room is swept in the background, so an allocation can meet it at any stage.
TEST_F(CrampedHeap, WhatFitsDoesNotDependOnHowFarSweepingHasCome) {
  for (int sweeps = 0; sweeps < 40; ++sweeps) {
    start(200 * MiB);
    const std::uint64_t larger = allowance() / 4 / kHugePageBytes * kHugePageBytes, smaller = larger - 8 * MiB;
    std::vector<Place> places;
    for (int i = 0; i < 4; ++i) places.push_back(allocate(smaller));
    for (int i : {0, 3, 1, 2}) file->heap().release(places[i], smaller);
    for (int i = 0; i < sweeps; ++i) file->heap().sweep();
    for (int i = 0; i < 4; ++i) ASSERT_NE(allocate(larger), Place{}) << "after " << sweeps << " steps";
  }
}

// Without a buffer in the node's file, a write is only copied once more.
TEST_F(CrampedHeap, ReceivingTakesNoRoomFromSegmentsOrTables) {
  start(2 * GiB);
  file->memory().header().lanes = 1;
  ReceivePool pool(file->memory(), file->heap());
  std::size_t buffers = 0;
  while (pool.take(kMaxPayload)) ++buffers;
  EXPECT_GT(buffers, 0u);
  EXPECT_NE(allocate(allowance()), Place{});
  EXPECT_NE(file->heap().allocate_gate(), nullptr);
}

// Parts of 3 MiB begin at huge pages, and the gaps take the room that segments were to leave.
TEST_F(CrampedHeap, ReceivingMakesDoWhenGapsHaveTakenItsRoom) {
  start(2 * GiB);
  while (allocate(3 * MiB) != Place{}) continue;
  ReceivePool pool(file->memory(), file->heap());
  while (pool.take(kMaxPayload)) continue;
  EXPECT_NE(file->heap().allocate_gate(), nullptr);
}

// The limit has cut off only the room beside FERRY_MEMORY.
TEST_F(CrampedHeap, ReceivingIsBoundedBesideSmallSegments) {
  start(128 * MiB, 16 * MiB);
  ReceivePool one(file->memory(), file->heap()), other(file->memory(), file->heap());
  while (one.take(kMaxPayload) && other.take(kMaxPayload)) continue;
  EXPECT_NE(allocate(allowance()), Place{});
  EXPECT_NE(file->heap().allocate_gate(), nullptr);
}

}  // namespace
}  // namespace ferry
