// The links' own loop, on connections of both directions: handshakes, then messages that are cut anywhere, with resets,
// full sockets, newer connections, failures of the peer, and handlers that answer.
// A connection delivers exactly the whole messages that were sent on it, in order, and ends only for a reason.
// One of the two peers is on another machine. It also sends wants and grants at random, and no request to it may stick.
#include "net/links.h"

#include <sys/socket.h>

#include <csignal>
#include <deque>
#include <map>
#include <numeric>
#include <set>

#include "base/debug/check.h"
#include "fuzz/caller.h"

namespace ferry::fuzz {
namespace {

constexpr std::uint32_t kNodeOf[] = {0, 1, 2};
constexpr NodeId kApart{2};
constexpr std::size_t kShifts = 251, kLargest = kMaxPayload + 64 * KiB;

// With so many nodes, a connection's allowance is 32 KiB. Only the first three ever join.
const View& large_job() {
  static const View view = [] {
    std::vector<std::uint32_t> node_of(1026);
    std::iota(node_of.begin(), node_of.end(), 0);
    return View(node_of);
  }();
  return view;
}

bool is_flow_message(const Message& message) { return message.is<wire::Want>() || message.is<wire::Grant>(); }

// Links do not read other bodies, so the end of each holds what the checks need to know.
struct Label {
  std::uint64_t serial = 0;
  std::uint64_t end = 0;  // The number of the End that sent it.
  std::uint64_t unwanted = 0;
};
constexpr std::size_t kLabelAt = sizeof(Message::body) - sizeof(Label);

Label label_of(const Message& message) { return load<Label>(message.body + kLabelAt); }

Message labelled(Kind kind, const Label& label) {
  Message message;
  message.kind = kind;
  std::memcpy(message.body + kLabelAt, &label, sizeof label);
  return message;
}

// Every payload is a piece of one pattern, which lies in the node's file so that it can be lent.
struct Node {
  Node() {
    std::signal(SIGPIPE, SIG_IGN);  // As the agent does.
    for (std::size_t at = 0; at < kLargest + kShifts; ++at) pattern[at] = std::byte(at % kShifts);
  }
  Bytes payload_of(const Message& message) const {
    return {pattern + label_of(message).serial % kShifts, message.payload_bytes};
  }
  bool is_payload_of(const Message& message, Bytes bytes) const {
    return bytes.size() == message.payload_bytes &&
           (bytes.empty() || std::memcmp(bytes.data(), payload_of(message).data(), bytes.size()) == 0);
  }

  NodeFile file{NodeId{0}, Layout(kNodeOf), {.staging = Size{1}, .memory = Size{16 * MiB}}};
  std::byte* pattern = file.memory().at(file.heap().allocate_metadata(kLargest + kShifts));
};

// The peer's end of one connection.
struct End : Caller {
  enum class Stage { new_call, challenged, open };

  std::size_t number;
  NodeId node;
  bool dialled;  // By the links.
  Stage stage;
  bool refused = false, may_end = false, spoilt = false, ended = false;
  std::deque<Message> due;  // Queued or sent, and not yet delivered.
  std::vector<std::byte> heard, landing;
  std::uint64_t last_heard[2] = {};  // Of requests, and of replies.
  std::uint64_t dial = 0;
  std::size_t wants = 0;    // That it has sent and the links have not granted.
  bool has_ridden = false;  // One of its replies came on a connection that the links dialled.
};

class Host : Links::Listener {
 public:
  Host(Node& node, Input& input) : node_(node), input_(input) {
    for (std::uint32_t id : kNodeOf) {
      listeners_[id] = listen_tcp({});
      view_.apply({.kind = EventKind::join,
                   .author = NodeId{id},
                   .incarnation = Incarnation{1},
                   .endpoint = local_endpoint(listeners_[id].get()),
                   .machine = NodeId{id} == kApart ? 2u : 1u});
    }
    links_.on_view(view_);
  }

  void attack() {
    const std::uint8_t choice = input_.below(16);
    if (ends_.empty() || choice == 0) adopt();
    if (choice == 1) send(input_.peer());
    if (choice == 2) chat(input_.peer());
    if (choice == 3 && input_.below(8) == 7) expel(input_.peer());
    answer_calls();
    End& end = ends_[ends_.size() - 1 - input_.below(std::min<std::size_t>(ends_.size(), 6))];
    if (choice == 4) {
      end.may_end = true;
      input_.ConsumeBool() ? void(end.socket = Fd()) : void(shutdown(end.socket.get(), input_.below(3)));
    }
    if (choice == 5 || choice == 6) hear(end);
    if (choice >= 7) speak(end);
    const std::size_t part = input_.number() % (end.unsent.size() + 1);
    end.send(input_.PickValueInArray({end.unsent.size(), end.unsent.size() - part, part}));
    if (input_.ConsumeBool()) settle(poller_);
    if (input_.ConsumeBool()) flush();
  }

