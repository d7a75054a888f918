"""The joint solver for a primary and a standby epoch. Placers do not use it yet: see journal/joint-solver.md."""
