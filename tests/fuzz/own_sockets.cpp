// What a lane reads from ranks of other nodes on their own connections, which they may leave unread or hang up.
#include "net/rank_connections.h"

#include <sys/socket.h>

#include "base/debug/check.h"
#include "fuzz/caller.h"

namespace ferry::fuzz {
namespace {

// Only for its counters.
const NodeFile& empty_file() {
  static constexpr std::uint32_t kNodeOf[] = {0, 1, 2};
  static const NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{MiB}}};
  return file;
}

class Host : AgentTransport::Listener {
 public:
  explicit Host(Victim& victim) : victim_(victim) {
    victim.on_send = [this](const Message& message, Bytes payload) {
      if (message.handling().rank_connection != 0) rank_connections_.send(message, payload);
    };
  }
  ~Host() { victim_.on_send = nullptr; }

  void attack(Input& input) {
    rank_connections_.on_view(victim_.view());
    Caller& caller = callers_[input.below(3)];
    const std::uint8_t choice = input.below(8);
    if (!caller.socket || choice == 0) connect(caller, input);
    if (choice == 1) caller = {};
    if (choice == 2) caller.append(input.ConsumeBytes<std::byte>(input.below(255)));
    while (choice == 3 && caller.take<Message>()) continue;
    if (choice > 3) {
      std::vector<std::byte> payload;
      const Message message = input.message(choice > 4 ? kKindOf<wire::Get> : input.kind(), payload);
      for (int copies = choice == 7 ? input.below(32) : 1; copies > 0; --copies) {
        caller.put(header_for(message, payload));
        caller.append(payload);
      }
    }
    caller.send(input);
    settle(poller_);
    rank_connections_.tidy();
  }

 private:
  void connect(Caller& caller, Input& input) {
    int ends[2];
    FERRY_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0);
    const int least = 1;  // So that a few replies fill it.
    setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &least, sizeof least);
    caller = {Fd(ends[1])};
    rank_connections_.adopt(Fd(ends[0]),
                            {.from = {NodeId(input.mostly(raw(input.peer()))), 0, Incarnation{input.mostly(1)}},
                             .dial = input.number(),
                             .rank_connection = input.number()});
  }
  void on_message(NodeId from, const Message& message, Payload payload) override {
    const auto get = message.as<wire::Get>();
    FERRY_CHECK(get && get->rank_connection != 0);
    victim_.lane->on_message(from, message, std::move(payload));
  }

  Victim& victim_;
  Poller poller_;
  RankConnections rank_connections_{poller_, empty_file(), *this};
  Caller callers_[3];
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Input input(data, size);
  Victim victim;
  Host host(victim);
  while (input.remaining_bytes() > 0) {
    input.below(4) < 3 ? host.attack(input) : victim.stir(input);
    victim.poll();
  }
  return 0;
}

}  // namespace ferry::fuzz