  void finish() {
    answering_ = false;
    for (bool moved = true; std::exchange(moved, false);) {
      moved = flush();
      answer_calls();
      for (End& end : ends_) {
        const std::size_t unsent = end.unsent.size();
        end.send_all();
        moved |= hear(end) || end.unsent.size() < unsent;
      }
      moved |= poller_.wait({}, [] {});
      if (moved || !awaits_requests()) continue;
      FERRY_CHECK(links_.next_flush() != kNever);
      moved = true;
    }
    for (const End& end : ends_) {
      FERRY_CHECK(end.may_end || (end.ended && may_have_lost_replies(end)) ||
                  (!end.ended && end.heard.empty() && std::ranges::all_of(end.due, is_unwanted)));
      FERRY_CHECK(!end.spoilt || end.ended);
    }
    // When a connection that has carried replies ends, so does the one that they belong to.
    for (End& end : ends_)
      if (end.dialled) end.socket = Fd();
    settle(poller_);
    flush();
    for (End& end : ends_) {
      while (hear(end)) {
      }
      FERRY_CHECK(end.ended || !end.has_ridden);
    }
    // Every connection that the links had is reported once when it ends.
    for (End& end : ends_) end.socket = Fd();
    settle(poller_);
    links_.flush();
    for (const NodeId peer : {NodeId{1}, NodeId{2}})
      FERRY_CHECK(resets_[peer] - never_called_[peer] ==
                  std::ranges::count_if(ends_, [&](const End& end) { return end.node == peer && !end.refused; }));
  }

 private:
  static bool is_unwanted(const Message& message) { return message.is<wire::Data>() && label_of(message).unwanted; }

  bool awaits_requests() {
    const End* end = newest(kApart, true);
    return !unheard_.empty() && end && end->stage == End::Stage::open && !end->may_end;
  }

  std::set<const End*>& carriers_of(const End& end) { return carriers_[{end.node, end.dial}]; }
  bool may_have_lost_replies(const End& end) {
    return !end.dialled && std::ranges::any_of(carriers_of(end), &End::may_end);
  }

  End* newest(NodeId node, bool dialled) {
    for (auto end = ends_.rbegin(); end != ends_.rend(); ++end)
      if (end->node == node && end->dialled == dialled && !end->refused) return &*end;
    return nullptr;
  }

  // ---- The peers ----

  void adopt() {
    int pair[2];
    FERRY_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair) == 0);
    const int least = 1;
    if (input_.ConsumeBool()) setsockopt(pair[0], SOL_SOCKET, SO_SNDBUF, &least, sizeof least);
    const Hello hello{.from = {input_.peer(), 0, Incarnation{input_.mostly(1)}}, .dial = input_.mostly(++serial_)};
    const bool live = view_.is_live(hello.from.node, hello.from.incarnation);
    const bool refused = !live || hello.dial < newest_dial_[hello.from.node];
    if (live) newest_dial_[hello.from.node] = std::max(newest_dial_[hello.from.node], hello.dial);
    for (End& older : ends_) older.may_end |= live && !older.dialled && older.node == hello.from.node;
    ends_.push_back({{Fd(pair[1])}, ends_.size(), hello.from.node, false, End::Stage::open, false, refused, !live});
    links_.adopt(Fd(pair[0]), hello);
    char byte;
    ends_.back().refused = recv(pair[1], &byte, 1, MSG_PEEK) == 0;
    ends_.back().dial = hello.dial;
    FERRY_CHECK(refused || !ends_.back().refused);
  }

  void answer_calls() {
    for (const NodeId peer : {NodeId{1}, NodeId{2}})
      while (Fd socket = accept_tcp(listeners_[raw(peer)].get()))
        ends_.push_back(
            {{std::move(socket)}, ends_.size(), peer, true, End::Stage::new_call, false, !view_.is_live(peer)});
  }

