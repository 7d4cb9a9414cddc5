# Once a job's older files were purged, no machine could join it

**Found by** an independent test of the operator's side.

**How it showed.** A purge by age, as on a scratch file system, deleted the files from a job's start, and left the newer ones. Replacements waited in vain for the meeting's call.
And if one old batch was missing or damaged, each replacement of the keeper's machine exited: "this machine kept the job's log, which has gone with it". `9c759a98` does the same.

**Cause.** Launchers looked only at the last batch. Nobody but a machine that arrives reads the call and the earlier ones.

**Fix.** A launcher that uses the folder also looks for the call, and reads one old batch, four times a second (`FolderLog::tend_old_files`). After five misses in a row it puts the call back,
and writes all but the last batch as one. It makes no folder, so it cannot bring back a run that has been removed.

| Option that lost | Why |
|---|---|
| Mend from the batch that was missed | The first version did. A purge had also taken those that it had just read, and the next replacement still failed |
| Mend at the first miss | It would write into a folder that somebody is just removing |
| Read or list the whole log each time | Every launcher does this once the keeper has gone, and the log is never shortened |

**Test.** `stories.purged_old_files_bar_replacements`. The finder's script also passes with one batch deleted, if the launchers get 12 s to find that, and not with its 5 s.

**Cost.** Two more small reads four times a second, by the keeper, and by all launchers once it has gone.

**What remains.** A purge that takes the call is mended in under 2 s. A single batch is missed only when its turn comes, which is a quarter of a second for each batch in the log.
A replacement of the keeper that comes before that exits, and must be started again.

**Attack.** An independent test ran four jobs, in which four machines were replaced in turn, with a purge before each arrival and each crash. The purges took the older files, or all files, or damaged the old batches and took the call. In one job a launcher was paused meanwhile. All 16 replacements joined, the jobs ended well, three of them during further purges, and none left a file.
