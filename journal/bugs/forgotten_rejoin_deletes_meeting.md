# Open: forgotten rejoin deletes meeting

**How it showed.** Machine 0 of a job with etcd crashes, and its command is run again without --rejoin, by mistake or by whatever restarts
it. It takes the running job's meeting for an earlier job's leftovers, and deletes it. From then on no machine can rejoin: "no job named j
is running". On any other machine the same mistake is harmless, and is answered with "If the job is running already, use --rejoin."
docs/clusters.md: "The machine is back: Run the same command with --rejoin."

**Cause.** FolderPlace::open_run (src/store/folder_place.cpp) removes every run of that name, with no proof that it has ended.

**Fix.** None yet. The script says what is known.

**Test.** [`open.forgotten_rejoin_deletes_meeting`](../../tests/open/forgotten_rejoin_deletes_meeting.sh), which is expected to fail.
