"""The districts of devices and titles, by each device's own roster."""

from math import inf

NATION = None


def list_districts(record, node, start, end):
    """Returns the districts that the roster of `node` may have given it in the interval."""
    entry = record.timelines["roster"].get((node, node))
    versions = entry.list_versions() if entry else []
    earlier = [version for version in versions if version.latest <= start][-1:]
    later = [version for version in versions if version.earliest < end and start < version.latest]
    return {version.item.get("district") for version in earlier + later} or {NATION}


def list_scopes(record, call):
    return list_districts(record, call["node"], call["start"], call["end"])


def is_in_scope(record, call, node):
    """Returns whether `node` ends in every scope that the title of `call` may have."""
    (district,) = list_districts(record, node, inf, inf)
    return district is NATION or list_scopes(record, call) <= {NATION, district}
