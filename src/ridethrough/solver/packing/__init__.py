"""Fitting operators into capacity, and shedding those that do not fit."""
