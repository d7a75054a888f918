# R37: a Kafka broker of the tests exited once

**Found by:** One run of the project's tests, at a load average of about 60.

**Symptom:** Five tests that follow the one that pauses broker 1 could create no topic: "Timed out waiting for controller".

**Cause:** Not established. A killed broker gives that message and a paused one another, so broker 1 had probably exited. Its exit
status was not recorded, and it had no log, because its jars lacked an SLF4J binding. 28 further pauses and 16 runs of that test did not repeat it.

| Suspect | Finding |
|---|---|
| Another test took its port | The ports are locked and not ephemeral, and the broker was already listening |
| Memory | The kernel had killed no process for it since its boot |
| A reused process id | The product and the tests signal only children that they have not reaped, or the group of one that has just exited |
| The admin client forgets a fenced broker | 14 pauses, 9 of them with a metadata request meanwhile, caused no error |
| A signal to the process group | Possible: the kernel sends SIGHUP to a group with a paused member when it becomes orphaned |
| The JVM's mapped file in `/tmp/hsperfdata_*` | Possible: it is named by a process id, and other brokers ran in PID namespaces with the same `/tmp` |

**Change:** Each broker has its own session and no such file. The test that pauses a follower has its own brokers. The brokers now
log, and a failed test's report has their exit statuses and the ends of their logs. None of this is a confirmed fix.
