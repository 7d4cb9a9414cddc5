// Both ends of the event log's connection, each with its own thread. Nothing may pass without an intact signature, and
// after one, exactly the whole records that were sent before any damage. What events do to an agent is the business of
// events.cpp.
#include <poll.h>

#include <mutex>

#include "base/debug/check.h"
#include "fuzz/caller.h"
#include "store/embedded.h"
#include "store/log_wire.h"

namespace ferry::fuzz {
namespace {

using Request = log_wire::Message;
using Record = log_wire::CheckedMessage;
using log_wire::Transcript;

// The events that the code under attack has passed on.
struct Witness {
  void add(std::span<const Event> more) {
    const std::lock_guard lock(mutex);
    events.insert(events.end(), more.begin(), more.end());
  }
  void check() {
    const std::lock_guard lock(mutex);
    FERRY_CHECK(events == expected);
  }

  std::mutex mutex;
  std::vector<Event> events, expected;
};

// Sends records and stray bytes, in pieces, and waits for the other end to hang up. Returns how much that end sent.
std::size_t babble(Caller& caller, Input& input, bool member, bool from_server, Witness& witness) {
  const std::size_t start = caller.unsent.size();
  for (int count = input.below(16); count > 0; --count)
    if (input.below(8) == 7)
      caller.append(input.ConsumeBytes<std::byte>(input.below(255)));
    else
      for (int copies = input.below(8) == 7 ? input.below(80) : 1; copies > 0; --copies)
        caller.put(Record{{Request::Kind(input.number()), Instant{Duration(input.number())}, input.event()}});
  for (std::size_t at = start; member && at + sizeof(Record) <= caller.unsent.size(); at += sizeof(Record)) {
    const auto record = load<Record>(&caller.unsent[at]);
    if (!record.is_intact()) break;
    if (record.message.kind == Request::Kind::event) witness.expected.push_back(record.message.event);
    if (record.message.kind == Request::Kind::damage && from_server) break;
  }
  while (!caller.unsent.empty()) caller.send(input);
  shutdown(caller.socket.get(), SHUT_WR);
  std::size_t heard = 0;
  while (caller.take<std::array<std::byte, sizeof(Signature)>>(true)) heard += sizeof(Signature);
  return heard;
}

class Backing final : public EventLog {
 public:
  Backing(Witness& witness, Listener listener) : witness_(witness), listener_(std::move(listener)) {}
  void append(const Event& event) override {
    witness_.add({&event, 1});
    listener_.on_events({&event, 1});
  }
  void confirm(Instant asked) override { listener_.on_confirmed(asked); }

 private:
  Witness& witness_;
  const Listener listener_;
};

void attack_server(Input& input) {
  Witness witness;
  const LogServer server(Endpoint{}, job_secret(),
                         [&](auto listener) { return std::make_unique<Backing>(witness, listener); });
  for (int calls = 0; calls < 4 && input.remaining_bytes() > 0; ++calls) {
    Caller caller{dial_tcp(server.endpoint())};
    const bool signs = input.below(8) < 7;
    const Transcript transcript{signs ? Transcript::Signer::client : Transcript::Signer::server,
                                caller.take<Nonce>(true).value(), Nonce{}, input.number(), server.endpoint()};
    const log_wire::Hello hello{Nonce{}, transcript.next_event, job_secret().sign(bytes_of(transcript))};
    const bool member = input.below(8) < 7 && caller.put_or_spoil(hello, input) && signs;
    FERRY_CHECK((babble(caller, input, member, false, witness) > 0) == member);
    witness.check();
  }
}

void attack_client(Input& input) {
  Witness witness;
  const Fd listener = listen_tcp({});
  const auto log = connect_to_log(local_endpoint(listener.get()), job_secret(),
                                  {[&](std::span<const Event> events) { witness.add(events); }, [](Instant) {}});
  for (int calls = input.below(32) == 31 ? 2 : 1; calls > 0; --calls) {  // It pauses before it calls again.
    for (int count = input.below(4); count > 0; --count)
      input.ConsumeBool() ? log->append(input.event()) : log->confirm(Instant{});
    pollfd called{.fd = listener.get(), .events = POLLIN};
    TEMP_FAILURE_RETRY(poll(&called, 1, -1));
    Caller caller{accept_tcp(listener.get())};
    for (caller.put(Nonce{}); !caller.unsent.empty();) caller.send(input);
    const auto hello = caller.take<log_wire::Hello>(true).value();
    FERRY_CHECK(hello.next_event == witness.expected.size());
    const Transcript transcript{Transcript::Signer::server, Nonce{}, hello.challenge, hello.next_event,
                                local_endpoint(listener.get())};
    const bool reflected = input.below(8) == 7;
    const Signature proof = reflected ? hello.signature : job_secret().sign(bytes_of(transcript));
    const bool member = input.below(8) < 7 && caller.put_or_spoil(proof, input) && !reflected;
    FERRY_CHECK(babble(caller, input, member, true, witness) == 0 || member);
    witness.check();
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Input input(data, size);
  input.ConsumeBool() ? attack_server(input) : attack_client(input);
  return 0;
}

}  // namespace ferry::fuzz
