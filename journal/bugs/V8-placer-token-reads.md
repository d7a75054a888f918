# V8: the placer token had the reader role

**Found.** An independent model tester of the operator's tools found it at 2e1f414. `results`, `status` and `history` accepted it.

**Cause.** The dashboard subscribes to outputs with the placer's token, and got the whole role for that.

**Fix.** The placer role has the frames that a subscription needs and `/v1/coverage`, from which dashboards fill each other's gaps. Every other reader request is refused, on placers, workers and gateways. A program of the token holder's own can still subscribe as the dashboard does. A separate token would not prevent that, because the placer token signs the certificates that workers accept. The role table says so. The first version missed one of the dashboard's connections, which another fix had just added, and so broke the dashboard.

**Test.** `tests/deployment/test_guards.py::test_the_placer_token_lacks_the_reader_role`. `placer_token_reads_results` passes.