  void expel(NodeId peer) {
    never_called_[peer] += links_.awaits_turn(peer);
    view_.apply({.kind = EventKind::node_gone, .subject = peer, .subject_incarnation = Incarnation{1}});
    links_.on_view(view_);
    for (End& end : ends_)
      if (end.node == peer) end.may_end = true, end.due.clear();
  }

  Message draw(std::size_t end = 0) {
    const Kind kind = input_.kind();
    Message message = labelled(kind, {.serial = ++serial_, .end = end, .unwanted = input_.below(8) == 7});
    const std::size_t bytes =
        input_.below(8) == 7 ? input_.ConsumeIntegralInRange<std::size_t>(0, kLargest) : input_.number() % (64 * KiB);
    message.payload_bytes = std::min({bytes, message.handling().max_payload, budget_});
    budget_ -= message.payload_bytes;
    return message;
  }

  void speak(End& end) {
    if (end.stage == End::Stage::new_call) {
      end.put(Nonce{});
      end.stage = End::Stage::challenged;
      return;
    }
    if (end.stage == End::Stage::challenged) {
      const auto hello = end.take<Hello>();
      if (!hello) return;
      FERRY_CHECK(hello->to.node == end.node && job_secret().verify(hello->signed_part(), hello->signature));
      end.may_end |= end.spoilt = !end.put_or_spoil(job_secret().sign(bytes_of(*hello)), input_);
      end.stage = End::Stage::open;
    }
    for (int count = input_.below(4); count > 0; --count) {
      Message message = draw(end.number);
      const Bytes payload = node_.payload_of(message);
      if (message.is<wire::Want>()) {
        const std::uint64_t bytes = input_.number();
        std::memcpy(message.body, &bytes, sizeof bytes);
        ++end.wants;
      }
      message = header_for(message, payload);
      if (input_.below(32) == 31) {
        const std::uint32_t excess = 1 + input_.number() % (1u << 31);
        if (input_.ConsumeBool())
          message.kind = Kind(wire::Bodies::kCount + (excess - 1) % (1u << 15));
        else
          message.payload_bytes = message.handling().max_payload + excess;
        message.header_checksum = header_checksum_of(message);
        end.may_end = end.spoilt = true;
      }
      end.put(message);
      end.append(payload);
      if (input_.below(32) == 31) {  // Damage. A payload that nobody wants is skipped, and so is not checked.
        const std::size_t from_end = is_unwanted(message) ? payload.size() + input_.number() % sizeof message
                                                          : input_.number() % (sizeof message + payload.size());
        end.unsent[end.unsent.size() - 1 - from_end] ^= std::byte(1 << input_.below(8));
        end.may_end = end.spoilt = true;
      }
      const bool is_for_the_links = end.node == kApart && is_flow_message(message);
      if (!end.spoilt && view_.is_live(end.node) && !is_for_the_links) end.due.push_back(message);
    }
  }

  // What the links sent must be whole and in order too. Returns whether there was anything.
  bool hear(End& end) {
    if (end.stage != End::Stage::open || end.ended) return false;
    static std::byte part[64 * KiB];
    const ssize_t count = recv(end.socket.get(), part, sizeof part, 0);
    end.ended = count == 0 || (count < 0 && errno != EAGAIN);
    if (count <= 0) return false;
    end.heard.insert(end.heard.end(), part, part + count);
    Bytes rest = end.heard;
    while (rest.size() >= sizeof(Message)) {
      const Message message = load<Message>(rest.data());
      if (label_of(message).serial == 0) {
        FERRY_CHECK(end.node == kApart && is_flow_message(message));
        FERRY_CHECK(message.is<wire::Want>() ? end.dialled : end.wants-- > 0);
        if (message.is<wire::Want>()) end.put(header_for(wire::Grant{}, {}));
        rest = rest.subspan(sizeof message);
        continue;
      }
      const bool is_in_order = end.node != kApart || message.handling().in_order_for;  // All name the same shard.
      std::uint64_t& last_heard = end.last_heard[message.handling().is_reply];
      FERRY_CHECK(message.handling().is_reply || end.dialled);
      FERRY_CHECK(!is_in_order || label_of(message).serial > last_heard);
      if (rest.size() < sizeof message + message.payload_bytes) break;
      const Bytes sent = rest.subspan(sizeof message, message.payload_bytes);
      std::vector<std::byte> payload(sent.begin(), sent.end());
      if (message.mask != 0) toggle_mask(payload, message.mask);
      FERRY_CHECK(node_.is_payload_of(message, payload));
      FERRY_CHECK(message.payload_checksum == payload_checksum_of(node_.payload_of(message)));
      FERRY_CHECK(message.header_checksum == header_checksum_of(message));
      if (is_in_order) last_heard = label_of(message).serial;
      unheard_.erase(label_of(message).serial);
      if (message.handling().is_reply) {
        End& asker = *askers_.at(label_of(message).serial);
        FERRY_CHECK(&asker == &end || carriers_of(asker).contains(&end));
        asker.has_ridden |= end.dialled;
      }
      rest = rest.subspan(sizeof message + message.payload_bytes);
    }
    end.heard.erase(end.heard.begin(), end.heard.end() - rest.size());
    return true;
  }

