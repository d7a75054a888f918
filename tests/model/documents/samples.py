"""Small valid documents that tests modify."""


def make_pipeline_content():
    return {
        "name": "grid",
        "window_ms": 1000,
        "deadline_ms": 1000,
        "sources": [{"name": "sub-1", "value": 2.5, "rate": 50}, {"name": "sub-2"}, {"name": "sub-3"}],
        "operators": [
            {"name": "leaf-1", "kind": "aggregate", "demand": 10, "sources": ["sub-1", "sub-2"]},
            {"name": "leaf-2", "kind": "aggregate", "demand": 10, "sources": ["sub-3"]},
            {"name": "zone", "kind": "aggregate", "demand": 10, "inputs": ["leaf-1"]},
            {"name": "root", "kind": "aggregate", "demand": 10, "inputs": ["zone", "leaf-2"]},
            {"name": "classifier", "kind": "anomaly", "demand": 10, "inputs": ["zone", "leaf-1"]},
        ],
        "outputs": [{"operator": "root", "weight": 0.8}, {"operator": "classifier", "weight": 0.2}],
    }


def make_inventory_content():
    return {
        "failure_domains": [{"name": "power-a", "kind": "power", "failure_probability": 0.002}],
        "clusters": [
            {"name": "east", "machines": 2, "capacity": 100, "failure_probability": 0.01, "domains": ["power-a"]},
            {"name": "west", "machines": 2, "capacity": 100, "failure_probability": 0.02},
        ],
    }


def apply_changes(content, changes):
    """Set each dotted path of `changes`, such as `operators.0.demand`. The value `...` deletes the key."""
    for path, value in changes.items():
        *parents, key = (int(step) if step.isdigit() else step for step in path.split("."))
        container = content
        for step in parents:
            container = container[step]
        if value is ...:
            del container[key]
        else:
            container[key] = value
    return content
