"""Errors that the command line maps to exit statuses."""


class RidethroughError(Exception):
    """A runtime failure."""

    exit_status = 1
    http_status = 503


class InvalidInputError(RidethroughError, ValueError):
    """A file, argument or request is invalid. The message names the location and the cause."""

    exit_status = 2
    http_status = 400


class PlacementRefusedError(RidethroughError):
    """No valid placement exists or was found. The message names the missing capacity."""

    exit_status = 3
    http_status = 409


class VersionConflictError(RidethroughError):
    """Another request has changed the object since this one read its version."""

    http_status = 412
    NOT_APPLIED = "the request was not applied"  # starts the message if that is true of every attempt
