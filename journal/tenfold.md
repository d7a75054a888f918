# The tenfold workload on separate machines

**Question.** Do 12,000 real workers keep a placer at 0.25 cores, and does the loss of the root's 120 clusters cost a window? On 32 cores the placers can be tested only with emulated
workers, or with two real ones in each cluster, which saturate the machine. The smallest fleet that carries 12,000 processes has 60 on each of 200 VMs of 4 cores, as the baseline had.
