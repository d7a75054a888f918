"""Names a set of clusters by the fewest failure domains and clusters."""

from collections.abc import Mapping, Sequence

MAX_SEARCH_STEPS = 500  # about 1 ms, because a repair waits for its cause; afterwards the best cover so far is used


def name_clusters(
    clusters: set[int], eligible: set[int], cluster_names: Sequence[str], domains: Mapping[str, Sequence[int]]
) -> list[str]:
    """Return domains and then clusters that together contain `clusters`, and no cluster outside `eligible`.

    `domains` has each domain's clusters. A domain is named only if it contains several of `clusters`.
    """
    masks = {
        name: mask
        for name, members in domains.items()
        if eligible.issuperset(members)
        and (mask := sum(1 << cluster for cluster in members if cluster in clusters)).bit_count() > 1
    }
    options: dict[int, list[str]] = {}
    for name in masks:
        for cluster in clusters & set(domains[name]):
            options.setdefault(cluster, []).append(name)
    names = _find_smallest_cover(masks, options)
    return sorted(names, key=list(masks).index) + [cluster_names[item] for item in sorted(clusters - options.keys())]


def _find_smallest_cover(masks: Mapping[str, int], options: Mapping[int, list[str]]) -> tuple[str, ...]:
    """Branch and bound on the domains of the first uncovered cluster, the one that covers most first."""
    best: tuple[str, ...] | None = None
    largest_size = max((mask.bit_count() for mask in masks.values()), default=1)
    stack: list[tuple[int, tuple[str, ...]]] = [(sum(1 << cluster for cluster in options), ())]
    step_count = 0
    while stack and (best is None or step_count < MAX_SEARCH_STEPS):
        step_count += 1
        uncovered, chosen = stack.pop()
        if best is not None and len(chosen) - (-uncovered.bit_count() // largest_size) >= len(best):
            continue
        if not uncovered:
            best = chosen
            continue
        branches = [(uncovered & ~masks[name], (*chosen, name)) for name in options[uncovered.bit_length() - 1]]
        stack += sorted(branches, key=lambda branch: -branch[0].bit_count())
    return best or ()
