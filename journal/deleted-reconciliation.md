# Deleting the reconciliation of copies

**Problem.** No leaf knew who else had a source's readings, so it waited for other producers, compared fingerprints and united raw
readings. That was still wrong in ordinary cases (W78, and W71, whose case of a redundant source is still open), added 35% of the deadline to each failover, and fed overloads (H111).
With [owners](source-ownership.md), a leaf counts the first complete copy. The deleting commit removed 3,282 lines of source and added 875.

## Measurements

The reference workload with one worker per cluster, three placers and one load generator per copy, all on four cores of a shared
machine. The release 5ea35c4 and this design ran alternately, three times each. The fault is a crash of `leaves:power` at phase 0.95.

    ridethrough scenario pipeline.json inventory.json scenario.yaml --placers 3 --workers-per-cluster 1 --producers 1 --producer-copies N

| | Before, 1 copy | After, 1 copy | Before, 2 copies | After, 2 copies |
|---|---|---|---|---|
| Recovery (s) | 0.51, 0.58, 0.57 | 0.34, 0.40, 0.41 | 0.74, 1.86, 0.73 | 0.44, 0.46, 0.36 |
| Of which until the commit (s) | 0.16, 0.25, 0.27 | 0.15, 0.29, 0.24 | 0.26, 0.26, 0.40 | 0.32, 0.31, 0.24 |
| LCS | 0, 0, 0 | 0, 0, 0 | 0, 6.99, 2.59 | 0, 0, 0 |
| Median latency (ms) | 113, 123, 130 | 101, 98, 147 | 166, 903, 265 | 125, 118, 130 |
| Cores of one generator, in runs without a fault | 0.173, 0.159, 0.168 | 0.164, 0.167, 0.155 | 0.167, 0.177, 0.167 | 0.155, 0.145, 0.136 |

The run with 6.99 LCS also failed the history check, which found too many disagreeing copies to judge. A generator's CPU time includes
making and recording the readings. With one copy it has not measurably changed. Calls of 100 readings fell from 387-430 ns to 233-254 ns
per reading (`benchmarks.ingestion.producer_kernels`).

An ownership epoch costs a worker 0.36 ms and a producer of 40,000 sources 4.8 ms, against 0.91 ms and 193 ms for a domain's repair
(medians of `benchmarks.main_job.recovery_stages`).

## Decisions

**Ownership epochs share a computation.** Partials carry the number and digest of the epoch that placed the operators. Recomputing in
each epoch would have used up both draining epochs with two claims. A digest of the placement's content would have needed no field, but
a worker that skipped the middle of A, B, A would have mixed two computations. A result names the subscriber's latest epoch of that
placement, because programs wait for `result.epoch` to reach the number that `status` shows.

**Empty windows are bitmaps, and are not replayed.** As retained rows, a sparse pipeline with a long deadline would need the memory of a
dense one. After a failover, a silent source delays its result until shortly before the deadline, as it always did before. A source
stops delaying a result only once every replica has reported it, so that an empty copy cannot end the wait for a complete one.

**A jump does not seal (W3).** Sealing the window at once as incomplete would refuse a backlog that still had time, and a timestamp 4 s
ahead would close four windows. So the window stays open, with no timer. Details that tests forced:

- Two equal intervals do not show regularity: Poisson arrivals match within 25% with a probability of up to 0.19. A majority score of 8 does.
- A source that sends regular bursts would lose every window. It counts as regular only after a window, or four times the jump, without a pause.
- A lost last frame is no jump, because the interval must exceed the usual one by the allowed lateness.
- The first version checked only a window's end. A replica whose feed resumed within a window then sealed it first, without readings
  that the other replica had accepted. With several owners, a jump anywhere in the window now counts. A sole owner has every accepted
  reading anyway, so its window stays covered.
- The first version doubled the time of sealing, from 8 to 16 ns per reading. Inlining it and skipping the scan for a usual interval gave 9 to 11 ns.

Costs: a regular source without watermarks that really pauses over a window's end loses that window, which was covered before. An
irregular source, or one in its first window or first 8 intervals, is sealed by a wrong timestamp at once. Its remaining readings are
refused as `late`, where the deleted waits often saved them.

