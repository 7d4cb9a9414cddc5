// One lane's buffers for large writes that it receives. They lie in the node's file, so that they can be lent to the
// network on their way to the mirror. It keeps what it has taken from the heap.
#pragma once

#include <list>
#include <optional>
#include <vector>

#include "memory/node/heap.h"
#include "memory/node/loan.h"

namespace ferry {

class ReceivePool {
 public:
  // Cut into buffers of one size.
  struct Page : LendablePage {
    Place start{};
    std::size_t buffer_bytes = 0, in_use = 0;
    std::vector<std::byte*> free;  // The latest one returned is used next, since it is still in the processor's cache.
    bool reserved = false;
  };
  struct Buffer {
    std::byte* start;
    Page* page;
  };

  ReceivePool(const NodeMemory& memory, Heap& heap) : memory_(memory), heap_(heap) {}

  // Up to a huge page. Nothing if the heap cannot spare an aligned huge page, or the machine is full: each lane would
  // keep the most that it has ever held, of each size.
  std::optional<Buffer> take(std::size_t bytes);
  void give_back(Buffer buffer);

 private:
  Page* page_with_room(std::size_t buffer_bytes);

  NodeMemory memory_;
  Heap& heap_;
  std::list<Page> pages_;
  std::size_t taken_bytes_ = 0;  // Ever.
};

}  // namespace ferry
