# R44: one channel name applied to all stations of a concentrator

**Symptom.** Stations that name the same quantity differently could not feed one metric, and a repeated name could not be selected.

**Fix.** A channel takes a `position`, and `stations` with a selection or scale for single stations. A table of whole channels for each station was
rejected: the quantity could then differ within one metric, which the checks of `angle_metrics` would have to follow.

**Test.** `tests/gateway/connectors/c37118/test_channels.py`
