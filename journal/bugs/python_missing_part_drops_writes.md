# Writes to a missing part vanished after a load

**Found by.** An independent test of the Python package.

**How it showed.** A segment was allocated while a rank was dead, and saved. In the next job every sum into that living rank's part returned
well, and was dropped. Conversely, after `catch_up`, parts that were empty on purpose refused writes if the segment was a group's or
restored.

**Cause.** [The earlier fix](sum_into_missing_part_vanishes.md) refused only in programs that had called `catch_up`, and guessed wherever
the list of absent ranks was not kept.

**Fix.** A missing part always refuses, as in C. Groups keep the list too, `Segment.save` writes it beside the bytes, and a load adds the
ranks that are dead then. Where it is not known, as in a save from C or from an earlier version, an empty part refuses.

**What lost.** Sparing the parts of ranks that are dead now would keep loops over all parts working, but it drops their writes in silence.

**Test.** `stories.python_missing_part_refuses_writes`. The first version put the list among what the ranks compare, so a newcomer, which
lacks it, could not save with its group: `stories.python_newcomer_saves_with_its_group`. A newcomer still
[refused every empty part of a group's segment](newcomer_refuses_groups_empty_part.md).

**Cost.** A loop that writes to every part must skip ranks that had failed before the allocation.

**Attack.** An independent test found that the list beside the bytes kept `Segment.save` from [meeting
`ferry_save`](python_cannot_share_segments_with_c.md).