**One guess remains.** The carried tests showed that a successor's watermark, or one delayed reading, covered the window of its
predecessor's crash without a replay. Ignoring such watermarks would also uncover every correct replay. So after a predecessor that has
not answered, a window that had begun counts only if its first reading is within one mean interval of its start.

## Where the deleted tests went

`tests/worker/senders.py` runs one sender over four producers with the real claim coordinator. In every schedule, each result must be on
time and have exactly the readings that any producer accepted. The tables use these abbreviations:

- **R**: `SCHEDULES` of `tests/worker/test_replicas.py`. The producers are redundant, and the covered windows are exact.
- **M**: `MOVES` of `tests/worker/test_succession.py`. They are not redundant, and the covered windows are exact.
- **S**: `SPLITS` of that file, each run with every one of its `FAULTS`. `SPLIT_SUMS` has the covered windows and their sums.

Three promises have changed with the design:

1. A window whose readings went to two producers was united and covered. Now it is not covered (M), or the superseded producer refuses
   its part (S). Splitting over HTTP and Kafka has its own tests under `tests/gateway`.
2. A closing producer's unsealed readings were handed over. Now their windows, and those up to a leading reading, are not covered.
3. Redundant copies that each lacked readings were united. Now a replica must have the whole window. One that loses readings shows that by
   a gap, a jump or a declared rate; otherwise its copy counts, because `redundant` asserts that it gets every reading.

The third is a loss. The R schedules `gap*`, `drain_*` and `leaf_crash_late_epoch`, and the random replicas, declare their gaps, which the
deleted tests did not. Without the declaration, a covered window lacks an accepted reading. `test_replicas.py` has three expected failures:
only a crashed replica had the reading (W71, which failed before too), one replica misses it, or one refuses it as late. The release
united the copies in the last two.

### tests/worker/test_copies.py

| Deleted test | Replacement |
|---|---|
| equal_copies_count_once_without_raw_readings_and_wait_only_for_each_other | R `equal`, `equal_with_rate`; `test_a_complete_copy_waits_for_no_other_producer` |
| the_copy_of_a_single_producer_does_not_wait | R `single`; `test_a_complete_copy_waits_for_no_other_producer` |
| a_split_source_is_united_also_after_its_leaf_moves | S `alternating` with `none`, `drain` |
| one_part_of_a_split_source_is_not_covered | S `alternating` with `second_crashes` |
| redundant_producers_that_each_miss_readings_lose_nothing_when_one_fails | R `gap`, `gaps_in_both`, `gap_then_crash` |
| without_raw_readings_differing_copies_are_incomplete | S `alternating` |
| a_conflict_withdraws_the_only_covered_source_of_an_output | None: a counted row is never withdrawn. `test_a_counted_row_stays_when_its_owner_changes_and_no_later_copy_replaces_it` |
| a_large_batch_is_packed_without_changing_its_result | Moved to `test_leaves.py` |
| a_restarted_producers_partial_window_does_not_displace_a_whole_copy | R `gap` |
| an_inconsistent_batch_is_refused | Moved to `test_leaves.py`, without the cases of deleted fields |
| an_incomplete_copy_does_not_displace_a_later_whole_one | R `below_rate` |
| the_first_copy_waits_for_a_producer_that_sent_the_previous_window | R `jump_33_38` |
| a_redundant_producers_failure_delays_results_briefly_and_loses_nothing | R `crash_*`; `test_a_complete_copy_waits_for_no_other_producer` |
| a_sender_that_returns_to_a_producer_within_a_window_covers_it_only_with_the_other_part | S `return` with `none`, `second_crashes` |
| a_sender_that_returns_to_a_producer_at_a_boundary_covers_the_next_window | M `move_at_boundary`; S `return` |
| the_window_in_which_a_load_balancer_starts_to_split_a_source_is_whole | S `later_alternating` |
| a_window_includes_the_readings_that_went_to_another_producer_once | S `detour` |
| a_half_that_is_never_sealed_in_time_is_united_in_every_window | S `halves` |
| a_failed_redundant_producer_blocks_no_source_that_skips_windows | `test_a_source_that_skips_windows_is_covered_after_a_replica_has_crashed` |
| a_successor_covers_a_window_that_it_received_from_its_start | M `close_after_seal`, `crash_and_replay` |
| a_reopened_producer_that_gets_a_delayed_reading_does_not_cover_the_interrupted_window | M `crash_and_delayed_reading` |
| every_source_of_a_large_split_is_united_in_bounded_steps | None: nothing is united. R `gap` |
| a_restarted_producer_causes_one_union_of_each_source_in_total | None: nothing is united. R `gap`, `close_*_move_*` |
| a_source_that_is_not_united_by_the_deadline_is_not_covered | R `gaps_in_both` |
| a_restarted_producer_causes_raw_readings_for_one_window_only | Every R schedule checks that no raw reading is sent |
| a_lagging_redundant_producer_costs_no_coverage_and_one_union_for_each_window | R `lag_5`, `lag_11`, `lag_15` |
| a_successor_that_replays_a_window_and_closes_at_once_covers_it | M `close_and_replay`: the window is now fenced |
| a_split_source_that_exceeds_its_declared_rate_is_whole | S `alternating`, `both_then_alternating` |
| without_raw_readings_only_a_redundant_source_uses_its_copy_at_the_declared_rate | R `below_rate` |
| a_source_whose_copies_have_differed_waits_for_a_paused_producer | R `pause` |
| a_closing_producer_sends_every_open_window | M `close_with_open_windows` |

