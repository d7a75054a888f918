# The cost of an HTTP request on the array data plane

Profiles of one gateway with 40,000 sources and Arrow requests of 50,000 readings, on a busy machine. The shares are of its CPU time before the change.

| Cost | Share | Change |
|---|---|---|
| SHA-256 of each body, to recognize a retry | 13% | GMAC with a shared key takes 67 µs for 1.5 MB, against 880. Poly1305 took 244. A sender can construct a collision, but may send any reading anyway. |
| Looking up and validating names | 14% | A column or dictionary that has arrived before is found by its digest. A sender whose columns never repeat gains nothing, and pays that digest. |
| A primary compared the fences of all sources at every event | 17% of a member's | It does so only after the reducer has changed one |
| With a million sources, a new shard map for every epoch | 15% of the start | An epoch that changes no route keeps the map |

**Opening a pipeline blocks the event loop,** for about 2.6 s with a million sources. With 40,000 on crowded cores it exceeded the placers' 0.3 s, and a shard whose
backup had no snapshot yet lost 6 s. A heartbeat now announces that silence.

**What remains.** The reducer takes a third. The rest is spread over the HTTP server's three copies of a body, pyarrow's parsing and the interpreter, none above 7%. Reading a body
straight into one buffer would need another HTTP server, and was not tried.

With 100 ms windows and a 250 ms deadline, three members covered 76 of 76 windows at 2 million readings/s, with a median latency of 31 ms and 1.1 cores
together. That was one run on four cores, with five workers. An earlier run on the same cores with 60 workers saturated them, and lost nearly everything.
