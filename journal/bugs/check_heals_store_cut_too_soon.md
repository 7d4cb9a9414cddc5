# The check healed a cut from the store before the expulsion that it awaited

**Found by** a long run of the check, in seeds 420009 and 420013.

**How it showed.** A job that drew `expel_by_cutting_off_store` failed the rule `progress`: the machine's ranks were never told that they had failed.

**Cause.** The fault took two more rounds of the job for the sign of an expulsion. But a machine that lacks only the store takes part in rounds until it is expelled.

**Fix.** The cut lasts until `ferry status` lists the machine's ranks as failed, within the usual patience.

**Test.** `scripts/check long --seed 420009 --faults 1 --first expel_by_cutting_off_store`. It needs a minute or two, and is not among the tests.

**Attack.** An independent test ran the fault first in seeds 420009 to 420011, without a violation. It found the fault as strict as before, since it only adds a demand.
