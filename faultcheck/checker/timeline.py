"""The successive values of one item in one node's listings."""

import bisect
from typing import NamedTuple


class Version(NamedTuple):
    """`item` took this value between the times `earliest` and `latest`. None means unlisted."""

    earliest: float
    latest: float
    item: dict | None


class Timeline:
    def __init__(self, node, version):
        self.node = node
        self.versions = [version]
        self.earliest, self.latest, self.first = version

    def __repr__(self):
        names = "kind message_id sender destination incarnation sequence last_sequence ttl_s"
        values = " ".join(str(self.first[name]) for name in names.split() if name in self.first)
        return f"<{self.node} at {self.earliest:.1f}-{self.latest:.1f}: {values}>"

    def get_item(self, time=float("inf")):
        """Returns the item of the last poll that ended by `time`, or an empty one."""
        count = bisect.bisect_right(self.versions, time, key=lambda version: version.latest)
        return count and self.versions[count - 1].item or {}

    def list_versions(self, **fields):
        return [v for v in self.versions if v.item and fields.items() <= v.item.items()]
