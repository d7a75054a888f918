"""Senders name a source by its aliases, in every input format and across updates."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from ridethrough.gateway.formats.arrow import decode_arrow
from ridethrough.gateway.formats.json_lines import decode_json_lines
from ridethrough.gateway.formats.mapped_json import MappedDecoder
from ridethrough.gateway.formats.readings import SHED, UNKNOWN, Schema
from ridethrough.model.compiled_graph import build_catalog
from ridethrough.model.documents.loading import parse_pipeline
from ridethrough.model.encoding import ENCODER
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.field_mapping import FieldMapping
from ridethrough.model.graph import build_graph
from ridethrough.placer.dashboard.explanation import explain_source
from tests.client.test_updates import make_version
from tests.epochs import make_state, make_view
from tests.gateway.encoding import encode_arrow, encode_json
from tests.gateway.pipelines import make_rows
from tests.gateway.test_ingest import START_NS, is_redundant, pipeline, plane, post_readings  # noqa: F401

ALIAS = "Zürich (Ost)"


def add_aliases(version, **aliases):
    return replace(
        version, sources=tuple(replace(item, aliases=aliases.get(item.name, ())) for item in version.sources)
    )


@pytest.mark.parametrize("repeat_count", [1, 500], ids=["records", "kernels"])
@pytest.mark.parametrize(
    ("encode", "decode"),
    [(encode_json, decode_json_lines), (encode_arrow, decode_arrow), (encode_json, None)],
    ids=["json", "arrow", "mapped"],
)
async def test_every_format_resolves_names_and_aliases(encode, decode, repeat_count):
    schema = Schema()
    schema.update_names(["old", "a", "b"], ["value"], {"old"}, {ALIAS: 2, "old": 1})
    rows = make_rows(START_NS, dict.fromkeys([ALIAS, "a", "old", "b", "Zurich"], 1.0)) * repeat_count
    readings = await (decode or MappedDecoder(FieldMapping()).decode_body)(encode(rows), schema)
    assert readings.sources.tolist() == [2, 1, 1, 2, UNKNOWN] * repeat_count
    assert readings.unknown_names == ("Zurich",)


async def test_a_message_key_and_a_shed_line_may_be_aliases():
    schema = Schema()
    schema.update_names(["a", "b"], ["value"], (), {ALIAS: 1})
    rows = make_rows(START_NS, {ALIAS: 1.0}) * 500
    decoder = MappedDecoder(FieldMapping(source="$key"))
    assert decoder.decode_inline([encode_json(rows[:1])], [ALIAS.encode()], schema)[0].sources.tolist() == [1]
    schema.is_shed = schema.source_table.targets[:2] == 1
    body = "\n".join(json.dumps(row, ensure_ascii=False) for row in rows).encode()
    assert set((await decode_json_lines(body, schema)).sources.tolist()) == {SHED}


async def test_a_new_alias_covers_no_window_of_its_refused_reading(plane, pipeline):  # noqa: F811
    await post_readings(pipeline, 1000, "ab", 1000)
    assert (await post_readings(pipeline, 1100, ["a", ALIAS])).unknown == 1
    plane.update_pipeline(add_aliases(make_version("ab"), b=(ALIAS,)))
    for offset_ms, watermark_ms in ((1200, 2000), (2000, 3000)):
        assert (await post_readings(pipeline, offset_ms, ["a", ALIAS], watermark_ms)).accepted == 2
    plane.run_until(6)
    results = [(result.missing, result.metrics["value"].count) for result in list(plane.results)[-2:]]
    assert results == [(["b"], 3), ([], 2)]


async def test_a_producer_follows_a_name_that_becomes_the_alias_of_a_new_source(plane, pipeline):  # noqa: F811
    names = ["a", "b"] * 10  # enough for the cache of columns
    assert pipeline.producer._resolve_sources(names)[:2].tolist() == [0, 1]
    plane.update_pipeline(add_aliases(make_version("ac"), c=("b", ALIAS)))
    assert pipeline.producer._resolve_sources(names)[:2].tolist() == [0, 2]
    assert pipeline.producer._resolve_sources([ALIAS, "c"]).tolist() == [2, 2]
    plane.update_pipeline(make_version("ac"))
    with pytest.raises(InvalidInputError, match="unknown source"):
        await pipeline.producer.advance_watermark(START_NS, [ALIAS])


@pytest.mark.parametrize(
    ("aliases", "message"),
    [
        ({"b": ("a",)}, r'sources\[1\] "b": aliases: "a" already names sources\[0\] "a"'),
        ({"a": ("x",), "b": ("x",)}, r'"x" already names sources\[0\]'),
        ({"a": ("",)}, "must be text of 1 to 255 bytes"),
        ({"a": ("ü" * 128,)}, "must be text of 1 to 255 bytes"),
    ],
)
def test_an_ambiguous_or_oversized_alias_is_refused(aliases, message):
    with pytest.raises(InvalidInputError, match=message):
        parse_pipeline(msgspec.json.encode(add_aliases(make_version("ab"), **aliases)), "grid.json")


def test_an_alias_matches_in_each_unicode_form_that_no_other_source_has():
    aliases = {"a": ("Zu\u0308rich", "Old\xa0Town", "\uff42"), "b": ("Old Town",)}
    catalog = build_catalog(build_graph(add_aliases(make_version("ab"), **aliases)))
    assert catalog.aliases == {"Zu\u0308rich": 0, "Z\xfcrich": 0, "Old\xa0Town": 0, "\uff42": 0, "Old Town": 1}


def test_explain_takes_an_alias_and_a_catalog_without_one_keeps_its_encoding():
    view = make_view(make_state(add_aliases(make_version("ab"), b=(ALIAS,))))
    assert explain_source(view, "root", ALIAS, None, False).source == "b"
    assert b"aliases" not in ENCODER.encode(build_catalog(build_graph(make_version("ab"))))
