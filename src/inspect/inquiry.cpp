#include "inspect/inquiry.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <fstream>
#include <list>

#include "inspect/diagnosis.h"
#include "inspect/processes.h"
#include "inspect/survey.h"
#include "net/socket.h"
#include "net/strangers.h"

namespace ferry::inspect {
namespace {

constexpr Duration kAnswerWithin = 3s;
constexpr Duration kAskWithin = 10s;
constexpr char kFileName[] = "ferry-contacts", kPurpose[] = "a key for observers";

// It names the launcher, so that whoever listens at the port of a machine that has left cannot pass it on to another.
struct Question {
  Nonce nonce;
  Endpoint to;
  enum class Kind : std::uint32_t { look, order, stay, note } kind;
  DrainOrder order;  // To stay, it names the caller's first node.
};

using Kind = Question::Kind;

struct SignedQuestion {
  Question question;
  Signature signature;
};

// An answer is signed with the question before it.
std::string transcript(const SignedQuestion& asked, std::string_view packed) {
  return std::string(reinterpret_cast<const char*>(&asked), sizeof asked).append(packed);
}

Secret secret_of(const Contact& contact, Kind kind) {
  return Secret(kind == Kind::look ? contact.key : contact.order_key, kPurpose);
}

// The launcher's side of one connection. Its socket is readable only once all of the question has come, or never will.
struct Caller {
  explicit Caller(Fd accepted) : socket(std::move(accepted)) {
    const int whole = sizeof(SignedQuestion);
    setsockopt(socket.get(), SOL_SOCKET, SO_RCVLOWAT, &whole, sizeof whole);
    send(socket.get(), &nonce, sizeof nonce, MSG_NOSIGNAL);
  }
  Fd socket;
  const Nonce nonce = random_nonce();
  const Instant overdue = Clock::now() + kAskWithin;
  std::uint32_t first_node = 0;  // If it stays.
};

// A machine that loses power closes nothing. Two may stay for each, since a launcher that was replaced may be alive.
void drop_third_newest(std::list<Caller>& staying, std::uint32_t first_node) {
  if (std::ranges::count(staying, first_node, &Caller::first_node) > 2)
    staying.erase(std::ranges::find(staying, first_node, &Caller::first_node));
}

// Waits for nobody who has not signed. Returns whether the caller may stay.
bool answer(Caller& caller, const Contact& self, const Respondent::Listener& listener) try {
  const int socket = caller.socket.get();
  SignedQuestion asked;
  if (recv(socket, &asked, sizeof asked, 0) != sizeof asked) return false;
  const Question& question = asked.question;
  const Secret secret = secret_of(self, question.kind);
  if (question.nonce != caller.nonce || question.to != self.endpoint ||
      !secret.verify(bytes_of(question), asked.signature))
    return false;
  caller.first_node = question.order.node;
  if (question.kind == Kind::stay) return true;
  if (question.kind == Kind::note) {
    std::array<std::byte, 256> note;
    listener.on_note(Bytes(note).first(std::max<ssize_t>(recv(socket, note.data(), note.size(), 0), 0)));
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
    const Signature signature = secret.sign(std::as_bytes(std::span<const char>(transcript(asked, packed))));
    send(socket, &signature, sizeof signature, MSG_NOSIGNAL);
    send(socket, packed.data(), packed.size(), MSG_NOSIGNAL);
  }
  return false;
} catch (const std::exception& error) {
  spdlog::debug("cannot answer an observer: {}", error.what());
  return false;
}

// The observer's side of one connection.
struct Call {
  Fd socket;
  Secret secret;
  SignedQuestion asked;
  bool has_asked = false;
  std::string received;

  // Returns whether it has ended.
  bool advance(Snapshot& seen) {
    char part[64 * KiB];
    const ssize_t size = recv(socket.get(), part, sizeof part, 0);
    if (size < 0) return errno != EAGAIN;
    received.append(part, size);
    if (!has_asked && received.size() == sizeof(Nonce)) {
      asked.question.nonce = load<Nonce>(received.data());
      asked.signature = secret.sign(bytes_of(asked.question));
      send(socket.get(), &asked, sizeof asked, MSG_NOSIGNAL);
      received.clear();
      has_asked = true;
    }
    if (size > 0 || received.size() < sizeof(Signature)) return size == 0;
    const std::string_view packed = std::string_view(received).substr(sizeof(Signature));
    if (secret.verify(std::as_bytes(std::span<const char>(transcript(asked, packed))),
                      load<Signature>(received.data())))
      seen.merge(nlohmann::json::from_msgpack(packed).get<Snapshot>());
    return true;
  }
};

bool is_complete(const Snapshot& job) {
  for (std::uint32_t node = 0; node < job.view.nodes; ++node)
    if (!job.nodes.contains(node) && health_of(job, node) < Health::silent) return false;
  return !job.nodes.empty();
}

bool ask_once_greeted(int socket, const Contact& contact, Kind kind, Bytes note, std::uint32_t from = 0) {
  SignedQuestion asked{{.to = contact.endpoint, .kind = kind, .order = {from}}};
  if (recv(socket, &asked.question.nonce, sizeof(Nonce), MSG_PEEK) != sizeof(Nonce)) return false;
  recv(socket, &asked.question.nonce, sizeof(Nonce), 0);  // With unread bytes, closing would reset the call.
  asked.signature = secret_of(contact, kind).sign(bytes_of(asked.question));
  const std::string whole = transcript(asked, {reinterpret_cast<const char*>(note.data()), note.size()});
  return send(socket, whole.data(), whole.size(), MSG_NOSIGNAL) == std::ssize(whole);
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
        staying.splice(staying.end(), callers, caller);
        drop_third_newest(staying, caller->first_node);
      } else {
        callers.erase(caller);
      }
    }
    if (Fd accepted = accept_tcp(listener_.get())) callers.emplace_back(std::move(accepted));
    while (!callers.empty() && (callers.size() > most_callers_ || Clock::now() > callers.front().overdue))
      callers.pop_front();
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
  for (const auto& [node, contact] : contacts)
    if (!is_complete(seen))
      calls.push_back({dial_tcp(contact.endpoint),
                       secret_of(contact, kind),
                       {{{}, contact.endpoint, kind, order.value_or(DrainOrder{})}}});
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
