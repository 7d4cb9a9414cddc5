# ferry_abandon waited when the rank had no mappings left

**How it showed.** A rank has as many mappings as vm.max_map_count allows, and gives up a get from a paused node into a registered buffer.
ferry_abandon waits for as long as the pause lasts.

**Cause.** giving the buffer back early takes a new mapping, and without one the rank can only wait for the get.

**Fix.** A rank holds two spare mappings for each get under way before it lets one land in place, and gives them up when it must
(`lib/node/spare_mappings.h`). If it cannot have them, the get goes through a bounce buffer. The wait remains as a last resort, for a program
whose other threads take each mapping as it is freed.

**Test.** `ARankWithoutMemory.AbandonsAGetAtOnceWithoutMappings`.

**Cost.** Up to about 2,000 mappings of one page, without memory, made once by a rank that gets into registered buffers. Speed was not measured.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
