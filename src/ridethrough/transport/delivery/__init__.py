"""Acknowledged delivery of data messages, with detours through workers in other failure domains."""
