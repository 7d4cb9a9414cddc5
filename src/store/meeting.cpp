#include "store/meeting.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <map>
#include <thread>

#include "core/arrival/programs.h"
#include "net/secret.h"

namespace ferry {
namespace {

constexpr Duration kPollEvery = 100ms, kSayWaitingAfter = 10s, kSeeOffLimit = 10s;
constexpr Duration kSameBatch = 1s;  // A job that may grow does not start while machines follow each other so closely.

std::uint32_t machine_of(const std::string& ticket) { return std::atoi(ticket.c_str()); }
std::string ticket_of(std::uint32_t machine, const std::string& name) { return fmt::format("{}-{}", machine, name); }

}  // namespace

std::string MeetingTerms::whole_shape() const {
  return fmt::format("--machines {}{} {}", least > 0 ? fmt::format("{}..", least) : "", machines, shape);
}

std::string MeetingTerms::nothing_to_rejoin() const {
  return fmt::format("no job named {} is running, so there is nothing to rejoin", job);
}

std::string MeetingTerms::objection_to_shape(std::uint32_t other, const std::string& its_shape) const {
  if (its_shape == whole_shape()) return "";
  return fmt::format("the machines disagree: machine {} has {}, but machine {} has {}", machine, whole_shape(), other,
                     its_shape);
}

bool MeetingPlace::Call::has_ticket(std::uint32_t machine, const std::string& name) const {
  return tickets.contains(ticket_of(machine, name));
}

void to_json(nlohmann::json& json, const MeetingPlace::Call& call) {
  json = {{"run", call.run},
          {"shape", call.shape},
          {"proof", call.proof},
          {"tickets", call.tickets},
          {"refusal", call.refusal},
          {"decision", call.decision},
          {"signature", call.signature},
          {"programs", call.programs},
          {"turned_away", call.turned_away},
          {"superseded", call.superseded},
          {"decided_at", call.decided_at}};
}

// Of another version's call, it needs only enough to say that the versions differ.
void from_json(const nlohmann::json& json, MeetingPlace::Call& call) {
  call = {json.at("run"),     json.at("shape"),    json.at("proof"),     json.at("tickets"),
          json.at("refusal"), json.at("decision"), json.at("signature"), json.value("programs", call.programs)};
  call.turned_away = json.value("turned_away", call.turned_away);
  call.superseded = json.value("superseded", call.superseded);
  call.decided_at = json.value("decided_at", call.decided_at);
}

void StartWait::pause(const std::function<std::string()>& for_whom) {
  if (is_interrupted_()) throw std::runtime_error("interrupted while waiting for the job to start");
  if (Clock::now() - began_ > kSayWaitingAfter && !std::exchange(has_told_, true))
    spdlog::warn("waiting for {}", for_whom());
  std::this_thread::sleep_for(kPollEvery);
}

Meeting::Meeting(MeetingPlace& place, MeetingTerms terms)
    : place_(place),
      terms_(std::move(terms)),
      shape_(terms_.whole_shape()),
      ticket_(ticket_of(terms_.machine, terms_.name.empty() ? random_name() : terms_.name)) {}

Meeting::Json Meeting::meet(const Json& offer, const Decide& decide, const HasEnded& has_ended) {
  return terms_.machine == 0 ? host(offer, decide, has_ended) : attend(offer);
}

Meeting::Json Meeting::host(const Json& offer, const Decide& decide, const HasEnded& has_ended) try {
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
  call.decided_at = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  if (terms_.gathering && call.refusal.empty()) terms_.gathering->before_decision(call);
  if (call.refusal.empty()) {
    for (const std::string& earlier : place_.supersede_runs_but(run_))
      if (has_ended(earlier, offers))
        place_.remove_run(earlier);
      else
        call.superseded.insert(earlier);
  }
  place_.write_call(call);
  if (call.refusal.empty()) return decision_in(call);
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
  Answers answers;
  const std::size_t least = terms_.least == 0 ? terms_.machines : terms_.least;
  for (Instant last_came;;) {
    const auto attendance = terms_.gathering ? terms_.gathering->attendance(run_) : Gathering::Attendance{{}, true};
    if (terms_.gathering && place_.read_call().value_or(Call{}).run != run_) throw StartOver();
    if (read_answers(answers, call, attendance)) last_came = Clock::now();
    const auto objections = objections_to(answers);
    if (!objections.empty() && !terms_.gathering) {
      call.refusal = objections.begin()->second;
      break;
    }
    for (const auto& objection : objections) answers.erase(call.turned_away.insert(objection).first->first);
    if (!objections.empty()) place_.write_call(call);

    const bool is_batch_over = Clock::now() - last_came >= kSameBatch || wait_.is_late();
    if (attendance.may_begin && answers.contains(ticket_) &&
        answers.size() >= (is_batch_over ? least : terms_.machines))
      break;
    if (!answers.contains(ticket_) && terms_.gathering) throw StartOver();
    std::vector<std::string> tickets;
    for (const auto& [ticket, answer] : answers) tickets.push_back(ticket);
    const std::string absent = absentees(tickets);
    if (wait_.is_late() && !absent.empty()) {
      if (terms_.gathering) throw std::runtime_error(never_came(absent));  // The others have limits of their own.
      call.refusal = never_came(absent);
      break;
    }
    wait_.pause([&] { return absent.empty() ? "more machines" : absent + '.' + place_.advice(); });
  }
  std::map<std::uint32_t, Json> offers;
  for (const auto& [ticket, answer] : answers) {
    call.tickets.insert(ticket);
    call.programs.insert(answer.value("program", ""));
    offers.emplace(machine_of(ticket), answer.at("offer"));
  }
  std::vector<Json> in_order;
  for (const auto& [machine, offer] : offers) in_order.push_back(offer);
  return in_order;
}

// Returns whether any is new. One that cannot be understood is removed, so that its launcher gives it again.
bool Meeting::read_answers(Answers& answers, const Call& call, const Gathering::Attendance& attendance) const {
  Answers before = std::exchange(answers, {});
  bool is_any_new = false;
  for (const std::string& ticket : place_.tickets(run_)) {
    const auto present = attendance.names.find(machine_of(ticket));
    const bool is_present = present != attendance.names.end() && ticket_of(present->first, present->second) == ticket;
    if ((terms_.gathering && !is_present) || call.turned_away.contains(ticket)) continue;
    if (answers.insert(before.extract(ticket)).inserted) continue;
    const std::optional<std::string> text = place_.read_answer(run_, ticket);
    if (!text) continue;
    Json answer = Json::parse(*text, nullptr, false);
    if (answer.contains("shape") && answer.contains("offer"))
      is_any_new |= answers.emplace(ticket, std::move(answer)).second;
    else
      place_.remove_answer(run_, ticket);
  }
  return is_any_new;
}

// By ticket. Machines that were given their numbers may run different commands, but not two versions of one.
std::map<std::string, std::string> Meeting::objections_to(const Answers& answers) const {
  std::map<std::string, std::string> objections;
  std::set<std::uint32_t> machines;
  std::set<std::string> programs, of_the_unnumbered;
  for (const auto& [ticket, answer] : answers) {
    const std::uint32_t machine = machine_of(ticket);
    const std::string program = answer.value("program", "");
    const bool has_number = answer.value("has_number", true);
    std::string objection = objection_to(machine, answer.at("shape"), answer.value("proof", ""));
    if (objection.empty() && !machines.insert(machine).second)
      objection = fmt::format("two launchers were both given --machine {}", machine);
    if (objection.empty() && is_other_version(programs, without_installed(program)))
      objection = fmt::format("machine {} differs: {}", machine, difference_from(programs, program));
    if (objection.empty() && !has_number && !of_the_unnumbered.empty())
      objection = difference_from(of_the_unnumbered, program);
    if (!objection.empty()) {
      objections[ticket] = objection;
      continue;
    }
    programs.insert(without_installed(program));
    if (!has_number) of_the_unnumbered.insert(program);
  }
  return objections;
}

Meeting::Json Meeting::attend(const Json& offer) {
  while (true) {
    std::optional<Call> call = place_.read_call();
    if (!run_.empty() && (!call || call->run != run_))  // A later call may hide the decision.
      if (auto decided = place_.read_decision(run_); decided && decided->tickets.contains(ticket_)) call = decided;
    if (call && call->turned_away.contains(ticket_)) throw std::runtime_error(call->turned_away.at(ticket_));
    if (call && call->tickets.contains(ticket_)) {
      if (!call->refusal.empty()) throw std::runtime_error(call->refusal);
      return decision_in(*call);
    }
    const bool is_open = call && call->tickets.empty();
    if (terms_.gathering && call && call->run == run_ && !is_open) throw StartOver();
    // An earlier launcher of this machine may have been killed. If it is alive it answers again, and there are two.
    if (is_open && call->run != run_) remove_earlier_answers(call->run);
    if (is_open && (call->run != run_ || !place_.read_answer(run_, ticket_))) answer(call->run, offer);
    if (terms_.gathering) terms_.gathering->attendance(run_);
    const auto who = [&] {
      const std::string absent = is_open ? absentees(place_.tickets(run_)) : "";
      return absent.empty() ? "machine 0" : absent;
    };
    if (wait_.is_late()) throw std::runtime_error(never_came(who()));
    wait_.pause([&] { return who() + '.' + place_.advice(); });
  }
}

Meeting::Json Meeting::rejoin() {
  const std::optional<Call> call = terms_.gathering ? place_.read_decision(terms_.run) : place_.read_decided_call();
  if (!call && terms_.gathering) throw StartOver();
  if (!call) throw std::runtime_error(terms_.nothing_to_rejoin());
  if (const std::string objection = objection_to(0, call->shape, call->proof); !objection.empty())
    throw std::runtime_error(objection);
  const Json decision = decision_in(*call);
  answer(call->run, nullptr);
  return decision;
}

void Meeting::revise(const Json& decision) const {
  std::optional<Call> call = place_.read_decision(run_);
  if (!call) return;
  call->decision = decision;
  call->signature = signature_of(*call);
  place_.write_call(*call);
}

Meeting::Json Meeting::decision() const try {
  const std::optional<Call> call = place_.read_decision(run_);
  return call ? call->decision : Json();
} catch (const std::runtime_error&) {
  return {};
}

void Meeting::answer(const std::string& run, const Json& offer) {
  leave();
  run_ = run;
  const Json answer = {{"shape", shape_},
                       {"proof", terms_.proof},
                       {"program", terms_.program},
                       {"has_number", terms_.has_number},
                       {"offer", offer}};
  place_.write_answer(run_, ticket_, answer.dump());
}

void Meeting::remove_earlier_answers(const std::string& run) {
  for (const std::string& ticket : place_.tickets(run))
    if (machine_of(ticket) == terms_.machine && ticket != ticket_) place_.remove_answer(run, ticket);
}

// It covers the tickets, so the decision of an earlier run cannot be passed off as that of this one.
std::string Meeting::signature_of(const Call& call) const {
  if (terms_.signing_key.empty()) return "";
  return Secret(terms_.signing_key, call.run)
      .derive(Json::array({call.shape, call.tickets, call.decision, call.programs}).dump());
}

Meeting::Json Meeting::decision_in(const Call& call) const {
  if (call.signature != signature_of(call))
    throw std::runtime_error("somebody without the job's secret has changed its meeting");
  if (terms_.founders) {
    terms_.founders->programs = call.programs;
    for (const std::string& ticket : call.tickets) terms_.founders->machines.insert(machine_of(ticket));
  }
  if (terms_.gathering) terms_.gathering->on_decision(call);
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
  if (shape != shape_) return terms_.objection_to_shape(machine, shape);
  if (proof != terms_.proof)
    return fmt::format("machines {} and {} have different secret files", terms_.machine, machine);
  return "";
}

std::string Meeting::absentees(const std::vector<std::string>& tickets) const {
  std::set<std::uint32_t> absent;
  for (std::uint32_t machine = 0; machine < terms_.machines; ++machine) absent.insert(machine);
  for (const std::string& ticket : tickets) absent.erase(machine_of(ticket));
  if (const std::size_t there = terms_.machines - absent.size(); terms_.least > 0)
    return there < terms_.least ? fmt::format("{} of the first {} machines", terms_.least - there, terms_.least) : "";
  if (absent.empty()) return "";
  return fmt::format("machine{} {}", absent.size() > 1 ? "s" : "", fmt::join(absent, ", "));
}

std::string Meeting::never_came(const std::string& who) const {
  return fmt::format(
      "{} of job {} did not turn up within {:g} s (--start-timeout).{}{}", who, terms_.job, terms_.limit / 1.0s,
      place_.advice(),
      terms_.least == 0 && place_.read_decided_call() ? " If the job is running already, use --rejoin." : "");
}

}  // namespace ferry
