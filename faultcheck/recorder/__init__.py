"""Runs nodes under load and faults, and records what their clients send and receive."""
