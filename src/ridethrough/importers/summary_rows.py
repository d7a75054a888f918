"""Rejects rows that are no substations. As sources they would never send, and so lower every result's coverage."""

import math
import re
from collections import defaultdict
from collections.abc import Iterator, Sequence

from ridethrough.importers.table import Table, normalize_header

_SUMMARY_REGEX = re.compile(
    r"(?<![^\W_])(?:(?:sub)?total[es]?|totaal|sum|summa|(?:gesamt|zwischen)?summe"
    r"|gesamt(?:ergebnis)?|итого|[合小総][計计])(?![^\W_])",
    re.IGNORECASE,
)
_QUALIFIERS = {"", "all", "for", "grand", "of", "sub", "substations", "system", "kw", "mw", "gw", "kva", "mva"}
_PLACEHOLDER_REGEX = re.compile(r"#?n/a|n\.a\.|<na>|#nv|#[a-z/0]+[!?]|null|\(blank\)|(?-i:NaN|nan)", re.IGNORECASE)
_SUMMARY_CAUSE = "marks a summary row; remove the row or rename the substation"


def reject_placeholders(table: Table, roles: Sequence[str]) -> None:
    for role in roles:
        for cell in filter(_PLACEHOLDER_REGEX.fullmatch, dict.fromkeys(table.columns[role])):
            cause = "marks a missing value or a formula error; fill in the cell or remove the row"
            table.reject_cell(role, table.columns[role].index(cell), cause)


def reject_summary_rows(table: Table, levels: Sequence[str]) -> None:
    """Reject a name such as `North Total`, `Total North` or `Total MW`. `Total Refinery` may be a substation."""
    for row_index, match in _find_summary_words(table):
        context = [*table.headers.values(), *(table.columns[role][row_index] for role in levels)]
        qualifiers = _QUALIFIERS.union(normalize_header(" ".join(context)).split("_"))
        if qualifiers.issuperset(normalize_header(match.string[match.end() :]).split("_")):
            table.reject_cell("name", row_index, _SUMMARY_CAUSE)


def reject_summed_values(table: Table, level_labels: Sequence[list[str]], values: list[float]) -> None:
    """Reject any name with a word such as `total` whose value sums other rows of its group or of the table."""
    rows = [row_index for row_index, _ in _find_summary_words(table)] if "value" in table.columns else []
    for labels in ([""] * len(values), *level_labels) if rows else ():
        totals: defaultdict[str, float] = defaultdict(float)
        preceding_totals = []
        for label, value in zip(labels, values, strict=True):
            preceding_totals.append(totals[label])
            totals[label] += value
        for row_index in rows:
            value = values[row_index]
            sums = preceding_totals[row_index], totals[labels[row_index]] - value
            if value and any(math.isclose(value, total, rel_tol=0.01) for total in sums):
                table.reject_cell("name", row_index, _SUMMARY_CAUSE)


def _find_summary_words(table: Table) -> Iterator[tuple[int, re.Match[str]]]:
    return ((index, match) for index, match in enumerate(map(_SUMMARY_REGEX.search, table.columns["name"])) if match)
