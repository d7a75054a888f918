# H121: SIGHUP ended a gateway without a log line

**Cause.** Servers handled only SIGTERM and SIGINT, so SIGHUP had its default action.

**Fix.** Every server logs the signal and stops gracefully on SIGHUP too, unless it inherited the signal as ignored, as under
`nohup`. Sidecars and operator processes ignore it, because a terminal sends it to the whole process group. Reloading the
file was not built: a gateway hands its shards over, so with a second gateway a restart costs no HTTP coverage.
`tests/gateway/test_running_members.py` checks it.
