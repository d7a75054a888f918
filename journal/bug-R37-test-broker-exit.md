# R37: a Kafka broker of the tests exited once

**Found by:** One run of the project's tests, at a load average of about 60.

**Symptom:** Five tests that follow the one that pauses broker 1 could create no topic: "Timed out waiting for controller".

**Cause:** Not established. A killed broker gives that message and a paused one another, so broker 1 had exited. Its exit status was not
recorded. 14 further pauses and 16 runs of that test did not repeat it.

**Change:** The test that pauses a broker has its own brokers, with the same steps and assertions. Creating a topic fails at once, with
the exit statuses and the brokers' output, if one has exited. Neither is a confirmed fix.
