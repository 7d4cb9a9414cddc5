// A meeting place in a folder that the machines, and perhaps other users, share. Runs share no file, so one that is
// slow to clear up cannot harm the next.
//
//   .ferry-UID/job-NAME.RUN/.call             the call, and later the decision
//   .ferry-UID/job-NAME.RUN/.earlier          another run has been called since
//   .ferry-UID/job-NAME.RUN/.superseded       another run has begun since, and has the name
//   .ferry-UID/job-NAME.RUN/MACHINE-TICKET    an answer, which stays until that launcher needs the job's store no more
//   .ferry-UID/job-NAME.RUN/.log-PLACE        a part of the log, if that is kept here (folder_log.h)
//   .ferry-UID/job-NAME.RUN/.ended-MACHINE    that launcher runs no member of etcd any more, and misses the log
//   .ferry-UID/badge-NAME.BADGE               of a launcher, in a job that may grow
//   .ferry-UID/badge-NAME.dismissed.MACHINE   launchers that a job has left behind (launcher/dismissals.h)
#pragma once

#include <memory>

#include "store/meeting.h"

namespace ferry {

// Opens or makes .ferry-UID. Throws std::runtime_error if it is another's, or open to others.
std::unique_ptr<MeetingPlace> make_folder_place(const std::string& parent, const std::string& job);

}  // namespace ferry
