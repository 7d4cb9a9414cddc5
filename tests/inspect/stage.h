#pragma once

#include "inspect/processes.h"
#include "launcher/rig.h"

namespace ferry::test {

using nlohmann::json;

inline std::string ferry_says(const std::string& arguments) { return shell(FERRY_PROGRAM " " + arguments); }

// Looks again and again, until `wanted` holds for the job's status.
inline json await_status(const std::string& job, const std::function<bool(const json&)>& wanted) {
  json status;
  try {
    await("the status", [&] { return wanted(status = json::parse(ferry_says("status --json " + job))); });
  } catch (...) {
    ADD_FAILURE() << status.dump(2);
    throw;
  }
  return status;
}

// Whether one of the status's `list` has all the given fields.
inline auto has(const std::string& list, const std::string& fields) {
  return [list, wanted = json::parse(fields)](const json& status) {
    return std::ranges::any_of(status.at(list), [&](const json& entry) {
      json patched = entry;
      patched.update(wanted);
      return patched == entry;
    });
  };
}

// A scene of scenes.cpp, which goes on until the test lets it finish.
class Scene {
 public:
  explicit Scene(const std::string& name) : command(fmt::format(SCENES_PROGRAM " {} {}", name, scratch_ / "finish")) {}
  void finish() const { scratch_.write("finish", ""); }

 private:
  const Scratch scratch_;

 public:
  const std::string command;
};

// A job on this machine that plays a scene. Its leases are so long that silence alone moves no shard.
struct Stage {
  Stage(int nodes, int ranks_per_node, const std::string& scene_name, const std::string& options = "")
      : scene(scene_name),
        launcher(fmt::format("--nodes {} --ranks-per-node {} {}", nodes, ranks_per_node, options), scene.command,
                 "FERRY_LEASE=60s FERRY_EXPEL=300s") {
    await_ranks(launcher, 0, nodes * ranks_per_node - 1);
    job = fmt::format("local-{}", inspect::find_process(launcher.node(0)["agent"])->parent);
  }
  void finish() {
    scene.finish();
    launcher.expect_end(0);
  }

  const Scene scene;
  Launcher launcher;
  std::string job;  // The jobs of other tests run beside it, so it must be named.
};

}  // namespace ferry::test
