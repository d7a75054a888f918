"""The consoles and the table style of every command. Users' text is never interpreted as markup."""

from collections.abc import Iterable

from rich.console import Console
from rich.table import Column, Table

STATE_STYLES = {  # the most severe first
    "down": "red",
    "probation": "yellow",
    "degraded": "yellow",
    "drained": "blue",
    "draining": "blue",
    "up": "green",
}

console = Console(markup=False, highlight=False, emoji=False)
error_console = Console(markup=False, highlight=False, emoji=False, stderr=True)


def create_table(*headers: str, numeric: slice = slice(0), rows: Iterable[Iterable[object]] = ()) -> Table:
    """Return a borderless table whose `numeric` columns are right-aligned."""
    columns = (Column(header, justify="right" if header in headers[numeric] else "left") for header in headers)
    table = Table(*columns, box=None, pad_edge=False)
    for row in rows:
        table.add_row(*map(str, row))
    return table
