# H121: SIGHUP ended a gateway without a log line

**Cause.** Servers handled only SIGTERM and SIGINT, so SIGHUP had its default action.

**First fix.** Every server logs the signal and stops gracefully on SIGHUP too, unless it inherited the signal as ignored, as under
`nohup`. Placers and workers still do. For a gateway that was not enough: a lone one loses windows at each restart, and a restart loses
the results that wait for a broker whose password has changed.

**Fix.** A gateway reloads its credentials, sinks and pinned inputs.

| Option | Why not |
|---|---|
| Restart only the output process | It loses the queued results, the readers' streams and the windows during the restart |
| Let a restarted output process read the file | A crash would apply edits that nobody has reloaded. It reads an anonymous file that the gateway writes |
| Reconnect to the placers with a new token at once | They would take the closed links for the gateway's crash. They close a link themselves when they retire its token |
| Load a new certificate into the existing TLS context | A key of another type would leave the old certificate in use. The listeners get a new context |

**Tests.** `tests/gateway/test_reloading.py`, and the reload in `tests/gateway/connectors/kafka/test_brokers.py`.
