"""Tracks which stations map to each series, so that different stations with one name are not taken for copies."""

from collections.abc import Callable

from ridethrough.gateway.connectors.c37118.devices import DeviceKey

Series = tuple[int, int]  # the indices of a source and a metric


class StationClaims:
    def __init__(self, get_key: Callable[[int], DeviceKey]) -> None:
        """`get_key` orders the devices."""
        self._get_key = get_key
        self._by_device: dict[int, dict[Series, int]] = {}
        self._by_series: dict[Series, dict[int, int]] = {}  # the station's IDCODE, by device

    def has_conflict(self, device: int, series: Series, id_code: int) -> bool:
        """Whether the first device that claims `series` precedes `device`, and its station has another IDCODE."""
        if not (id_codes := self._by_series.get(series)):
            return False
        first = min(id_codes, key=self._get_key)
        return self._get_key(first) < self._get_key(device) and id_codes[first] != id_code

    def list_moved_series(self, device: int, claims: dict[Series, int]) -> list[Series]:
        """Return the series that `device` supplies, and that `claims` gives to another of its stations."""
        previous = self._by_device.get(device, {})
        return [
            series
            for series, id_code in claims.items()
            if previous.get(series, id_code) != id_code and not self.has_conflict(device, series, previous[series])
        ]

    def replace_claims(self, device: int, claims: dict[Series, int]) -> set[int]:
        """Record the IDCODE of `device`'s station for each series. Return the later devices that this affects."""
        previous, self._by_device[device] = self._by_device.get(device, {}), claims
        affected: set[int] = set()
        for series in {series for series, _ in previous.items() ^ claims.items()}:
            id_codes = self._by_series.setdefault(series, {})
            if series in claims:
                id_codes[device] = claims[series]
            else:
                del id_codes[device]
            affected.update(id_codes)
        return {other for other in affected if other != device and self._get_key(other) > self._get_key(device)}
