# Two groups on one path replaced each other's saves

**How it showed.** An independent test of the operator's tools passed to `ferry.save` the state that `ferry.admit` takes, in which each group names
its own segment. All ranks were told that they had saved, and the folder had only the later group's data.

**Cause.** Those are two saves, and a job may replace any save of its own.

**Fix.** A group is refused if the folder's save is this job's and none of the group has a part in it. Refusing every other set of ranks was the
alternative. It would also refuse survivors that form a smaller group, which is no mistake.

**Test.** `stories.groups_on_one_path_replace_each_others_saves`, which fails on `9c759a98`.

**Cost.** A group's first rank reads the old manifest.
