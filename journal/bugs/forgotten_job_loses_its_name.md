# Open: a job that the store forgets while it sleeps loses its name

**Found by** the simulator of [who belongs to a job](../who-belongs.md).

**How it showed.** A job's only launcher is suspended, and its folder is emptied. A new machine begins a second job of that name.

**Why no fix exists.** A new machine has its command line and the store, and learns all addresses from the store. Here both are just as they are at a first start, and the sleeper sends nothing.
So whatever makes it begin at a first start makes it begin here. Only an order from the operator for each first start could tell the two apart, and one command for all machines is the purpose of such jobs.

**Test.** `open.forgotten_job_loses_its_name`.

**A second reader** agrees, as long as a machine keeps nothing outside the store and need not know another's address.
