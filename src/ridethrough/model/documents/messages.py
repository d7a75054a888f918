"""Building blocks of error messages about invalid input."""

import difflib
import json
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from heapq import nlargest

from ridethrough.model.errors import InvalidInputError

_MAX_QUOTED_LENGTH = 80
_SHORTLIST_SIZE = 200


def quote_value(value: object) -> str:
    """Render a user's value on one line, with control characters escaped and long text truncated."""
    if isinstance(value, dict):
        return "a mapping"
    if isinstance(value, list | tuple):
        return f"a list of length {len(value):,}"
    if isinstance(value, int) and value.bit_length() > 128:
        return f"an integer of {value.bit_length():,} bits"
    if isinstance(value, str) and len(value) > _MAX_QUOTED_LENGTH:
        value = value[:_MAX_QUOTED_LENGTH] + "..."
    return json.dumps(value, ensure_ascii=isinstance(value, str) and not value.isprintable(), default=repr)


def format_entry(collection: str, index: int, name: str) -> str:
    """Return the location of a named list entry, such as `operators[17] "district-04"`."""
    return f"{collection}[{index}] {quote_value(name)}"


def suggest_name(name: str, candidates: Iterable[str], fallback: str) -> str:
    """Return a remedy that proposes the candidate most similar to `name`, or `fallback` if none is similar."""
    folded_name = name[:_MAX_QUOTED_LENGTH].casefold()
    originals = {candidate.casefold(): candidate for candidate in candidates}
    # difflib takes tens of microseconds per candidate, so a count of shared trigrams selects a shortlist first.
    trigrams = [folded_name[index : index + 3] for index in range(len(folded_name))]
    shortlist = nlargest(_SHORTLIST_SIZE, originals, key=lambda text: sum(map(text.__contains__, trigrams)))
    matches = difflib.get_close_matches(folded_name, shortlist)
    # The second term ignores order, which favours a transposition over a substitution.
    matchers = {match: difflib.SequenceMatcher(None, match, folded_name) for match in matches}
    matches.sort(key=lambda match: -matchers[match].ratio() - matchers[match].quick_ratio())
    return f"did you mean {quote_value(originals[matches[0]])}?" if matches else fallback


@contextmanager
def prefix_errors(location: object) -> Iterator[None]:
    """Prepend `location`, such as a file name, to the message of an `InvalidInputError` raised in the block."""
    try:
        yield
    except InvalidInputError as error:
        raise InvalidInputError(f"{location}: {error}") from None
