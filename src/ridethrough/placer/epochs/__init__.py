"""Verification, commit, storage and distribution of epochs."""
