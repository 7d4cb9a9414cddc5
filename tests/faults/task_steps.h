// Short names for what ranks do in the scenarios about a task's errors.
#pragma once

#include <gmock/gmock.h>

#include "faults/job.h"
#include "faults/steps.h"

namespace ferry::test::tasks {

inline ferry_tasks pool;
inline int64_t task;

inline void begin(Job& job, ferry_segment output, int64_t count = 1) {
  job.on_all([=] { ASSERT_TRUE(is_done(patiently([=] { return ferry_tasks_begin(count, &output, 1, &pool); }))); });
}
inline void begin_unwatched(Job& job, ferry_segment output, int64_t count = 1) {
  begin(job, output, count);
  job.on_all([] { EXPECT_OK(ferry_tasks_unwatch(pool)); });
}
inline ferry_status ask() {
  return patiently([] { return ferry_tasks_next(pool, &task); });
}
inline bool next() {
  EXPECT_OK(ask());
  return task >= 0;
}
inline ferry_status end() {
  return patiently([] { return ferry_tasks_end(pool); });
}
inline ferry_status add(ferry_address to, int64_t term) {
  return ferry_accumulate(to, &term, sizeof term, FERRY_INT64, nullptr, nullptr);
}

inline void expect_end(Job& job, ferry_address sum, uint64_t total, int64_t repeats = 0) {
  job.on_all([=] {
    EXPECT_FALSE(next());
    ferry_tasks_report report{.size = sizeof report};
    EXPECT_OK(ferry_tasks_progress(pool, &report));
    EXPECT_EQ(report.repeated, repeats);
    EXPECT_OK(end());
    EXPECT_EQ(get(sum), total);
  });
}

// Every rank's loop and end must give `status`, and say that a call gave `cause`, and what to do about it.
inline void expect_failure(Job& job, ferry_status status, ferry_status cause) {
  job.on_all([=] {
    for (const auto call : {ask, end}) {
      EXPECT_STATUS(call(), status);
      EXPECT_THAT(ferry_last_error(), testing::HasSubstr(std::string("gave ") + ferry_status_name(cause)));
      EXPECT_THAT(ferry_last_error(), testing::HasSubstr("ferry_tasks_unwatch"));
    }
  });
}

}  // namespace ferry::test::tasks
