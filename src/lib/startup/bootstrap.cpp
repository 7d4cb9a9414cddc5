#include "lib/startup/bootstrap.h"

#include <sys/random.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <map>
#include <span>
#include <sstream>
#include <stdexcept>
#include <thread>
#include <vector>

#include "agent/needs.h"
#include "base/time/clock.h"
#include "lib/startup/new_agent.h"
#include "lib/startup/spawn.h"
#include "memory/node/welcome.h"
#include "net/local.h"
#include "net/socket.h"
#include "net/tls/tls.h"

namespace ferry {
namespace {

constexpr Duration kLongestAgentExit = 10s;

// All that ranks learn about each other.
struct Whereabouts {
  std::uint64_t machine;  // The boot and the host name: machines cloned from one snapshot share the first.
  std::uint64_t network;  // The namespace. Where both are equal, ranks share loopback, ports and abstract sockets.
  auto operator<=>(const Whereabouts&) const = default;
};

// What rank 0 decides for everyone.
struct Charter {
  std::array<char, 16> job;
  SecretText secret;  // Blank if this crosses a network.
  std::uint32_t ranks_per_node;
  bool encrypts;
};

struct Placement {
  std::vector<std::uint32_t> node_of;  // Nodes are numbered in the order of their first ranks.
  std::uint32_t node = 0;
  std::size_t leader = 0;            // The first rank of this node.
  bool leads = false;                // That is this rank.
  bool one_network = true;           // All nodes can reach each other on loopback.
  std::vector<std::size_t> leaders;  // The first rank of each node.
  std::uint32_t nodes_here = 0;      // On this machine.
  std::uint32_t port_offset = 0;     // How many earlier nodes share this one's ports.
};

// The other launcher's callbacks. No rank may leave alone, so whatever can throw, or needs the heap, is done
// `together`.
class Peers {
 public:
  explicit Peers(const ferry_bootstrap& bootstrap) : bootstrap_(bootstrap) {}

  template <class Value>
  void allgather(const Value& mine, Value* all) const {
    require(bootstrap_.allgather(bootstrap_.context, &mine, all, sizeof mine));
  }

  template <class Value>
  void broadcast(Value& value, int root = 0) const {
    require(bootstrap_.broadcast(bootstrap_.context, &value, sizeof value, root));
  }

  template <class Value>
  void broadcast(std::vector<Value>& values) const {
    require(bootstrap_.broadcast(bootstrap_.context, values.data(), values.size() * sizeof(Value), 0));
  }

  // Runs `step` here if `mine`. If it throws on any rank, every rank throws the first such message, or std::bad_alloc.
  template <class Error = std::runtime_error>
  void together(bool mine, const auto& step) const {
    Message message = "";
    Outcome outcome = Outcome::done;
    try {
      if (mine) step();
    } catch (const std::bad_alloc&) {
      outcome = Outcome::no_memory;
    } catch (const std::exception& error) {
      outcome = Outcome::failed;
      std::snprintf(message, sizeof message, "rank %d: %s", bootstrap_.rank, error.what());
    }
    allgather(outcome, outcomes_);
    throw_first_failure<Error>(message);
  }

  // Every version begins with the exchange of `together`. Here each rank fails in a way that only its version does, and
  // that counts unless all agree.
  void require_one_version() const {
    constexpr auto kThisVersion = Outcome(3 + (kProtocolVersion % 125));
    allgather(kThisVersion, outcomes_);
    if (std::count(outcomes_, outcomes_ + bootstrap_.ranks, kThisVersion) == bootstrap_.ranks) return;
    Message message = "";
    std::snprintf(message, sizeof message,
                  "rank %d: it has ferry's protocol %d, but another rank has another version of libferry",
                  bootstrap_.rank, int(kProtocolVersion & 0xffff));
    throw_first_failure<std::invalid_argument>(message);
  }

 private:
  enum class Outcome : char { done, failed, no_memory };
  using Message = char[512];

  template <class Error>
  void throw_first_failure(Message& message) const {
    const std::span all(outcomes_, bootstrap_.ranks);
    const auto first = std::ranges::find_if(all, [](Outcome one) { return one != Outcome::done; });
    if (first == all.end()) return;
    if (*first == Outcome::no_memory) throw std::bad_alloc();
    broadcast(message, first - all.begin());
    throw Error(message);
  }

