// How an agent is started, by `ferry run` or by the first rank of a node in ferry_init_with.
//
// `ferry-agent` takes no arguments. Settings come from its environment, and it inherits:
//   descriptor 3, the lifeline: a stream socket that carries one JSON object a line.
//       to the agent:   first the AgentConfig; then {"started": RANK, "pid": PID} and {"exited": RANK} for its ranks.
//                       Under --survive also {"rank": RANK, "expected": BOOL}, as in Seats::expect.
//       from the agent: if it is supervised, an empty line with a descriptor for memory/node/liveness_lock.h. Otherwise
//                       {"store": {"address": A, "port": P}} once it has joined, since nobody would miss it before.
//       Where the secret must cross a network that others may read, two questions come before the AgentConfig:
//           {"make_key": true} gives {"key": KEY}, and the AgentConfig then has a box for that key as its secret;
//           {"seal": SECRET, "for": KEY} gives {"box": BOX}. See net/sealed_box.h.
//   descriptor 4: a listening SOCK_SEQPACKET Unix socket with an abstract name, on which its ranks arrive.
// A rank finds that socket through FERRY_CONNECT=RANK@NAME (without the leading NUL), and must be of the same user.
//
// The agent exits with 0 when the job is over, with kExpelledStatus some time after it was expelled, and with 1 after a
// message on stderr if it cannot run or its lifeline closes early; or, without a launcher, as agent/orphan_detector.h
// says.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/job/endpoint.h"
#include "base/job/ids.h"
#include "net/local.h"

namespace ferry {

inline constexpr int kExpelledStatus = 3;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Endpoint, address, port)

struct AgentConfig {
  std::string job, secret;
  std::uint32_t node = 0;
  std::uint64_t incarnation = 0;       // Random, and not 0.
  std::uint64_t machine = 0;           // Equal for the nodes of one machine.
  std::vector<std::uint32_t> node_of;  // For every rank of the job. Every node has at least one.
  Endpoint listen;                     // Port 0 lets the system choose.
  Endpoint store;                      // Port 0: this agent hosts the store, on listen.address.
  // Under a launcher the agent ends with its lifeline. Otherwise that only means that no more ranks will come.
  bool supervised = true;
  bool has_ranks = true;  // An agent that is started again has none.
  std::string zone;       // Empty in a job without zones.
  bool has_standby = false;  // For the store that it hosts. See agent/standby.h.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AgentConfig, job, secret, node, incarnation, machine, node_of, listen, store,
                                   supervised, has_ranks, zone, has_standby)

}  // namespace ferry
