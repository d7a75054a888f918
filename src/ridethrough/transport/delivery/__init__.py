"""Acknowledged delivery of data messages, with alternate routes through workers in other failure domains."""
