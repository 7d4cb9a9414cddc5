// Variables that begin with FERRY_ and are not settings.
#include "base/config/settings.h"
#include "launcher/rig.h"

namespace ferry::test {
namespace {

const std::string kOfOthers =
    "FERRY_ROOT=/opt FERRY_HOME=/opt FERRY_DIR=/opt FERRY_VERSION=0.1.0 FERRY_LIB=/opt FERRY_BIN=/opt FERRY_INC=/opt "
    "FERRY_PATH=/opt FERRY_HOST=a FERRY_REPAIR=background FERRY_SERVICE_HOST=a FERRY_SERVICE_PORT=80 "
    "FERRY_PORT=tcp://a:80 FERRY_PORT_80_TCP=tcp://a:80 FERRY_PORT_80_TCP_PORT=80 FERRY_AGENT_PORT=tcp://a:80 "
    "FERRY_0_PORT=tcp://a:80 FERRY_0_SERVICE_HOST=a FERRY_B_PORT=udp://a:80 ";

TEST(Variables, OfModuleFilesAndKubernetesStopNoJob) {
  const Barriers program;
  program.finish();
  Launcher("--nodes 2", program.command(), kOfOthers).expect_end(0, "rank 1 is done");
  EXPECT_THAT(shell(kOfOthers + program.command()), HasSubstr("rank 0 is done"));
}

TEST(Variables, ThatAreIgnoredAreListed) {
  const std::string info = shell(kOfOthers + FERRY_PROGRAM " info");
  EXPECT_THAT(info, HasSubstr("FERRY_REPAIR is not a setting, and is ignored"));
  EXPECT_THAT(info, HasSubstr("\nFERRY_PORT=0\n"));
}

TEST(Variables, ThatLookLikeMistypedSettingsAreRefused) {
  const std::pair<const char*, std::string> slips[] = {
      {"FERRY_TIMOUT=1s", "TIMEOUT"},        {"FERRY_TIME_OUT=5", "TIMEOUT"},
      {"FERRY_timeout=1s", "TIMEOUT"},       {"FERRY_LANE=2", "LANES"},
      {"FERRY_LAESE=1s", "LEASE"},           {"FERRY_EXPELL=9s", "EXPEL"},
      {"FERRY_MIROR_WITH=4", "MIRROR_WIDTH"}};
  for (const auto& [variable, meant] : slips) {
    const char* environment[] = {variable, nullptr};
    EXPECT_THAT([&] { Settings::from(environment); },
                testing::ThrowsMessage<std::invalid_argument>(HasSubstr("did you mean FERRY_" + meant + '?')));
  }
}

}  // namespace
}  // namespace ferry::test