### tests/worker/test_empty_parts.py

| Deleted test | Replacement |
|---|---|
| a_sender_that_leaves_a_producer_with_watermarks_loses_no_window | M `move_with_watermarks`, `move_twice`, `move_twice_in_a_window` |
| a_window_with_a_gap_is_no_empty_part | R `gap`; M `crash_and_gap` |
| an_empty_part_does_not_stand_for_a_crashed_one | S `later_alternating` with `second_crashes` and watermarks |

### tests/worker/test_lag_costs.py

| Deleted test | Replacement |
|---|---|
| a_producer_routes_the_sources_of_conflicts_once_for_each_epoch | `test_a_lagging_replica_sends_each_window_once` |
| a_lag_does_not_make_redundant_producers_send_most_of_their_readings_raw | Was an expected failure (H111). `test_a_lagging_replica_sends_each_window_once`. Every R schedule checks that no raw reading is sent |

### tests/worker/test_handovers.py

| Deleted test | Replacement |
|---|---|
| a_closed_producer_s_readings_are_covered_after_a_change | M `close_and_*`, `leading_and_*`, `leading_while_leaf_is_down`; R `close_*_move_*` |
| the_rows_outlive_both_workers_that_the_producer_gave_them_to | M `leading_and_two_leaf_crashes` |
| a_window_is_not_covered_if_every_worker_with_a_redundant_producer_s_rows_is_lost | M `leading_and_two_leaf_crashes`; R `gap_then_crash` |
| a_producer_that_closes_while_its_leaf_is_shed_hands_its_readings_over | M `leading_and_shed_leaf` |
| a_producer_that_closes_while_its_pipeline_is_undeployed_hands_its_readings_over | `test_a_producer_that_closes_while_its_pipeline_is_undeployed_leaves_no_truncated_window` |
| a_closed_producer_s_reading_in_another_format_uncovers_only_its_window | M `leading_and_other_metrics`; `test_a_closed_producer_s_leading_reading_is_not_omitted_from_a_window_of_another_length` |
| a_copy_waits_with_a_contested_one_although_its_own_producer_knows_of_no_conflict | R `close_*_move_*` |
| moves_do_not_multiply_the_stored_rows_and_the_deadline_releases_them | None: workers store no rows for a producer |
| a_worker_of_0_2_2_can_decode_the_messages | None: the protocol has changed |
| an_inconsistent_handover_does_not_stop_its_workers | `test_an_inconsistent_batch_is_refused` |

### tests/client/producer/test_handover.py

