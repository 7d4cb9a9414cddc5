// A member of an etcd that exists for one job.
//
// Invariant: each of etcd's ids for a member is started once with an empty data folder. Only the same launcher starts
// it again, and only on the very log file that it last wrote, unchanged. So no member ever votes after it has forgotten
// an earlier vote or entry, and its data need not outlive its launcher.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <list>
#include <vector>

#include "base/sys/fd.h"
#include "base/time/clock.h"
#include "launcher/keeper.h"
#include "store/etcd_door.h"

namespace ferry {

// In a member's folder, which must have them before it starts.
inline constexpr char kCertificateFile[] = "/certificate.pem", kKeyFile[] = "/key.pem";

std::string find_etcd();                // The program. Empty if there is none.
bool do_limits_allow_a_member();        // Those of ulimit.
std::size_t threads_beside_a_member();  // The `ulimit -u` for ranks, or 0 if it can stay.
std::string etcd_url(const Keeper& member, std::uint32_t port);

class EtcdMember {
 public:
  enum class Cluster { fresh, running };

  // It talks only to those who have the key that `access` names. Its data and log go into `folder`. The URLs in `peers`
  // are those of all members, with its own.
  EtcdMember(const Keeper& self, const std::vector<std::string>& peers, Cluster cluster, const EtcdAccess& access,
             const std::string& folder);
  ~EtcdMember() { end(); }

  bool is_running() const { return pid_ != 0; }

  void tend();  // Called again and again.

  bool can_restart() const;  // It has ended, and has lost nothing.
  void restart();            // If it can. Asked again and again, since the threads may be lacking for long.

  // Both tell the user if the member has ended. The first is for as long as nobody else reaps our children.
  void check();
  void on_child_exit(pid_t pid);
  pid_t pid() const { return pid_; }

 private:
  void start(const std::vector<std::string>& peers, Cluster cluster);  // Throws std::runtime_error.
  void end();
  void keep_room();
  void hold_newest_wal();

  const Keeper self_;
  const EtcdAccess access_;
  const std::string folder_, log_path_, database_path_;
  std::string wal_path_;  // The last file of its write-ahead log, which has its votes and entries.
  Fd wal_;                // Held, so that no other file can get its inode.
  struct stat wal_at_end_{};
  bool has_given_up_ = false;  // It has ended by its own decision, and would again.
  std::uint32_t ends_ = 0;
  Instant restarted_at_, looked_at_;
  ino_t file_with_room_ = 0;
  std::list<EtcdDoor> doors_;  // Closed once it has ended, so that callers can tell that from a pause.
  pid_t pid_ = 0;              // 0 once it has been reaped.
};

}  // namespace ferry
