"""What a producer may do with a source's readings from one input. Importing this does not load Numba."""

from enum import IntEnum


class SourceState(IntEnum):
    GRANTED = 0
    PENDING = 1  # its readings are accepted, and its rows are held until an epoch grants it
    WAITING = 2  # claimed, but its readings are not accepted yet
    UNCLAIMED = 3
    FOREIGN = 4  # another input has it
    SUPERSEDED = 5  # another Python producer has taken it, and this one never claims it again
