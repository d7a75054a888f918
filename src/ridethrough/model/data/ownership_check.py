"""Off until the placers record owners. Without it, routers and leaves treat every producer as an owner."""

ENFORCES_OWNERSHIP = False