  static void require(int result) {
    if (result != 0) throw std::runtime_error("a callback of the ferry_bootstrap failed");
  }
  const ferry_bootstrap& bootstrap_;
  static inline Outcome outcomes_[kMaxRanks];  // Only the pages that are used take memory.
};

std::uint64_t random_word() {
  std::uint64_t word;
  while (getrandom(&word, sizeof word, 0) != sizeof word)
    if (errno != EINTR) or_throw(-1, "cannot get random bytes");
  return word;
}

void fill_with_random_hex(std::span<char> digits) {
  for (char& digit : digits) digit = "0123456789abcdef"[random_word() % 16];
}

Whereabouts where_am_i() {
  std::string boot;
  boot.reserve(64);  // A stream would swallow the lack of memory.
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot);
  char host[256] = "";
  gethostname(host, sizeof host - 1);
  struct stat network = {};
  stat("/proc/self/ns/net", &network);
  return {std::hash<std::string>{}(boot + ' ' + host), network.st_ino};
}

Placement place(const std::vector<Whereabouts>& all, std::size_t me, std::uint32_t ranks_per_node) {
  struct Filling {
    std::uint32_t node, ranks;
  };
  std::map<Whereabouts, Filling> newest;  // The node that each host is filling.
  Placement placement;
  std::vector<std::size_t>& leaders = placement.leaders;
  for (std::size_t rank = 0; rank < all.size(); ++rank) {
    Filling& filling = newest[all[rank]];
    if (filling.ranks == 0 || filling.ranks == ranks_per_node) {
      filling = {static_cast<std::uint32_t>(leaders.size()), 0};
      leaders.push_back(rank);
    }
    ++filling.ranks;
    placement.node_of.push_back(filling.node);
    placement.one_network &= all[rank] == all[me];
  }
  placement.node = placement.node_of[me];
  placement.leader = leaders[placement.node];
  placement.leads = placement.leader == me;
  for (std::uint32_t node = 0; node < placement.node; ++node) placement.port_offset += all[leaders[node]] == all[me];
  for (const std::size_t leader : leaders) placement.nodes_here += all[leader].machine == all[me].machine;
  return placement;
}

// ferry_finalize returns before the agent has ended, so that of this program's last job may still have the port.
void await_port(Endpoint at) {
  for (const Instant until = Clock::now() + kLongestAgentExit;; std::this_thread::sleep_for(10ms)) try {
      listen_tcp(at);
      return;
    } catch (const std::system_error& error) {
      if (error.code().value() != EADDRINUSE || Clock::now() > until) throw;
    }
}

Endpoint choose_endpoint(const Settings& settings, const Placement& placement) {
  const Endpoint at{placement.one_network ? kLoopback : interface_address(settings.interface),
                    settings.port ? settings.port + placement.port_offset : 0};
  if (!placement.one_network && at.address == kLoopback)
    throw std::runtime_error("the job has several machines, but this one has only loopback; set FERRY_INTERFACE");
  if (at.port > 65535) throw std::runtime_error("FERRY_PORT leaves no room for this machine's agents");
  await_port(at);  // The agent would find out too, but could tell only its own ranks.
  return at;
}

// An agent inherits this limit, and cannot ignore its SIGKILL. Both holders of some memory work alike, so they would
// reach it together.
void refuse_cpu_limit() {
  if (rlimit time{}; getrlimit(RLIMIT_CPU, &time) == 0 && time.rlim_max != RLIM_INFINITY)
    throw std::runtime_error("memory cannot be kept safe: the kernel would kill each agent after " +
                             std::to_string(time.rlim_max) +
                             " s of processor time; lift the hard limit (ulimit -Ht), or set only the soft one. To "
                             "run all the same, set FERRY_ACCEPT_CPU_LIMIT=on");
}

// An agent raises its soft limit to the hard one. That of node 0 has the store too, which every node calls.
void require_descriptors(const Settings& settings, const Placement& placement) {
  const JobOutline job{.all_nodes = std::uint32_t(placement.leaders.size()),
                       .nodes_here = placement.nodes_here,
                       .ranks_per_node = std::uint32_t(std::ranges::count(placement.node_of, placement.node))};
  const std::uint64_t needed = descriptors_of_agent(job, settings) + (placement.node == 0 ? job.all_nodes : 0);
  if (rlimit files{}; getrlimit(RLIMIT_NOFILE, &files) == 0 && files.rlim_max < needed)
    throw std::runtime_error("this job needs about " + std::to_string(needed) +
                             " file descriptors in one process, but the limit is " + std::to_string(files.rlim_max) +
                             "; raise the hard limit on open files (ulimit -Hn)");
}

std::string json(Endpoint endpoint) {
  return R"({"address":)" + std::to_string(endpoint.address) + R"(,"port":)" + std::to_string(endpoint.port) + '}';
}

// An AgentConfig.
std::string json(const Charter& charter, const std::string& secret, const Placement& placement, std::uint64_t machine,
                 Endpoint listen, Endpoint store) {
  const bool has_standby = wants_standby && placement.node == 0 && placement.leaders.size() > 1;
  std::ostringstream out;
  out.exceptions(std::ios::badbit);
  out.imbue(std::locale::classic());
  out << R"({"job":")" << text_of(charter.job) << R"(","secret":")" << secret << R"(","node":)" << placement.node
      << R"(,"incarnation":)" << (random_word() | 1) << R"(,"machine":)" << machine << R"(,"listen":)" << json(listen)
      << R"(,"store":)" << json(store) << R"(,"supervised":false,"has_ranks":true,"zone":"","has_standby":)"
      << std::boolalpha << has_standby << R"(,"node_of":)";
  char separator = '[';
  for (std::uint32_t node : placement.node_of) out << std::exchange(separator, ',') << node;
  out << "]}";
  return out.str();
}

// Gives rank 0's secret, sealed for this node's agent. `agent` gives that, and may be called only where a rank leads.
SealedSecret pass_sealed(const Peers& peers, const Placement& placement, const SecretText& secret, const auto& agent) {
  PublicKey key{};
  std::vector<PublicKey> keys;
  std::vector<SealedSecret> boxes;
  peers.together(true, [&] {
    keys.resize(placement.node_of.size());
    boxes.resize(placement.leaders.size());
    if (placement.leads) key = agent().make_key();
  });
  peers.allgather(key, keys.data());
  peers.together(placement.leads && placement.node == 0, [&] {
    for (std::size_t node = 0; node < boxes.size(); ++node)
      boxes[node] = agent().seal(secret, keys[placement.leaders[node]]);
  });
  peers.broadcast(boxes);
  return boxes[placement.node];
}

}  // namespace

