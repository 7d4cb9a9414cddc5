#include "store/meeting.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <map>
#include <thread>

#include "net/secret.h"

namespace ferry {
namespace {

constexpr Duration kPollEvery = 100ms, kSayWaitingAfter = 10s, kSeeOffLimit = 10s;

std::uint32_t machine_of(const std::string& ticket) { return std::atoi(ticket.c_str()); }

}  // namespace

void StartWait::pause(const std::function<std::string()>& for_whom) {
  if (is_interrupted_()) throw std::runtime_error("interrupted while waiting for the job to start");
  if (Clock::now() - began_ > kSayWaitingAfter && !std::exchange(has_told_, true))
    spdlog::warn("waiting for {}", for_whom());
  std::this_thread::sleep_for(kPollEvery);
}

Meeting::Meeting(MeetingPlace& place, MeetingTerms terms)
    : place_(place),
      terms_(std::move(terms)),
      shape_(fmt::format("--machines {} {}", terms_.machines, terms_.shape)),
      ticket_(fmt::format("{}-{}", terms_.machine, random_name())) {}

Meeting::Json Meeting::meet(const Json& offer, const Decide& decide) {
  return terms_.machine == 0 ? host(offer, decide) : attend(offer);
}

Meeting::Json Meeting::host(const Json& offer, const Decide& decide) try {
  Call call{place_.open_run(), shape_, terms_.proof};
  answer(call.run, offer);
  place_.write_call(call);

  const std::vector<Json> offers = gather(call);
  try {
    if (call.refusal.empty()) call.decision = decide(offers);
  } catch (const Refusal& refusal) {
    call.refusal = refusal.what();
  }
  call.signature = signature_of(call);
  place_.write_call(call);
  if (call.refusal.empty()) return call.decision;
  leave();
  see_off([](std::uint32_t) { return true; });
  throw std::runtime_error(call.refusal);
} catch (...) {
  remove();
  throw;
}

// Ends with the tickets in the call, and with a refusal unless every machine has made its offer. Only the answers that
// are still there count, so a launcher that was interrupted can be started again.
std::vector<Meeting::Json> Meeting::gather(Call& call) {
  std::map<std::string, std::optional<std::string>> texts;  // By ticket.
  std::map<std::uint32_t, Json> offers;
  for (;; offers.clear(), call.tickets.clear()) {
    for (const std::string& ticket : place_.tickets(run_)) {
      if (!texts[ticket]) texts[ticket] = place_.read_answer(run_, ticket);
      if (!texts[ticket]) continue;
      const Json answer = Json::parse(*texts[ticket]);
      const std::uint32_t machine = machine_of(ticket);
      call.tickets.insert(ticket);
      if (call.refusal.empty()) call.refusal = objection_to(machine, answer.at("shape"), answer.value("proof", ""));
      if (!offers.emplace(machine, answer.at("offer")).second)
        call.refusal = fmt::format("two launchers were both given --machine {}", machine);
    }
    if (offers.size() == terms_.machines || !call.refusal.empty()) break;
    if (const std::string absent = wait_.is_late() ? absentees() : ""; !absent.empty()) {
      call.refusal = never_came(absent);
      break;
    }
    wait_.pause([this] { return absentees() + '.' + place_.advice(); });
  }
  std::vector<Json> in_order;
  for (const auto& [machine, offer] : offers) in_order.push_back(offer);
  return in_order;
}

Meeting::Json Meeting::attend(const Json& offer) {
  while (true) {
    const std::optional<Call> call = place_.read_call();
    if (call && call->tickets.contains(ticket_)) {
      if (!call->refusal.empty()) throw std::runtime_error(call->refusal);
      return decision_in(*call);
    }
    const bool is_open = call && call->tickets.empty();
    // An earlier launcher of this machine may have been killed. If it is alive it answers again, and there are two.
    if (is_open && call->run != run_) remove_earlier_answers(call->run);
    if (is_open && (call->run != run_ || !place_.read_answer(run_, ticket_))) answer(call->run, offer);
    const auto who = [&] {
      const std::string absent = is_open ? absentees() : "";
      return absent.empty() ? "machine 0" : absent;
    };
    if (wait_.is_late()) throw std::runtime_error(never_came(who()));
    wait_.pause([&] { return who() + '.' + place_.advice(); });
  }
}

Meeting::Json Meeting::rejoin() {
  const std::optional<Call> call = place_.read_decided_call();
  if (!call)
    throw std::runtime_error(fmt::format("no job named {} is running, so there is nothing to rejoin", terms_.job));
  if (const std::string objection = objection_to(0, call->shape, call->proof); !objection.empty())
    throw std::runtime_error(objection);
  const Json decision = decision_in(*call);
  answer(call->run, nullptr);
  return decision;
}

void Meeting::revise(const Json& decision) const {
  std::optional<Call> call = place_.read_decided_call();
  if (!call || call->run != run_) return;
  call->decision = decision;
  call->signature = signature_of(*call);
  place_.write_call(*call);
}

Meeting::Json Meeting::decision() const try {
  const std::optional<Call> call = place_.read_decided_call();
  return call && call->run == run_ ? call->decision : Json();
} catch (const std::runtime_error&) {
  return {};
}

void Meeting::answer(const std::string& run, const Json& offer) {
  leave();
  run_ = run;
  place_.write_answer(run_, ticket_, Json{{"shape", shape_}, {"proof", terms_.proof}, {"offer", offer}}.dump());
}

void Meeting::remove_earlier_answers(const std::string& run) {
  for (const std::string& ticket : place_.tickets(run))
    if (machine_of(ticket) == terms_.machine && ticket != ticket_) place_.remove_answer(run, ticket);
}

// It covers the tickets, so the decision of an earlier run cannot be passed off as that of this one.
std::string Meeting::signature_of(const Call& call) const {
  if (terms_.signing_key.empty()) return "";
  return Secret(terms_.signing_key, call.run).derive(Json::array({call.shape, call.tickets, call.decision}).dump());
}

Meeting::Json Meeting::decision_in(const Call& call) const {
  if (call.signature != signature_of(call))
    throw std::runtime_error("somebody without the job's secret has changed its meeting");
  return call.decision;
}

void Meeting::leave() {
  if (!run_.empty()) place_.remove_answer(run_, ticket_);
}

void Meeting::see_off(const std::function<bool(std::uint32_t)>& expected) const {
  const Instant until = Clock::now() + kSeeOffLimit;
  while (Clock::now() < until && std::ranges::any_of(place_.tickets(run_), expected, machine_of))
    std::this_thread::sleep_for(kPollEvery / 4);
}

void Meeting::see_off(const std::function<bool(std::uint32_t)>& expected, Duration limit) const {
  const Instant until = Clock::now() + limit;
  while (Clock::now() < until && !terms_.is_interrupted() &&
         std::ranges::any_of(place_.tickets(run_), expected, machine_of))
    std::this_thread::sleep_for(kPollEvery / 4);
}

void Meeting::remove() const {
  if (!run_.empty()) place_.remove_run(run_);
}

std::string Meeting::objection_to(std::uint32_t machine, const std::string& shape, const std::string& proof) const {
  if (shape != shape_)
    return fmt::format("the machines disagree: machine {} has {}, but machine {} has {}", terms_.machine, shape_,
                       machine, shape);
  if (proof != terms_.proof)
    return fmt::format("machines {} and {} have different secret files", terms_.machine, machine);
  return "";
}

std::string Meeting::absentees() const {
  std::set<std::uint32_t> absent;
  for (std::uint32_t machine = 0; machine < terms_.machines; ++machine) absent.insert(machine);
  for (const std::string& ticket : place_.tickets(run_)) absent.erase(machine_of(ticket));
  if (absent.empty()) return "";
  return fmt::format("machine{} {}", absent.size() > 1 ? "s" : "", fmt::join(absent, ", "));
}

std::string Meeting::never_came(const std::string& who) const {
  return fmt::format("{} of job {} did not turn up within {:g} s (--start-timeout).{}{}", who, terms_.job,
                     terms_.limit / 1.0s, place_.advice(),
                     place_.read_decided_call() ? " If the job is running already, use --rejoin." : "");
}

}  // namespace ferry