| Deleted test | Replacement |
|---|---|
| a_successor_gets_the_readings_of_every_window_that_was_open_at_closing | M `close_with_open_windows` |
| a_delayed_reading_after_a_move_is_in_the_result_or_late | S `delayed_reading` |
| a_retry_of_a_reading_in_a_final_copy_is_a_duplicate | None: there is no final copy. `test_a_repeated_identity_is_refused_in_any_call_and_order` remains |
| a_pending_result_does_not_omit_a_reading_that_is_its_producer_s_only_one | S `only_reading` |
| the_stalled_part_of_a_split_source_is_accepted_and_covered | S `alternating` with `stall` |
| a_successor_gets_a_closed_producer_s_leading_reading | M `leading` |
| a_closed_producer_s_leading_reading_is_not_omitted_after_its_leaf_moves | M `leading_and_drain_*` |
| a_closed_producer_s_leading_reading_is_not_omitted_if_its_leaf_moves_before_a_successor_starts | M `leading_and_late_successor` |
| a_closed_redundant_producer_s_reading_is_not_omitted | R `gap_then_crash`, `close_*_move_*` |
| a_leading_reading_is_not_omitted_if_the_successor_closes_too | M `leading_and_two_closes` |

### tests/worker/test_lagging_parts.py

| Deleted test | Replacement |
|---|---|
| a_window_includes_the_part_that_lags | S `lagging_half`, `halves`, `thirds`, `both_then_alternating` |
| a_window_is_not_covered_if_a_part_lags_beyond_the_deadline | S `late_half` |
| a_part_that_lags_beyond_the_deadline_is_noticed_in_a_source_that_was_redundant | S `both_then_alternating`, `late_half` |
| a_window_includes_the_part_whose_sender_stalls | S `alternating`, `both_then_alternating` with `stall` |
| a_split_source_is_not_covered_if_a_part_stalls_beyond_the_deadline | S `alternating` with `stall` |
| a_part_that_stalls_at_the_last_offset_of_its_previous_window_is_not_omitted | S `thirds` with `stall` |
| a_redundant_producer_that_lags_loses_no_window | R `lag_*`, `lag_*_crash_*` |
| a_window_includes_a_part_whose_first_reading_arrives_after_the_result | Was an expected failure (W78). S `lagging_half`, `late_half` |
| a_window_includes_a_part_that_begins_and_ends_while_its_leaf_is_down | S `detour` with `leaf_crash`, `late_epoch` |

### tests/worker/test_peers.py

| Deleted test | Replacement |
|---|---|
| a_late_replay_waits_for_the_producer_that_gets_the_epoch_later | R `leaf_crash_late_epoch` |
| a_late_replay_counts_without_a_redundant_producer_that_has_crashed | R `leaf_and_replica_crash`; `test_a_replay_to_a_failed_leaf_s_successor_is_delivered_at_once` |
| a_part_that_a_closed_producer_gave_to_the_previous_worker_is_not_omitted | M `close_and_drain_*`, `close_and_update_*` |
| a_sender_that_moves_around_the_crash_of_its_leaf_keeps_both_parts | M `move_and_leaf_crash_*` |
| a_draining_leaf_does_not_time_out_a_redundant_producer_that_reports_to_the_new_worker | R `drain_*_while_paused` |
| unchanged_peers_are_reported_once | None: leaves report no peers |
| a_source_that_delays_the_merge_separates_no_copies_of_another | None: leaves delay no merge |

### tests/worker/test_sender_patterns.py

