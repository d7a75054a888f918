"""A cache of the moves that were recently almost neutral at the clusters' prices.

About 98% of independent proposals are rejected. Cached moves, and swaps of two of them, are the ones that can fit the
loads to the capacities at almost no loss. See journal/solver-coarsening.md.
"""

from typing import NamedTuple

import numpy as np

from ridethrough.solver.jit import IndexArray, WordArray, compile_inline, draw_index, draw_uniform

_MOVE = np.dtype([("operator", np.uint32), ("source", np.uint32), ("target", np.uint32)])
_BUCKET_COUNT = 4096
_BUCKET_SIZE = 16
_SWAP_PROBABILITY = 0.5
_PARTNER_ATTEMPT_COUNT = 4


class MoveCache(NamedTuple):
    moves: np.ndarray  # a ring buffer
    partners: IndexArray  # the operators of cached moves, in buckets by their pair of clusters


def create_move_cache(size: int, selected_operator: int) -> MoveCache:
    """Return an empty cache. Unused partner slots hold `selected_operator`, so that every slot is a valid proposal."""
    return MoveCache(np.zeros(size, _MOVE), np.full(_BUCKET_COUNT * _BUCKET_SIZE, selected_operator, np.uint32))


@compile_inline
def _draw_partner_slot(random_state: WordArray, first: int, second: int) -> int:
    pair = first * (first + 1) // 2 + second if first > second else second * (second + 1) // 2 + first
    return pair % _BUCKET_COUNT * _BUCKET_SIZE + draw_index(random_state, _BUCKET_SIZE)


@compile_inline
def store_move(cache: MoveCache, random_state: WordArray, index: int, operator: int, source: int, target: int) -> None:
    """Store the move with the sequence number `index`, which replaces the oldest one if the cache is full."""
    move = cache.moves[index % len(cache.moves)]
    move.operator, move.source, move.target = operator, source, target
    cache.partners[_draw_partner_slot(random_state, source, target)] = operator


@compile_inline
def draw_cached_move(
    cache: MoveCache, move_count: int, clusters: IndexArray, random_state: WordArray
) -> tuple[int, int, int]:
    """Return an operator, its target, and the operator to swap with, which is the same one for a plain move."""
    move = cache.moves[draw_index(random_state, move_count)]
    source = clusters[move.operator]
    target = move.target if source == move.source else move.source
    for _ in range(_PARTNER_ATTEMPT_COUNT if draw_uniform(random_state) < _SWAP_PROBABILITY else 0):
        partner = cache.partners[_draw_partner_slot(random_state, source, target)]
        if clusters[partner] == target:
            return move.operator, target, partner
    return move.operator, target, move.operator
