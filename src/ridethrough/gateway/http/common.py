"""Errors and query parsing that the HTTP handlers share."""

from typing import TypeVar

import msgspec
from aiohttp import web

from ridethrough.model.errors import InvalidInputError, RidethroughError

ParametersT = TypeVar("ParametersT")


class HttpError(RidethroughError):
    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.http_status = status


def parse_query(request: web.Request, parameters_type: type[ParametersT]) -> ParametersT:
    parameters = dict(request.query)
    if len(parameters) < len(request.query):
        raise InvalidInputError("query: a parameter occurs more than once")
    try:
        return msgspec.convert(parameters, parameters_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"query: {error}") from None
