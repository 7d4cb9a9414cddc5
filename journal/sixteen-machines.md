# The new engine and the mended verdict on 16 machines

## The questions

The rig has no delay, its links cost no processor time, and its machines share 32 cores. So only real machines can say:

1. Does the crew of threads, or anything else that gained on loopback, cost rate on real links? Is the default without `--prefetch` still a quarter slower?
2. With 256 nodes on 16 machines, does a silent machine still get healthy nodes failed over or expelled, and how long is the stall?
3. During a repair, do the last copies wait for a link, for a thread or for cold pages?
4. Does a job finish when each of 8 machines is replaced twice, and with how much of its work?

Sixteen machines of 8 cores are the fewest that hold 256 nodes of 16 ranks, and the figures of `6bee394d` are from that shape. The last question needs only 8 smaller ones.
