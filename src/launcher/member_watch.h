// Which members of a job's own etcd work, as another member's launcher finds by reading through each again and again.
// An open port shows less: the kernel of a stopped process accepts too, and so does whatever has that address now.
//
// Silence is counted in answers of this machine's own member, so an election or an outage is held against nobody.
// That member's silence is counted in answers of the others.
#pragma once

#include <future>
#include <map>

#include "launcher/roll_call.h"

namespace ferry {

class MemberWatch {
 public:
  MemberWatch(std::uint32_t own_machine, EtcdAccess access) : own_machine_(own_machine), access_(std::move(access)) {}

  void tend(const std::vector<Candidate>& candidates);  // Called again and again. It never waits for an answer.

  bool has_worked_since(std::uint32_t machine, Instant since) const;  // It has answered a question that is no older.
  bool is_late(std::uint32_t machine) const;                          // For about a second.
  bool is_mute(std::uint32_t machine) const;                          // For about a minute.
  bool is_own_member_behind() const;                                  // The others have answered for some seconds.

 private:
  struct Line {
    explicit Line(const EtcdAccess& access) : client(access, 0) {}
    ~Line() { client.cancel(); }
    bool take_answer();
    void ask_if_due();

    EtcdClient client;
    std::future<void> answer;
    Instant asked_at, worked_at;
    std::int64_t misses = 0;
  };
  std::int64_t misses_of(std::uint32_t machine) const;

  const std::uint32_t own_machine_;
  const EtcdAccess access_;
  std::map<std::uint32_t, Line> lines_;  // By machine.
};

}  // namespace ferry
