#include "store/etcd_meeting.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <optional>
#include <set>
#include <thread>

namespace ferry {
namespace {

const std::string kRoot = "/ferry/";
constexpr Duration kPollEvery = 100ms, kSayWaitingAfter = 10s, kRenewEvery = 30s;
constexpr Duration kRefusalStays = 2s, kTidyLimit = 5s;

struct Answer {
  std::uint32_t machine = 0;
  std::string shape, signature, ticket;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Answer, machine, shape, signature, ticket)

struct Announcement {
  std::int64_t lease = 0, revision = 0;
  std::string shape, signature;
  std::set<std::string> tickets;  // Empty until machine 0 has decided.
  std::string refusal;            // Why the job does not start.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Announcement, lease, revision, shape, signature, tickets, refusal)

template <class Record>
Record decode(const EtcdClient::Entry& entry) try {
  return nlohmann::json::parse(entry.value).get<Record>();
} catch (const nlohmann::json::exception&) {
  throw std::runtime_error(fmt::format("the etcd key {} was not written by this version of ferry", entry.key));
}

std::string run_prefix(const std::string& job, std::int64_t lease) {
  return fmt::format("{}{}/{:016x}/", kRoot, job, lease);
}

class Attendee {
 public:
  explicit Attendee(const Meeting& meeting) : meeting_(meeting), etcd_(meeting.access, meeting.machine) {}

  Admission host() {
    open(insist([&] { return etcd_.grant_lease(EtcdRun::kLeaseLife); }), 0);
    try {
      run_.revision = insist([&] { return etcd_.put(run_.head(), "", run_.lease); });
      Announcement announcement{run_.lease, run_.revision, shape(), signature()};
      announce(job_prefix_ + "run", announcement);
      hand_in_answer();
      gather(announcement);
      announce(run_.prefix + "decision", announcement);
      if (announcement.refusal.empty()) return admission();
      std::this_thread::sleep_for(kRefusalStays);
      throw std::runtime_error(announcement.refusal);
    } catch (...) {
      remove_run(meeting_.access, run_, kTidyLimit);
      throw;
    }
  }

  Admission attend() try {
    for (;; pause()) {
      const auto announcement = read_announcement();
      if (!announcement && run_.lease) throw std::runtime_error("machine 0 has left before the job could start here");
      if (announcement && announcement->tickets.contains(ticket_)) {
        if (!announcement->refusal.empty()) throw std::runtime_error(announcement->refusal);
        return admission();
      }
      const bool is_open = announcement && announcement->tickets.empty();
      if (is_open && announcement->lease != run_.lease) {
        open(announcement->lease, announcement->revision);
        hand_in_answer();
      }
      if (!is_late() && !should_say_waiting()) continue;
      std::string absent = is_open ? absentees(read_answers()) : "";
      if (absent.empty()) absent = "machine 0";
      if (is_late())
        throw std::runtime_error(never_came(absent) +
                                 (announcement && !is_open ? "; if the job is running already, use --rejoin" : ""));
      spdlog::warn("waiting for {}", absent);
    }
  } catch (...) {
    withdraw_answer();
    throw;
  }

  Admission rejoin() {
    const auto announcement = read_announcement();
    if (!announcement || announcement->tickets.empty() || !announcement->refusal.empty())
      throw std::runtime_error(fmt::format("no job named {} is running, so there is nothing to rejoin", meeting_.job));
    open(announcement->lease, announcement->revision);
    const std::string objection = objection_to({0, announcement->shape, announcement->signature});
    if (!objection.empty()) throw std::runtime_error(objection);
    return admission();
  }

  void publish(const EtcdRun& run, const std::string& text) {
    insist([&] { etcd_.put(fmt::format("{}contacts/{}", run.prefix, meeting_.machine), text, run.lease); });
  }

 private:
  std::string prefix_of(std::int64_t lease) const { return run_prefix(meeting_.job, lease); }
  void open(std::int64_t lease, std::int64_t revision) { run_ = {prefix_of(lease), lease, revision}; }
  std::string shape() const { return fmt::format("--machines {} {}", meeting_.machines, meeting_.shape); }
  std::string signature() const {
    std::string hex;
    for (const std::byte byte : meeting_.secret.sign(std::as_bytes(std::span(run_.prefix))))
      hex += fmt::format("{:02x}", unsigned(byte));
    return hex;
  }
  Admission admission() const { return {run_, etcd_.local_address()}; }

  void gather(Announcement& announcement) {
    for (Instant renewed = Clock::now();; pause()) {
      const std::vector<Answer> answers = read_answers();
      std::set<std::uint32_t> machines;
      for (const Answer& answer : answers) {
        if (announcement.refusal.empty()) announcement.refusal = objection_to(answer);
        if (!machines.insert(answer.machine).second)
          announcement.refusal = fmt::format("two launchers were both given --machine {}", answer.machine);
      }
      const std::string absent = absentees(answers);
      if (announcement.refusal.empty() && !absent.empty() && is_late()) announcement.refusal = never_came(absent);
      if (absent.empty() || !announcement.refusal.empty()) {
        for (const Answer& answer : answers) announcement.tickets.insert(answer.ticket);
        return;
      }
      if (should_say_waiting()) spdlog::warn("waiting for {}", absent);
      if (Clock::now() - renewed < kRenewEvery) continue;
      insist([&] { etcd_.renew_lease(run_.lease); });
      renewed = Clock::now();
    }
  }

