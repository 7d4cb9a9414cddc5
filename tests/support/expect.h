// Expectations on statuses that print the status's name and ferry_last_error().
#pragma once

#include <ferry.h>
#include <gtest/gtest.h>

#include <ostream>

inline void PrintTo(ferry_status status, std::ostream* out) { *out << ferry_status_name(status); }

#define EXPECT_STATUS(call, status) EXPECT_EQ((call), (status)) << ferry_last_error() << ' '
#define EXPECT_OK(call) EXPECT_STATUS(call, FERRY_OK)
#define ASSERT_OK(call) ASSERT_EQ((call), FERRY_OK) << ferry_last_error() << ' '
