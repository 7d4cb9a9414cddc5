// Accesses that own their bytes, as Python's blocks do. All ranks add to the same sums in such blocks and with
// accumulates, each to its own words. A block puts all the words, so one that passes over a conflict takes back others'
// sums, and one that is put though it reports a conflict adds twice.
#include "chatter.h"
#include "lib/api/for_python.h"
#include "worker.h"

namespace check {
namespace {

// Returns the status, and leaves in the record what the block had seen and whether it had a conflict.
ferry_status end_block(const Range& range, Json facts, void* copy, const int& conflict) {
  facts.update(range.describe());
  facts["steps"] = true;
  const Call call("block_end", facts);
  ferry_status status = FERRY_ERR_UNREACHABLE;
  while (status == FERRY_ERR_UNREACHABLE || status == FERRY_ERR_NO_MEMORY)
    status = recorded("access_end", range.describe(), [&] { return ferry_access_end(copy); });
  return call.returned(status, {{"conflict", conflict != 0}});
}

// After a conflict any of a block's pieces may have been put. This adds the terms of the others.
ferry_status add_what_is_missing(const Range& range, std::vector<Word> terms, const std::vector<Word>& stored) {
  std::vector<Word> found(terms.size());
  const std::size_t bytes = terms.size() * sizeof(Word);
  ferry_status status =
      insist("get", range.describe(), [&] { return ferry_get(found.data(), range.address(), bytes, nullptr); });
  if (!done(status)) return status;
  for (std::size_t i = 0; i < terms.size(); ++i)
    if (found[i] == stored[i]) terms[i] = 0;
  const auto add = [&] {
    return ferry_accumulate(range.address(), terms.data(), bytes, FERRY_INT64, nullptr, nullptr);
  };
  for (status = FERRY_ERR_UNREACHABLE; status == FERRY_ERR_UNREACHABLE;)
    status = recorded("accumulate", range.describe(), add);
  return status;
}

}  // namespace

void Worker::own(const Block& block, int target, ferry_access mode) {
  const Range range{&block, target, ferry_rank()};
  Version& version = versions_[{&block, target}];
  if (version + 1 >= kLastVersion) mode = FERRY_READ;
  give_way_to_chatter(block);
  std::vector<Word> copy(block.words());
  int conflict = 0;
  const Call begin("read", range.describe());
  ferry_status status = ferry_block_begin(range.address(), copy.size() * sizeof(Word), mode, copy.data(), &conflict);
  const Json found = done(status) ? range.judge(copy) : Json::object();
  if (!done(begin.returned(status, found))) return;
  Json facts = {{"found", found["seen"]}};
  nap(one_in(4) ? 20'000 : 500);  // For other ranks and faults to strike meanwhile.
  if (mode == FERRY_READ) {
    end_block(range, facts, copy.data(), conflict);
    return;
  }
  if (one_in(4)) {  // The rank's own write is no conflict, and shows in the block.
    under_access = true;
    write(block, target);
    under_access = false;
  }

  std::vector<Word> terms(copy.size());
  range.fill(terms, ++version);
  Json arguments = range.describe();
  arguments["version"] = facts["version"] = version;
  arguments["steps"] = true;
  const Call store("write", arguments);
  std::ranges::transform(copy, terms, copy.begin(), std::plus<std::uint64_t>());
  status = end_block(range, facts, copy.data(), conflict);
  if (!done(status) || conflict == 0) {
    store.returned(status);
  } else if (block.name == kOwnedInPieces) {
    store.returned(add_what_is_missing(range, std::move(terms), copy));
  } else {
    store.returned(status, {{"status", "CONFLICT"}});  // Like a refused accumulate, it is made again.
    --version;
  }
}

}  // namespace check
