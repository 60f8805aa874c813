"""Runs earlier releases: captures their data, and mixes their nodes with this version."""
