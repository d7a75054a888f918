# L32: tier roll out

**Found by:** An independent model tester of the operator's tools.

**Symptom:** After an edit of the device table or of failure probabilities, a roll-out left unchanged devices without a
gateway.

**Cause:** The gateway tier assigned devices and hosts without regard to the previous run.

**Fix:** The tier was unfinished and unreleased, so it is removed, with `shard` and the `device_fleet` benchmark. Each
gateway is listed under `gateways`, with its own settings.
