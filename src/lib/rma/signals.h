// A put with a signal, and the wait for a value. Thread-safe. Arguments have been checked.
//
// A signal is an ordinary write behind its data. One rank's writes to one target keep their order in both copies, and a
// get shows only what is in both. So whoever sees the signal sees the data, whichever copy answers.
#pragma once

#include "lib/node/failure_news.h"
#include "lib/rma/rma.h"

namespace ferry {

struct Signal {
  Target target;
  std::uint64_t offset = 0;
  std::int64_t value = 0;
  ferry_signal_op op = FERRY_SIGNAL_SET;

  [[nodiscard]] Patch patch() const { return {&value, offset, sizeof value}; }
};

// As Writer::put. The data and the signal are one write, which is accepted whole or not at all.
Status put_with_signal(const Attachment& attachment, Writer& writer, const Target& target, const Patch& data,
                       const Signal& signal);

struct AwaitedValue {
  Target target;
  std::uint64_t offset = 0;
  ferry_type type = FERRY_INT64;
  ferry_comparison comparison = FERRY_EQ;
  std::int64_t value = 0;
  std::optional<Rank> sender;  // Or else any rank that has the segment.
  Duration limit{};
  bool is_in_pool = false;
};

// As ferry_wait_until. `seen` is set by each look at the word.
Status await_value(const Attachment& attachment, Rma& rma, FailureNews& news, const AwaitedValue& awaited,
                   std::int64_t& seen);

}  // namespace ferry
