#include "inspect/inquiry.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <fstream>
#include <list>

#include "base/debug/check.h"
#include "inspect/diagnosis.h"
#include "inspect/processes.h"
#include "inspect/survey.h"
#include "net/socket.h"
#include "net/sources.h"
#include "net/strangers.h"

namespace ferry::inspect {
namespace {

constexpr Duration kAnswerWithin = 3s;
constexpr Duration kAskWithin = 10s;
constexpr int kMostCalls = 3;  // To a launcher that greets and gives no answer, since damage may be the cause.
constexpr char kFileName[] = "ferry-contacts", kPurpose[] = "a key for observers";

// It names the launcher, so that whoever listens at the port of a machine that has left cannot pass it on to another.
struct Question {
  Endpoint to;
  enum class Kind : std::uint32_t { look, order, stay, note } kind;
  DrainOrder order;  // To stay, it names the caller's first node.
  std::uint32_t note_bytes;
  std::array<std::byte, 256> note;
};
static_assert(std::has_unique_object_representations_v<Question>);

using Kind = Question::Kind;
constexpr std::size_t kQuestionBytes = sizeof(Question) + Secret::kAroundABox;

Secret secret_of(const Contact& contact, Kind kind) {
  return Secret(kind == Kind::look ? contact.key : contact.order_key, kPurpose);
}

// The launcher's side of one connection. Its socket is readable only once all of the question has come, or never will.
struct Caller {
  Caller(Fd accepted, Sources& sources) : socket(std::move(accepted)), source(sources.of(socket)) {
    const int whole = kQuestionBytes;
    setsockopt(socket.get(), SOL_SOCKET, SO_RCVLOWAT, &whole, sizeof whole);
    send(socket.get(), &nonce, sizeof nonce, MSG_NOSIGNAL);
  }
  Fd socket;
  Sources::Source source;  // Until it has asked.
  const Nonce nonce = random_nonce();
  const Instant overdue = Clock::now() + kAskWithin;
  std::uint32_t first_node = 0;  // If it stays.
};

// A machine that loses power closes nothing. Two may stay for each, since a launcher that was replaced may be alive.
void drop_third_newest(std::list<Caller>& staying, std::uint32_t first_node) {
  if (std::ranges::count(staying, first_node, &Caller::first_node) > 2)
    staying.erase(std::ranges::find(staying, first_node, &Caller::first_node));
}

// Waits for nobody who has no key. Returns whether the caller may stay.
bool answer(Caller& caller, const Contact& self, const Respondent::Listener& listener) try {
  const int socket = caller.socket.get();
  std::byte asked[kQuestionBytes];
  if (recv(socket, asked, sizeof asked, 0) != sizeof asked) return false;
  const auto look = secret_of(self, Kind::look).decrypt(asked, caller.nonce);
  const Secret secret = secret_of(self, look ? Kind::look : Kind::order);
  const auto plain = look ? look : secret.decrypt(asked, caller.nonce);
  if (!plain) return false;
  const auto question = load<Question>(plain->data());
  if (question.to != self.endpoint || (look && question.kind != Kind::look)) return false;
  caller.first_node = question.order.node;
  if (question.kind == Kind::stay) return true;
  if (question.kind == Kind::note) {
    listener.on_note(Bytes(question.note).first(std::min<std::size_t>(question.note_bytes, question.note.size())));
    return false;
  }
  if (question.kind == Kind::order) listener.on_order(question.order);
  const timeval patience{.tv_sec = 1};
  fcntl(socket, F_SETFL, 0);
  setsockopt(socket, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
  for (const Snapshot& job : survey({.launcher = getpid()}).jobs) {
    if (question.kind == Kind::order) deliver(question.order, job);
    std::string packed;
    nlohmann::json::to_msgpack(job, packed);
    const std::vector<std::byte> box = secret.encrypt(std::as_bytes(std::span(packed)), asked);
    send(socket, box.data(), box.size(), MSG_NOSIGNAL);
  }
  return false;
} catch (const std::exception& error) {
  spdlog::debug("cannot answer an observer: {}", error.what());
  return false;
}

// The observer's side of one connection.
struct Call {
  Secret secret;
  Question question;
  std::uint32_t first_node;
  int number = 1;
  Fd socket = dial_tcp(question.to);
  int dial_error = socket ? 0 : errno;
  std::vector<std::byte> asked, received;

  // Returns whether it has ended.
  bool advance(Snapshot& seen) {
    std::byte part[64 * KiB];
    const ssize_t size = recv(socket.get(), part, sizeof part, 0);
    if (size < 0 && errno == EAGAIN) return false;
    const int error = socket ? errno : dial_error;
    if (size == 0 || error == ECONNREFUSED || error == ECONNRESET) seen.out_of_reach.erase(first_node);
    if (size <= 0) return end(seen);
    received.insert(received.end(), part, part + size);
    if (asked.empty() && received.size() >= sizeof(Nonce)) {
      // With a longer context, a question could pass for the answer to another.
      asked = secret.encrypt(bytes_of(question), Bytes(received).first(sizeof(Nonce)));
      received.clear();
      send(socket.get(), asked.data(), asked.size(), MSG_NOSIGNAL);
    }
    return false;
  }

  bool end(Snapshot& seen) {
    if (const auto packed = secret.decrypt(received, asked)) {
      const std::string_view text(reinterpret_cast<const char*>(packed->data()), packed->size());
      seen.merge(nlohmann::json::from_msgpack(text).get<Snapshot>());
    } else if (!asked.empty() && number < kMostCalls) {
      *this = Call{secret, question, first_node, number + 1};
      seen.out_of_reach.insert(first_node);
      return false;
    }
    return true;
  }
};

// That others miss a node does not say why. Its launcher may still tell.
bool is_complete(const Snapshot& job) {
  for (std::uint32_t node = 0; node < job.view.nodes; ++node)
    if (!job.nodes.contains(node) && health_of(job, node) <= Health::silent) return false;
  return !job.nodes.empty();
}

bool ask_once_greeted(int socket, const Contact& contact, Kind kind, Bytes note, std::uint32_t from = 0) {
  Nonce nonce;
  if (recv(socket, &nonce, sizeof nonce, MSG_PEEK) != sizeof nonce) return false;
  recv(socket, &nonce, sizeof nonce, 0);  // With unread bytes, closing would reset the call.
  Question question{contact.endpoint, kind, {from}, std::uint32_t(note.size())};
  FERRY_CHECK(note.size() <= question.note.size());
  std::ranges::copy(note, question.note.begin());
  const std::vector<std::byte> box = secret_of(contact, kind).encrypt(bytes_of(question), nonce);
  return send(socket, box.data(), box.size(), MSG_NOSIGNAL) == std::ssize(box);
}

}  // namespace

std::string order_key_from(const Secret& secret) { return secret.derive("a key for orders"); }

Respondent::Respondent(Endpoint listen, std::uint32_t first_node, std::uint32_t machines, const Secret& secret)
    : listener_(listen_tcp(listen)),
      file_(or_throw(memfd_create(kFileName, MFD_CLOEXEC), "memfd_create")),
      contact_{first_node, local_endpoint(listener_.get()), secret.derive(kPurpose), order_key_from(secret)},
      most_callers_(most_strangers(kSharesOfOtherPort) + 2 * machines),
      thread_(std::bind_front(&Respondent::run, this)) {}

void Respondent::introduce(std::uint32_t first_node, Endpoint endpoint) {
  const std::string line =
      nlohmann::json(Contact{first_node, endpoint, contact_.key, contact_.order_key}).dump() + '\n';
  if (write(file_.get(), line.data(), line.size()) < 0) spdlog::debug("observers will not see node {}", first_node);
}

void Respondent::pass_on_to(Listener listener) {
  const std::lock_guard lock(mutex_);
  passes_on_to_ = std::move(listener);
}

void Respondent::run(std::stop_token stop) {
  const std::stop_callback wake(stop, [this] { shutdown(listener_.get(), SHUT_RDWR); });
  Sources sources;
  std::list<Caller> callers;  // Who have yet to ask, oldest first.
  std::list<Caller> staying;
  while (!stop.stop_requested()) {
    std::vector<pollfd> sockets;
    for (const auto* some : {&staying, &callers})
      for (const Caller& caller : *some) sockets.push_back({caller.socket.get(), POLLIN});
    sockets.push_back({listener_.get(), POLLIN});
    poll(sockets.data(), sockets.size(), callers.empty() ? -1 : 1000);
    auto ready = sockets.begin();
    staying.remove_if([&](const Caller&) { return ready++->revents != 0; });
    for (auto next = callers.begin(); next != callers.end(); ++ready) {
      const auto caller = next++;
      if (ready->revents == 0) continue;
      if (const std::lock_guard lock(mutex_); answer(*caller, contact_, passes_on_to_)) {
        caller->source.reset();
        staying.splice(staying.end(), callers, caller);
        drop_third_newest(staying, caller->first_node);
      } else {
        callers.erase(caller);
      }
    }
    if (Fd accepted = accept_tcp(listener_.get())) callers.emplace_back(std::move(accepted), sources);
    if (callers.size() > most_callers_) callers.erase(Sources::first_to_go(callers, &Caller::source));
    while (!callers.empty() && Clock::now() > callers.front().overdue) callers.pop_front();
  }
}

bool ask_to_stay(int socket, const Contact& contact, std::uint32_t from) {
  return ask_once_greeted(socket, contact, Kind::stay, {}, from);
}

bool tell(int socket, const Contact& contact, Bytes note) {
  return ask_once_greeted(socket, contact, Kind::note, note);
}

// A later line is of a machine that has rejoined.
Contacts contacts_known_to(pid_t launcher) {
  Contacts contacts;
  const Fd file = open_memory_file(launcher, kFileName);
  std::ifstream lines(fmt::format("/proc/self/fd/{}", file.get()));
  for (std::string line; std::getline(lines, line) && !lines.eof();) {
    const auto contact = nlohmann::json::parse(line).get<Contact>();
    contacts[contact.first_node] = contact;
  }
  return contacts;
}

Snapshot inquire(const Contacts& contacts, Snapshot seen, const std::optional<DrainOrder>& order) try {
  const Kind kind = order ? Kind::order : Kind::look;
  std::list<Call> calls;
  for (const auto& [node, contact] : contacts) {
    if (is_complete(seen)) break;
    calls.push_back({secret_of(contact, kind), {contact.endpoint, kind, order.value_or(DrainOrder{})}, node});
    seen.out_of_reach.insert(node);
  }
  for (const Instant until = Clock::now() + kAnswerWithin;
       !calls.empty() && !is_complete(seen) && Clock::now() < until;) {
    std::vector<pollfd> sockets;
    for (const Call& call : calls) sockets.push_back({call.socket.get(), POLLIN});
    poll(sockets.data(), sockets.size(), 100);
    calls.remove_if([&](Call& call) { return call.advance(seen); });
  }
  for (std::uint32_t node = 0; node < seen.view.nodes; ++node)
    if (const auto next = contacts.upper_bound(node);
        next != contacts.begin() && health_of(seen, node) == Health::silent)
      seen.addresses[node] = std::prev(next)->second.endpoint.address;
  return seen;
} catch (const nlohmann::json::exception&) {
  throw std::runtime_error("the job runs another version of ferry");
}

}  // namespace ferry::inspect
