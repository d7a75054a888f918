"""Merges a gateway's settings file with its generated keys."""

import tomllib
from pathlib import Path
from typing import Any

import msgspec

from ridethrough.gateway.config import GatewayConfig
from ridethrough.model.config import ServerConfig
from ridethrough.model.documents.loading import read_file
from ridethrough.model.documents.messages import prefix_errors
from ridethrough.model.errors import InvalidInputError


def read_gateway_settings(path: Path) -> dict[str, Any]:
    with prefix_errors(path):
        try:
            return tomllib.loads(read_file(path).decode("utf-8-sig"))
        except ValueError as error:
            raise InvalidInputError(str(error)) from None


def build_gateway_config(name: str, settings: dict[str, Any], server_fields: dict[str, Any]) -> GatewayConfig:
    if reserved := sorted(settings.keys() & {*ServerConfig.__struct_fields__, *server_fields}):
        raise InvalidInputError(f"remove the generated keys: {', '.join(reserved)}")
    try:
        return msgspec.convert({"name": name} | settings | server_fields, GatewayConfig)
    except msgspec.ValidationError as error:
        raise InvalidInputError(str(error)) from None
