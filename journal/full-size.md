# The full size, and the way there

## The questions

One machine holds 256 nodes, but not 2 TB, nor links with delay, nor etcd under the load of hundreds of launchers. So only many machines can say:

1. Do machines of 5 cores and 20 GiB hold a node of the frozen job? They are the smallest that could, and the largest of which 256 can be afforded.
2. What grows from 16 machines to 64: the start, a node's metadata, the agent's cores, the busiest node, the time of a fence?
3. Can all ranks add into one block, and how long does the job stall when a machine is lost at peak?
4. Where does an agent's processor time go during a loss, on a machine with many nodes? Only real links cost time for each packet.
5. What does encryption cost on real links, in rate, at the start and in a stall?
6. Do 1,024 nodes with 16,384 ranks outlive the loss of one of 64 machines?
7. If 64 machines run clean: does the frozen job reach 2 million operations/s on 256?

Questions 4 and 5 need only 16 machines.

The first run on 64 machines raised two more, for which 8 machines will do: why does a repair send only 55 MB/s over a link of 380, and why does a barrier take 42 ms where a round trip takes 2?
