// Every number that a user gives is a finite decimal.
#include "base/config/settings.h"
#include "launcher/rig.h"

namespace ferry::test {
namespace {

void expect_refusal(const std::string& command, const std::string& reason) {
  Child child(command);
  EXPECT_EQ(child.wait(), 2) << command;
  EXPECT_THAT(child.output(), HasSubstr(reason)) << command;
}

Settings with(const char* variable) {
  const char* environment[] = {variable, nullptr};
  return Settings::from(environment);
}

TEST(Numbers, WithLeadingZerosOrBlanksAreDecimal) {
  for (const std::string ten : {"010", "+10", "' 10\r'"}) {
    const std::string output = shell(FERRY_PROGRAM " run --ranks-per-node " + ten + " -- echo rank 2>/dev/null");
    EXPECT_EQ(std::ranges::count(output, '\n'), 10) << ten;
  }
  expect_refusal(FERRY_PROGRAM " run --job j --machine 010 --machines 09 -- true", "less than --machines 9");
  EXPECT_THAT(shell(HALCYON_PROGRAM " --mib-per-rank 0.25 --tasks 64 --iterations 010"), HasSubstr("iteration 10 "));
}

TEST(Numbers, OfEveryWholeOptionAreRefusedWithTheReason) {
  for (const std::string command :
       {FERRY_PROGRAM " run --nodes", FERRY_PROGRAM " run --ranks-per-node", FERRY_PROGRAM " run --machine",
        FERRY_PROGRAM " run --machines", FERRY_PROGRAM " run --port", FERRY_PROGRAM " metrics --port",
        FERRY_PROGRAM " drain job", FERRY_PROGRAM " bench --nodes", HALCYON_PROGRAM " --seed"}) {
    expect_refusal(command + " 0x10", "0x10 is not a whole number in decimal digits");
    expect_refusal(command + " ''", "Is a variable not set?");
    expect_refusal(command + " 18446744073709551617", "is out of range");
  }
  expect_refusal(HALCYON_PROGRAM " --seed -1", "-1 is negative");
  expect_refusal(FERRY_PROGRAM " run --machine 4294967296", "not in range");
}

TEST(Numbers, OfEveryFractionalOptionAreFinite) {
  for (const std::string command : {FERRY_PROGRAM " bench --seconds", HALCYON_PROGRAM " --zipf"}) {
    expect_refusal(command + " nan", "nan is not a finite number");
    expect_refusal(command + " inf", "inf is not a finite number");
    expect_refusal(command + " 0x1p0", "is not a decimal number");
    expect_refusal(command + " 1,5", "is not a decimal number");
    expect_refusal(command + " 1e999", "is out of range");
  }
}

TEST(Numbers, InSettingsAreReadInTheSameWay) {
  EXPECT_EQ(with("FERRY_LANES=010").lanes, 10);
  EXPECT_EQ(with("FERRY_LANES= +10\r").lanes, 10);
  EXPECT_EQ(with("FERRY_TIMEOUT=010 s").timeout, 10s);
  EXPECT_EQ(with("FERRY_TIMEOUT=.5s").timeout, 500ms);
  const std::pair<const char*, const char*> refusals[] = {
      {"FERRY_LANES=0x2", "decimal digits"},        {"FERRY_LANES=-1", "is negative"},
      {"FERRY_LANES=4294967297", "out of range"},   {"FERRY_TIMEOUT=-1s", "is negative"},
      {"FERRY_TIMEOUT=infs", "a time with a unit"}, {"FERRY_TIMEOUT=0x1s", "not a decimal number"},
      {"FERRY_CACHE=1e30TiB", "out of range"}};
  for (const auto& refusal : refusals)
    EXPECT_THAT([&] { with(refusal.first); }, testing::ThrowsMessage<std::invalid_argument>(HasSubstr(refusal.second)));
}

}  // namespace
}  // namespace ferry::test
