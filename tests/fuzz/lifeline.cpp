// A whole agent with its threads, from the first line of its lifeline to the last. In between, its ranks arrive and ask
// it to dial. Whatever it reads, it must end when the lifeline does, with a status or with an exception that says why.
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/un.h>

#include <csignal>
#include <future>

#include "agent/agent.h"
#include "base/debug/check.h"
#include "base/sys/descriptors.h"
#include "fuzz/caller.h"
#include "store/embedded.h"

namespace ferry::fuzz {
namespace {

using Json = nlohmann::json;

Settings settings_of(std::uint32_t lanes) {
  return {.lease = 2s,
          .expel = 30s,
          .staging = Size{1},
          .memory = Size{16 * MiB},
          .lanes = lanes,
          .mirror_width = 1,
          .encrypt = Switch::automatic};
}

Json any_value(Input& input, int depth = 0) {
  const std::uint8_t choice = input.below(depth < 3 ? 8 : 6);
  if (choice < 2) return input.number();
  if (choice == 2) return -std::int64_t(input.number() / 2);
  if (choice == 3) return input.ConsumeFloatingPoint<double>();
  if (choice == 4) return input.ConsumeBool() ? Json() : Json(input.ConsumeBool());
  if (choice == 5) return std::string(input.below(255), 'x');
  if (choice == 6) return {{input.ConsumeBool() ? "exited" : "port", any_value(input, depth + 1)}};
  Json list = Json::array();
  for (int count = input.below(6); count > 0; --count) list.push_back(any_value(input, depth + 1));
  return list;
}

class Launcher : Caller {
 public:
  explicit Launcher(Input& input) : input_(input) {
    int pair[2];
    FERRY_CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) == 0);
    socket = Fd(pair[0]);
    Fd listener(::socket(AF_UNIX, SOCK_SEQPACKET, 0));
    FERRY_CHECK(bind(listener.get(), address(), sizeof name_.sun_family) == 0 && listen(listener.get(), 1024) == 0 &&
                getsockname(listener.get(), address(), &name_bytes_) == 0);
    agent_ = std::async(std::launch::async, live, Fd(pair[1]), std::move(listener), input.below(3));
  }

  ~Launcher() {
    send_all();
    socket = Fd();
    const int status = agent_.get();
    FERRY_CHECK(status == 0 || status == 1 || status == kExpelledStatus);
  }

  // Returns whether the configuration was left as a launcher writes it.
  bool configure() {
    Json config =
        AgentConfig{.job = "job", .secret = "secret", .incarnation = 1, .node_of = {0, 0, 1}, .listen = {kLoopback}};
    if (input_.ConsumeBool()) config["store"] = store_.endpoint(), shares_store_ = true;
    const Json intact = config;
    while (input_.below(4) == 3) {
      const auto field = std::next(config.begin(), input_.below(config.size()));
      if (field.key() != "supervised") *field = any_value(input_);  // Otherwise it rightly outlives its lifeline.
    }
    if (input_.below(16) == 15) config.erase(std::next(config.begin(), input_.below(config.size())));
    say(config);
    if (config != intact || !shares_store_) return false;
    log_->append({.kind = EventKind::join,
                  .author = NodeId{1},
                  .incarnation = Incarnation{1},
                  .endpoint = input_.ConsumeBool() ? local_endpoint(peer_.get()) : Endpoint{}});
    send_all();
    return true;
  }

  // Every request must be answered, and without a connection, since nobody proves to be the other node.
  void be_a_rank(std::uint64_t rank) {
    const Fd& own = ranks_[rank] = Fd(::socket(AF_UNIX, SOCK_SEQPACKET, 0));
    FERRY_CHECK(connect(own.get(), address(), name_bytes_) == 0);
    send_with_descriptors(own.get(), bytes_of(Greeting{.rank = rank}), {});
    std::vector<Fd> descriptors;
    FERRY_CHECK(receive_with_descriptors<Welcome>(own.get(), descriptors));
    for (int count = input_.below(4); count > 0; --count) {
      const DialRequest request{NodeId(input_.mostly(1)), std::uint32_t(input_.mostly(0))};
      send_with_descriptors(own.get(), bytes_of(request), {});
      if (request.node == NodeId{0}) return;  // It can prove that to itself.
      pollfd ready[] = {{.fd = own.get(), .events = POLLIN}, {.fd = peer_.get(), .events = POLLIN}};
      while (ready[0].revents == 0)
        if (poll(ready, 2, -1) > 0 && ready[1].revents != 0) accept_tcp(peer_.get());
      const auto answer = receive_with_descriptors<DialAnswer>(own.get(), descriptors);
      FERRY_CHECK(answer && answer->request == request && descriptors.empty());
    }
  }

  void go_on() {
    const std::uint8_t choice = input_.below(16);
    if (choice < 10) say({{"exited", input_.mostly(input_.below(3))}});
    if (choice == 10) say({{"exited", any_value(input_)}});
    if (choice == 11) say(any_value(input_));
    if (choice == 12) append(input_.ConsumeBytes<std::byte>(input_.below(255)));
    if (choice == 13) ranks_[input_.below(2)] = Fd();
    send(input_);
  }

 private:
  // As ferry-agent's main function.
  static int live(Fd socket, Fd rank_listener, std::uint32_t lanes) try {
    Lifeline lifeline(std::move(socket));
    const auto line = lifeline.read(true);
    return line ? run_agent(line->get<AgentConfig>(), settings_of(lanes), lifeline, std::move(rank_listener)) : 1;
  } catch (const Json::exception&) {
    return 1;
  } catch (const std::invalid_argument& error) {
    if (!std::string_view(error.what()).starts_with("--zone ")) throw;
    return 1;
  } catch (const std::runtime_error&) {
    return 1;
  }

  sockaddr* address() { return reinterpret_cast<sockaddr*>(&name_); }
  void say(const Json& value) {
    const std::string line = value.dump() + '\n';
    append(std::as_bytes(std::span(line)));
  }

  Input& input_;
  EventLog* log_ = nullptr;
  LogServer store_{Endpoint{}, job_secret(), [this](EventLog::Listener listener) {
                     auto log = make_memory_log(std::move(listener));
                     log_ = log.get();
                     return log;
                   }};
  bool shares_store_ = false;
  const Fd peer_ = listen_tcp({});
  sockaddr_un name_{.sun_family = AF_UNIX};
  socklen_t name_bytes_ = sizeof name_;
  Fd ranks_[2];
  std::future<int> agent_;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_level(spdlog::level::off);
  Input input(data, size);
  Launcher launcher(input);
  if (input.below(16) != 15 && launcher.configure())
    for (int rank = input.below(3); rank-- > 0;) launcher.be_a_rank(rank);
  while (input.remaining_bytes() > 0) launcher.go_on();
  return 0;
}

}  // namespace ferry::fuzz