  // ---- The links' owner ----

  void send(NodeId to) {
    const Message message = draw();
    links_.congested(to);
    send(to, message);
  }

  void send(NodeId to, const Message& message) {
    if (End* asker = newest(to, false); asker && message.handling().is_reply)
      answered_.insert(askers_[label_of(message).serial] = asker);
    if (!message.handling().is_reply) asked_.insert(to);
    if (!message.handling().is_reply && to == kApart) unheard_.insert(label_of(message).serial);
    const Bytes payload = node_.payload_of(message);
    input_.ConsumeBool() ? links_.lend(to, message, payload) : links_.send(to, message, payload);
  }

  // A reply can only ride with a request of the same turn, on a connection that is open.
  bool flush() {
    for (const End* asker : std::exchange(answered_, {}))
      if (const End* carrier = newest(asker->node, true))
        if (carrier->stage == End::Stage::open && asked_.contains(asker->node)) carriers_of(*asker).insert(carrier);
    asked_.clear();
    return links_.flush();
  }

  // Enough small requests and replies for the latter to ride with the former.
  void chat(NodeId to) {
    for (int count = input_.below(64); count > 0; --count)
      send(to, labelled(count % 2 == 0 ? kKindOf<wire::Get> : kKindOf<wire::Durable>, {.serial = ++serial_}));
  }

  MutableBytes landing(NodeId, const Message& message) override {
    std::vector<std::byte>& landing = ends_.at(label_of(message).end).landing;
    if (is_unwanted(message) && input_.ConsumeBool()) return landing = std::vector<std::byte>();  // Withdrawn.
    if (landing.size() != message.payload_bytes) landing = std::vector<std::byte>(message.payload_bytes);
    return landing;
  }

  void on_message(NodeId from, const Message& message, Payload payload) override {
    End& end = ends_.at(label_of(message).end);
    while (!end.due.empty() && is_unwanted(end.due.front()) &&
           label_of(end.due.front()).serial < label_of(message).serial)
      end.due.pop_front();
    FERRY_CHECK(from == end.node && !end.due.empty() && std::memcmp(&end.due.front(), &message, sizeof message) == 0);
    FERRY_CHECK(node_.is_payload_of(message, payload.bytes()));
    end.due.pop_front();
    if (answering_ && input_.ConsumeBool()) send(input_.ConsumeBool() ? from : input_.peer());
  }

  void on_reset(NodeId peer) override {
    ++resets_[peer];
    if (peer == kApart) unheard_.clear();
    if (answering_ && input_.ConsumeBool()) send(peer);
  }

  Node& node_;
  Input& input_;
  View view_ = large_job();
  Fd listeners_[std::size(kNodeOf)];
  Poller poller_;
  Links links_{poller_, job_secret(), {NodeId{0}, 0, Incarnation{1}}, node_.file, *this};
  std::deque<End> ends_;
  std::map<NodeId, std::uint64_t> newest_dial_;
  std::map<NodeId, std::uint32_t> resets_;
  std::map<NodeId, std::uint32_t> never_called_;  // Connections that ended before the peer could see them.
  std::map<std::uint64_t, End*> askers_;  // By the index of a reply.
  std::set<const End*> answered_;         // These two, since the last flush.
  std::set<NodeId> asked_;
  std::set<std::uint64_t> unheard_;  // Requests to the other machine, since its last reset.
  std::map<std::pair<NodeId, std::uint64_t>, std::set<const End*>> carriers_;  // Where a dial's replies may have gone.
  std::uint64_t serial_ = 0;
  std::size_t budget_ = 2 * MiB;  // Of payloads, so that an input is soon done.
  bool answering_ = true;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Input input(data, size);
  Node node;
  Host host(node, input);
  while (input.remaining_bytes() > 0) host.attack();
  host.finish();
  return 0;
}

}  // namespace ferry::fuzz
