#include "agent/sealed_secret.h"

#include "net/sealed_box.h"

namespace ferry {

std::optional<AgentConfig> await_config(Lifeline& lifeline) {
  std::optional<BoxOpener> opener;
  while (const auto line = lifeline.read(true)) {
    if (line->contains("make_key")) {
      lifeline.write({{"key", opener.emplace().public_key()}});
    } else if (line->contains("seal")) {
      lifeline.write({{"box", seal_box(line->at("seal").get<std::string>(), line->at("for").get<std::string>())}});
    } else {
      auto config = line->get<AgentConfig>();
      if (opener) config.secret = opener->open(config.secret);
      return config;
    }
  }
  if (!opener) throw std::runtime_error("this program is started by `ferry run` and by libferry, not by hand");
  return std::nullopt;
}

}  // namespace ferry
