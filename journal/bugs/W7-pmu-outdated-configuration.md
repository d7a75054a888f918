# W7: PMU outdated configuration

**Found by:** An earlier acceptance check or one of the project's own runs.

**Symptom:** 134 kV was decoded as 67 kV after a settings change.

**Cause:** A change has no visible transition of STAT bit 10 if it precedes the first data frame, occurs while the bit
is set, or occurs while a concentrator fills the station's STAT. A pending reply may also predate a change.

**Fix:** Such frames are used only between two equal configurations. An absent station keeps its bit, and a reply that
was requested before a transition is requested again. Some devices answer no request while they stream, so a
connection's first frames wait for at most half a second, and a later, different reply declares a gap. Each connection
costs one more request; the tests' devices and expected commands were changed for it.

**Tests:**

- `tests/gateway/test_concentrators.py::test_a_change_before_the_first_data_frame_is_noticed`
- `tests/gateway/test_concentrators.py::test_a_change_while_its_station_is_absent_is_noticed`
- `tests/gateway/test_concentrators.py::test_a_reply_that_was_requested_before_a_change_does_not_describe_the_frames_after_it`
- `tests/gateway/test_concentrators.py::test_an_unconfirmed_configuration_is_used_after_half_a_second_and_a_late_correction_is_a_gap`
- `tests/gateway/test_c37118.py::test_a_second_change_while_the_change_bit_is_set_decodes_no_frame_with_the_wrong_scale`