  std::string objection_to(const Answer& answer) const {
    if (answer.shape != shape())
      return fmt::format("the machines disagree: machine {} has {}, but machine {} has {}", meeting_.machine, shape(),
                         answer.machine, answer.shape);
    if (answer.signature != signature())
      return fmt::format("machines {} and {} have different secret files", meeting_.machine, answer.machine);
    return "";
  }

  std::string absentees(const std::vector<Answer>& answers) const {
    std::set<std::uint32_t> absent;
    for (std::uint32_t machine = 0; machine < meeting_.machines; ++machine) absent.insert(machine);
    for (const Answer& answer : answers) absent.erase(answer.machine);
    if (absent.empty()) return "";
    return fmt::format("machine{} {}", absent.size() > 1 ? "s" : "", fmt::join(absent, ", "));
  }

  std::string never_came(const std::string& who) const {
    return fmt::format("{} of job {} did not turn up within {:g} s (--start-timeout)", who, meeting_.job,
                       meeting_.limit / 1.0s);
  }

  std::string answers_prefix() const { return run_.prefix + "machines/"; }

  void announce(const std::string& key, const Announcement& announcement) {
    insist([&] { etcd_.put(key, nlohmann::json(announcement).dump(), run_.lease); });
  }

  // The decision has a key of its own, because a try at the first announcement may land after it.
  std::optional<Announcement> read_announcement() {
    const auto opened = insist([&] { return etcd_.get(job_prefix_ + "run"); }).entries;
    if (opened.empty()) return {};
    const auto announcement = decode<Announcement>(opened.front());
    const auto decided = insist([&] { return etcd_.get(prefix_of(announcement.lease) + "decision"); }).entries;
    return decided.empty() ? announcement : decode<Announcement>(decided.front());
  }

  void hand_in_answer() {
    const nlohmann::json answer = Answer{meeting_.machine, shape(), signature(), ticket_};
    insist([&] { etcd_.put(answers_prefix() + ticket_, answer.dump(), run_.lease); });
  }

  void withdraw_answer() try {
    if (run_.lease) etcd_.erase(answers_prefix() + ticket_);
  } catch (const EtcdError& error) {
    spdlog::debug("{}", error.what());  // The others then miss this machine's nodes, and say so.
  }

  std::vector<Answer> read_answers() {
    std::vector<Answer> answers;
    for (const auto& entry : insist([&] { return etcd_.list(answers_prefix()); }).entries)
      answers.push_back(decode<Answer>(entry));
    return answers;
  }

  // Tries until the limit, and every member at least once. Members may be set up differently, so all must refuse.
  template <class Request>
  std::invoke_result_t<Request> insist(Request request) {
    for (std::size_t tries = 1;; ++tries, pause()) {
      try {
        return request();
      } catch (const EtcdError& error) {
        if (error.kind == EtcdError::Kind::no_lease)
          throw std::runtime_error("the job has ended before it could start");
        if (tries >= meeting_.access.urls.size() && (is_late() || error.kind == EtcdError::Kind::refused)) throw;
        if (should_say_waiting()) spdlog::warn("waiting for {}", error.what());
      }
    }
  }

  void pause() const {
    if (meeting_.is_interrupted()) throw std::runtime_error("interrupted while waiting for the job to start");
    std::this_thread::sleep_for(kPollEvery);
  }
  bool is_late() const { return Clock::now() - began_ > meeting_.limit; }
  bool should_say_waiting() { return Clock::now() - began_ > kSayWaitingAfter && !std::exchange(said_waiting_, true); }

  const Meeting& meeting_;
  const std::string job_prefix_ = kRoot + meeting_.job + "/";
  const std::string ticket_ = Secret::random_text().substr(0, 16);
  const Instant began_ = Clock::now();
  EtcdClient etcd_;
  EtcdRun run_;
  bool said_waiting_ = false;
};

}  // namespace

Admission meet(const Meeting& meeting) {
  Attendee attendee(meeting);
  return meeting.machine == 0 ? attendee.host() : attendee.attend();
}

Admission find_running_job(const Meeting& meeting) { return Attendee(meeting).rejoin(); }

void publish_contact(const Meeting& meeting, const EtcdRun& run, const std::string& text) {
  Attendee(meeting).publish(run, text);
}

std::map<std::string, std::vector<std::string>> published_contacts(const EtcdAccess& access, const std::string& job) {
  EtcdClient etcd(access, 0);
  for (std::size_t tries = 1;; ++tries) try {
      std::map<std::string, std::vector<std::string>> texts;
      for (const auto& entry : (job.empty() ? etcd.list(kRoot) : etcd.get(kRoot + job + "/run")).entries) {
        const std::string name = entry.key.substr(kRoot.size(), entry.key.find('/', kRoot.size()) - kRoot.size());
        if (entry.key != kRoot + name + "/run") continue;
        for (const auto& contact : etcd.list(run_prefix(name, decode<Announcement>(entry).lease) + "contacts/").entries)
          texts[name].push_back(contact.value);
      }
      return texts;
    } catch (const EtcdError&) {
      if (tries > access.urls.size()) throw;
    }
}

bool remove_run(const EtcdAccess& access, const EtcdRun& run, Duration limit) {
  EtcdClient etcd(access, 0);
  for (const Instant until = Clock::now() + limit; Clock::now() < until; std::this_thread::sleep_for(kPollEvery)) {
    try {
      etcd.revoke_lease(run.lease);
      return true;
    } catch (const EtcdError& error) {
      if (error.kind == EtcdError::Kind::no_lease) return true;
    }
  }
  return false;
}

}  // namespace ferry
