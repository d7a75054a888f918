# Where the main job's time goes

## Question for separate machines

On 32 cores the array data plane carries the fast workload, but 1,200 workers wait for 80 to 100 cores there, and loopback has no delay. So that run cannot say
whether a window meets 88 ms with round trips of 20 ms, whether stolen CPU time causes evictions, or what a power domain's loss costs. The design defines full
size as one machine for each cluster. The workers need 15 cores in all, so the first run takes 2 cores for each cluster, half of the baseline's.

That run collapsed in the root's cluster, so it answered nothing about latency. The second asks whether flushes in waves have removed the collapse, on the
baseline's 4 cores for each cluster, and whether the wide workload and 40 ms round trips with 1% packet loss hold. The kernel here cannot delay packets.
