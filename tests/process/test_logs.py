import json
import logging
import os

from ridethrough.process import logs


def test_a_full_pipe_blocks_no_caller_and_the_dropped_records_are_counted(monkeypatch):
    monkeypatch.setattr(logs, "MAX_QUEUED_RECORDS", 100)
    read_descriptor, write_descriptor = os.pipe()
    handler = logs.QueuedHandler(write_descriptor)
    handler.setFormatter(logs.JsonFormatter("node"))
    with open(read_descriptor, "rb") as reader:
        for index in range(1000):  # 1 MB, for a pipe of 64 KiB
            handler.handle(logging.makeLogRecord({"msg": "x" * 1000, "index": index}))
        records = [json.loads(reader.readline()) for _ in range(100)]
        handler.handle(logging.makeLogRecord({"msg": "last", "index": 1000}))
        while records[-1]["message"] != "last":
            records.append(json.loads(reader.readline()))
    os.close(write_descriptor)
    indices = [record["index"] for record in records]
    assert indices == sorted(indices) and len(records) < 300
    assert len(records) + sum(record.get("dropped_record_count", 0) for record in records) == 1001
