# L61: a shared results topic loses a restarted gateway's queued results

**Found by:** An independent model tester of the clients.

**Symptom:** Two gateways wrote different pipelines to one topic. One was killed after 10 s without its broker, and 19 of its 60
archived results never reached the topic. With separate topics, none was missing.

One gateway also lost five results of a pipeline whose deadline was longer than another's.

**Cause:** The recovery began at the topic's last message, whichever output it belonged to.

**Fix:** It begins at each output's own last message. For an archived output without one in the last two minutes, the sink
searches back for up to an hour, in growing steps. It starts no further step after 10 s, and then logs and counts an error.

**Cost:** That search delays the first write, as after an archived output is added to `outputs`.

**Tests:**

- `tests/gateway/kafka/test_log_faults.py::test_a_new_sink_writes_the_archived_results_although_another_output_has_later_messages`