Ticket greet_agent(Rank rank, const std::string& socket_name) {
  Fd socket = connect_to_agent(socket_name);
  const Greeting greeting{.rank = raw(rank)};
  or_throw(send(socket.get(), &greeting, sizeof greeting, MSG_NOSIGNAL), "cannot reach this node's agent");
  return {rank, std::move(socket)};
}

Settings read_settings_together(const ferry_bootstrap& bootstrap) {
  Peers(bootstrap).require_one_version();
  Settings settings{};
  Peers(bootstrap).together<std::invalid_argument>(true, [&] { settings = Settings::from_environment(); });
  return settings;
}

std::shared_ptr<Ticket> start_agents(const ferry_bootstrap& bootstrap, const Settings& settings) {
  const Peers peers(bootstrap);
  Whereabouts here;
  std::vector<Whereabouts> all;
  SecretText secret{};  // Only that of rank 0 counts.
  Charter charter{.ranks_per_node = settings.ranks_per_node, .encrypts = settings.encrypts()};
  peers.together(true, [&] {
    here = where_am_i();
    all.resize(bootstrap.ranks);
    fill_with_random_hex(charter.job);
    fill_with_random_hex(secret);
  });
  peers.allgather(here, all.data());
  if (std::ranges::count(all, here) == bootstrap.ranks) charter.secret = secret;
  peers.broadcast(charter);

  Placement placement;
  Endpoint listen, store;
  std::uint64_t word = 0;
  std::vector<std::uint64_t> words;
  peers.together(true, [&] {
    if (settings.encrypts() != charter.encrypts)
      throw std::runtime_error("it disagrees with rank 0 on FERRY_ENCRYPT; give every rank the same value");
    placement = place(all, bootstrap.rank, charter.ranks_per_node);
    const bool has_mirrors = std::ranges::max(placement.node_of) > 0;
    if (placement.leads && has_mirrors && !settings.accept_cpu_limit) refuse_cpu_limit();
    if (placement.leads && has_mirrors) require_descriptors(settings, placement);
    if (placement.leads && !placement.one_network && charter.encrypts) Tls::prepare();
    if (placement.leads) listen = choose_endpoint(settings, placement);
    word = random_word();
    words.resize(bootstrap.ranks);
  });
  peers.allgather(word, words.data());
  // Every user of the machine can see a socket's name, and take one that is free. So no name tells another.
  const auto socket_name = [&] {
    return "ferry-" + std::to_string(words[placement.leader]) + '-' + std::to_string(placement.node);
  };

  std::optional<NewAgent> spawned;
  const auto agent = [&]() -> const NewAgent& {
    return spawned ? *spawned : spawned.emplace(spawn_agent(settings, socket_name(), bootstrap.ranks > 1));
  };
  std::optional<SealedSecret> sealed;
  if (!placement.one_network) sealed = pass_sealed(peers, placement, secret, agent);
  const auto start_agent = [&] {
    std::string config =
        json(charter, sealed ? text_of(*sealed) : text_of(charter.secret), placement, here.machine, listen, store);
    store = agent().configure(std::move(config));
  };
  peers.together(bootstrap.rank == 0, start_agent);
  peers.broadcast(store);
  peers.together(placement.leads && bootstrap.rank != 0, start_agent);
  // The lifeline closes only after this, or on a failure. Either way the agent then knows that no more ranks will come.
  std::shared_ptr<Ticket> ticket;
  peers.together(true, [&] { ticket = std::make_shared<Ticket>(greet_agent(Rank(bootstrap.rank), socket_name())); });
  return ticket;
}

}  // namespace ferry