| Deleted test | Replacement |
|---|---|
| the_first_sealed_copy_of_a_delayed_sender_waits_for_the_second | R `both_lag`, `gap_lag_*` |
| a_window_includes_the_last_reading_that_only_a_lagging_redundant_producer_gets | R `gap_lag_3`, `gap_lag_5`, `gap_lag_7` |
| a_redundant_producer_that_lags_beyond_the_wait_refuses_what_the_result_lacks | R `gap_lag_10` |
| a_redundant_producer_that_cannot_finish_in_time_delays_no_result_and_causes_no_union | R `lag_8`, `lag_11`; `test_a_complete_copy_waits_for_no_other_producer` |
| a_shorter_copy_that_is_no_prefix_of_the_sealed_one_is_united | R `gap_lag_7` |
| a_sealed_copy_is_not_covered_while_an_unsealed_one_is_larger | R `gaps_in_both`, `gap_lag_10` |
| a_late_copy_does_not_time_out_a_producer_that_has_just_claimed_its_source | R `gap_lag_7`; S `only_reading` |
| a_draining_leaf_does_not_time_out_a_producer_that_answers_its_successor | R `drain_*_while_paused`, `feed_stops` |
| a_draining_leaf_does_not_repeat_a_comparison_that_no_producer_answers | None: nothing is compared |
| a_producer_that_has_acknowledged_the_request_for_its_readings_is_not_timed_out | R `pause`, `feed_stops` |
| a_union_of_incomplete_parts_waits_for_the_complete_one | M `move_twice_in_a_window`; S `thirds` |
| a_third_producer_s_part_waits_with_copies_that_were_contested_at_the_previous_leaf | M `move_and_drain_*` |
| random_senders_get_no_result_without_an_accepted_reading | `test_replicas_with_random_lags_and_gaps_cover_each_window_that_one_of_them_has`; `test_a_sender_that_moves_at_random_truncates_no_window` |

### tests/worker/test_split_sources.py

| Deleted test | Replacement |
|---|---|
| a_sender_that_moves_at_random_truncates_no_window | `test_a_sender_that_moves_at_random_truncates_no_window` |
| the_failure_of_a_redundant_producer_loses_no_window | R `crash_*`, `leader_crashes` |
| two_of_three_parts_are_not_covered_after_the_leaf_moves | S `thirds` with `second_crashes` |
| the_first_split_window_is_not_truncated_when_its_leaf_moves | M `move_and_drain_*`; S `detour` with `drain` |
| a_successor_with_irregular_readings_gets_those_of_its_closed_predecessor | M `close_and_delayed_reading` |
| a_window_is_not_covered_if_its_other_part_is_lost_in_a_crash | S `detour` with `second_crashes` |
| a_redundant_producer_that_crashes_again_after_its_restart_loses_no_window | R `restart_crash_*` |
| a_crash_in_the_second_split_window_does_not_cover_the_other_part | S `later_alternating` with `first_crashes`, `second_crashes` |
| a_sender_that_returns_from_a_crashed_producer_in_the_next_window_does_not_cover_it | S `return`, `detour` with `second_crashes` |
| a_reading_that_only_a_crashed_redundant_producer_had_uncovers_its_window | **Outside the promise** (W71): `test_a_window_has_every_reading_that_all_replicas_have_accepted`. R `gap_then_crash` passes only because the replica declares its gap |

### tests/worker/test_unreported_parts.py

| Deleted test | Replacement |
|---|---|
| a_reduced_part_of_a_producer_that_missed_the_window_s_start_uncovers_it | R `gap`; S `later_alternating` |
| a_producer_with_an_old_unsealed_window_claims_a_later_one | S `stray` |
| a_producer_that_gets_an_update_of_the_metrics_late_keeps_its_part | R `late_update_of_metrics`; S with `late_epoch` |
| a_successor_s_watermark_does_not_cover_the_window_of_a_crash | M `crash_*_with_watermarks`; `test_a_successor_s_watermark_does_not_cover_the_window_of_a_sparse_source_s_crash` |
| a_successor_that_replays_the_window_of_a_crash_covers_it | M `crash_and_replay`, `crash_and_replay_with_watermarks` |
| a_successor_with_a_late_first_reading_covers_the_window_after_a_close | Same name, in `test_succession.py` |
| a_sender_that_moves_from_a_crashed_producer_does_not_cover_that_window | M `crash_*`, `crash_before_seal`, `crash_and_drain_*` |
| a_split_source_does_not_wait_longer_for_a_producer_that_has_closed | S with `second_closes` |
| a_sender_that_moves_from_a_producer_that_crashes_with_its_leaf_does_not_cover_that_window | Was an expected failure (W71). M `crash_with_leaf` |
| a_redundant_producer_s_restart_and_a_move_of_the_leaf_lose_no_window | R `crash_*_move_*`, `close_*_move_*` |
| a_copy_that_precedes_a_required_handover_does_not_also_require_a_restarted_producer | R `close_*_move_*` |
| a_shorter_deadline_does_not_skip_the_report_of_a_part_that_lacks_a_metric | R `shorter_deadline` |

