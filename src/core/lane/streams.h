// A lane's streams. It has one for each shard that its node has ever used, but only those that have lately been in use
// are *stirring*. Alarms, rounds and resets visit just these, and so cost no more in a larger job.
#pragma once

#include <unordered_map>
#include <vector>

#include "core/lane/stream.h"

namespace ferry {

class Streams {
 public:
  Streams(LaneContext& context, MirrorWitnesses& witnesses) : context_(context), witnesses_(witnesses) {}

  // Both count as a use. A reference that is kept may serve for Stream::adopt, which sends nothing and sets no timer.
  Stream& to(ShardId shard) { return stir(all_.try_emplace(shard, context_, witnesses_, shard).first->second); }
  Stream* find(ShardId shard) {
    const auto found = all_.find(shard);
    return found == all_.end() ? nullptr : &stir(found->second);
  }

  void on_view() {
    stirring_.clear();
    for (auto at = all_.begin(); at != all_.end();) {
      Entry& entry = at->second;
      entry.is_stirring = false;
      const bool stays = entry.on_view();
      if (stays && !entry.is_at_rest()) stir(entry);
      at = stays ? std::next(at) : all_.erase(at);
    }
  }

  void let_rest() {
    std::erase_if(stirring_, [](Entry* entry) {
      entry->is_stirring = !entry->is_at_rest();
      return !entry->is_stirring;
    });
  }

  const auto& stirring() const { return stirring_; }  // Pointers to streams.

 private:
  struct Entry : Stream {
    using Stream::Stream;
    bool is_stirring = false;
  };

  Stream& stir(Entry& entry) {
    if (!entry.is_stirring) stirring_.push_back(&entry);
    entry.is_stirring = true;
    return entry;
  }

  LaneContext& context_;
  MirrorWitnesses& witnesses_;
  std::unordered_map<ShardId, Entry> all_;
  std::vector<Entry*> stirring_;
};

}  // namespace ferry
