"""Checks the promises from outside, on `vikela node` processes under load and faults."""
