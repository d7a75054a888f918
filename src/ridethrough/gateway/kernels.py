"""Loads the gateway's Numba kernels. Doing so at the first reading would stall every input."""

import numpy as np

from ridethrough.client.producer import api
from ridethrough.client.producer.reports import NO_OUTCOMES
from ridethrough.gateway.connectors.c37118 import receiver
from ridethrough.gateway.connectors.http.operation_log import match_readings
from ridethrough.gateway.connectors.http.operations import NO_READINGS
from ridethrough.gateway.connectors.http.refused_ranges import encode_refused_ranges
from ridethrough.gateway.connectors.kafka import binding
from ridethrough.gateway.formats.line_filter import mark_skipped_lines, split_lines
from ridethrough.gateway.formats.line_parser import parse_lines
from ridethrough.gateway.formats.mapped_json import MappedDecoder
from ridethrough.gateway.formats.readings import Schema, select_used_rows
from ridethrough.gateway.native import BLOCK_SIZE
from ridethrough.gateway.streams import InputStream, StreamTable
from ridethrough.model.field_mapping import FieldMapping


def load_kernels() -> None:
    schema, data = Schema(), np.frombuffer(b"\n" * BLOCK_SIZE, np.uint8)
    if lines := split_lines(data):
        parse_lines(data, lines, mark_skipped_lines(data, lines, schema, 1), schema)
        mark_skipped_lines(data, lines, Schema(is_shed=np.ones(1, np.bool_)), 0)
    MappedDecoder(FieldMapping()).decode_inline([b""], [None], schema)
    select_used_rows(np.zeros(0, np.int32), schema.is_shed, np.zeros(0, np.int64))
    for sources in (np.zeros(0, np.int32), np.frombuffer(b"", np.int32)):  # forwarded columns are read-only
        StreamTable(lambda *_: None, int).record_rows(InputStream(0, 0), sources, 0)
    match_readings([], NO_READINGS)
    encode_refused_ranges(NO_READINGS.sources, NO_OUTCOMES)
    binding.load_kernels()
    receiver.load_kernels()
    api.load_kernels()