### tests/worker/test_wait_times.py

| Deleted test | Replacement |
|---|---|
| a_leaf_leaves_time_for_a_slow_consumer | `test_a_slow_operator_is_on_time_and_commits_only_what_its_results_count` |
| a_copy_that_has_lacked_no_reading_does_not_wait_long_for_a_crashed_producer | `test_a_complete_copy_waits_for_no_other_producer` |
| a_wrong_prediction_reaches_no_result_and_no_state | `test_a_slow_operator_is_on_time_and_commits_only_what_its_results_count` (`stall`, `gaps_in_both`) |
| a_part_that_keeps_growing_causes_no_early_evaluation | None: nothing is predicted |
| the_prediction_of_one_source_does_not_risk_the_result_of_many | None: nothing is predicted. `test_a_slow_operator_is_on_time_and_commits_only_what_its_results_count` |
| a_prediction_that_keeps_being_confirmed_is_preferred_to_a_smaller_input | None: nothing is predicted. `test_a_slow_operator_is_on_time_and_commits_only_what_its_results_count` |
| a_slow_consumer_covers_one_waiting_source_among_many | Was an expected failure (H94). No complete copy waits: `test_a_slow_operator_is_on_time_and_commits_only_what_its_results_count` |
| a_worker_that_ignores_predictions_gets_the_same_inputs | None: nothing is predicted |

### Single tests of files that remain

The sealer's replacements are in `test_jumps.py`. They first send a regular prefix, which the old tests lacked.

| Deleted test | Replacement |
|---|---|
| one_leading_timestamp_of_a_lagging_sender_truncates_no_window | `test_a_leading_timestamp_at_any_position_truncates_no_window` |
| one_leading_timestamp_does_not_confirm_the_next | Same name |
| a_jump_that_nothing_refutes_seals_before_the_deadline_or_on_close | **Reversed** for a regular source: `test_a_regular_source_that_pauses_over_a_window_s_end_loses_only_that_window`. `test_an_irregular_source_is_sealed_by_its_first_reading_after_the_allowed_lateness` |
| a_timestamp_that_leads_by_one_interval_truncates_no_window | `test_a_leading_timestamp_at_any_position_truncates_no_window` (400 ms) |
| a_leading_timestamp_at_any_position_truncates_no_window | Same name, for regular sources. **Weaker** for irregular ones: `test_a_wrong_timestamp_of_an_irregular_source_costs_only_readings_that_are_reported_as_late` |
| a_reading_out_of_order_does_not_cancel_a_correct_jump | `test_a_reading_out_of_order_delays_no_seal` |
| a_refuted_jump_seals_nothing_while_its_sender_continues_or_on_close | `test_a_leading_timestamp_at_any_position_truncates_no_window`; `test_a_window_is_not_covered_if_its_backlog_follows_the_deadline` |
| a_leading_timestamp_that_arrives_as_late_as_it_leads_truncates_no_window | `test_a_stalled_sender_that_resumes_with_the_current_time_covers_its_window` |
| a_stalled_sender_that_resumes_with_a_wrong_timestamp_truncates_no_window | `test_a_stalled_sender_that_resumes_with_the_current_time_covers_its_window` |
| a_source_that_resumes_after_a_pause_seals_its_window_in_time | **Reversed** without watermarks: `test_a_regular_source_that_pauses_over_a_window_s_end_loses_only_that_window`. `test_a_source_with_watermarks_stays_covered_after_a_pause` |
| a_wrong_timestamp_whose_next_reading_follows_the_result_truncates_no_window | Was an expected failure (W3). `test_a_window_is_not_covered_if_its_backlog_follows_the_deadline` |
| closing_waits_until_a_worker_stores_the_unsealed_readings (`test_api.py`) | None: nothing is handed over. M `close`, `leading` |
| only_a_sources_own_worker_can_request_its_raw_readings (`test_router.py`) | None: no worker can request them. Every R schedule checks that no raw reading is sent |
