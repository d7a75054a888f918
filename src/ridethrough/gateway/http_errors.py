"""Errors and query parsing that the HTTP handlers share."""

from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.reports.status import ErrorResponse
from ridethrough.transport.http import create_json_response

ParametersT = TypeVar("ParametersT")


class HttpError(RidethroughError):
    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.http_status = status


@web.middleware
async def convert_routing_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Give the router's 404 and 405 responses a JSON body."""
    if (error := request.match_info.http_exception) is None:
        return await handler(request)
    message = f"{error.reason.lower()}: {request.method} {quote_value(request.raw_path)}"
    response = create_json_response(ErrorResponse(message.encode(errors="replace").decode()), error.status)
    if "Allow" in error.headers:
        response.headers["Allow"] = error.headers["Allow"]
    return response


def parse_query(request: web.Request, parameters_type: type[ParametersT]) -> ParametersT:
    parameters = dict(request.query)
    if len(parameters) < len(request.query):
        raise InvalidInputError("query: a parameter occurs more than once")
    try:
        return msgspec.convert(parameters, parameters_type, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"query: {error}") from None
