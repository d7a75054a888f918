"""A placer's data directory: its synced copy of the store, and the mark of a new cluster.

The copy is the whole store of a single placer. With several, it outlives the etcd cluster that it follows.
"""

import asyncio
from pathlib import Path

from ridethrough.model.errors import InvalidInputError
from ridethrough.model.files import replace_file
from ridethrough.store.base import (
    HEAD_KEY,
    HISTORY_PREFIX,
    MAX_REQUEST_KEYS,
    RETAINED_HISTORY_COUNT,
    Listing,
    Store,
    decode_epoch_number,
    read_history,
    read_values,
    split_batches,
)
from ridethrough.store.sqlite import has_key

STORE_FILE = "store.sqlite"
BOOTSTRAP_FILE = "bootstrap"
ETCD_DIRECTORY = "etcd"
ETCD_DATA_DIRECTORY = f"{ETCD_DIRECTORY}/etcd-data"
FIRST_FORMAT_FILE = f"{ETCD_DIRECTORY}/etcd-state.json"


def has_first_format(directory: Path) -> bool:
    """Return whether release 0.1 wrote the directory. It kept no replica, so only etcd can read its epochs."""
    path = directory / FIRST_FORMAT_FILE
    return path.exists() and b'"voter"' in path.read_bytes() and (directory / ETCD_DATA_DIRECTORY).exists()


def has_store(directory: Path) -> bool:
    return has_first_format(directory) or has_key(directory / STORE_FILE, HEAD_KEY)


def mark_bootstrap(directory: Path) -> None:
    """Declare that no earlier store exists. The placer removes the mark when it is ready."""
    if has_store(directory):
        raise InvalidInputError(f"{directory} already holds a store; a cluster is bootstrapped only once")
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    replace_file(directory / BOOTSTRAP_FILE, b"", sync=True)


async def synchronize_replica(replica: Store, store: Store, expects_change: bool) -> int:
    """Copy whichever has the later epoch to the other, and return the number of the replica's epoch."""
    saved_head = await replica.get(HEAD_KEY)
    if expects_change or await store.get(HEAD_KEY) != saved_head:
        saved, listing = await replica.read_listing(), await store.read_listing()
        if listing.get(HEAD_KEY) == saved_head:
            # Any new immutable key is of an unfinished commit. It may have filled etcd's quota, and would do so again.
            listing = {key: value for key, value in listing.items() if value is not None or key in saved}
        if decode_epoch_number(saved_head) > decode_epoch_number(listing.get(HEAD_KEY)):
            await _copy_store(replica, saved, store, listing, [])
        elif listing.get(HEAD_KEY) is not None and not listing.items() <= saved.items():
            expired_keys = (await replica.list_keys(HISTORY_PREFIX))[:-RETAINED_HISTORY_COUNT]
            deletes = [*(saved.keys() - listing.keys()), *expired_keys][: MAX_REQUEST_KEYS // 2]
            saved_head = await _copy_store(store, listing, replica, saved, deletes)
    return decode_epoch_number(saved_head)


async def _copy_store(
    source: Store, listing: Listing, target: Store, target_listing: Listing, deletes: list[str]
) -> bytes | None:
    """Return the target's head afterwards. The head is written last, so an interrupted copy changes no epoch."""
    head, target_head = listing[HEAD_KEY], target_listing.get(HEAD_KEY)
    keys = sorted(key for key, _ in listing.items() - target_listing.items() if key != HEAD_KEY)
    history, (values, is_complete) = await asyncio.gather(
        read_history(source, target_head, head), read_values(source, listing, keys)
    )
    *batches, last_batch = split_batches(history | values)  # the mutable keys sort last
    for batch in batches:
        await target.put_all(batch)
    if head is None or not is_complete:
        return target_head
    return await target.compare_and_swap(HEAD_KEY, target_head, head, last_batch, deletes)
