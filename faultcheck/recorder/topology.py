"""The devices and their links. Workers reach the facility only through carriers."""

FACILITY = "ward"
INITIAL_MEMBERS = ["m1", "m2", "m3", "m5"]
MEMBERS = [*INITIAL_MEMBERS, "m4"]
PUBLISHER = "hq"
LATE_DEVICE = "w7"
REVOKED_WORKER = "w6"
FORWARDERS = ["m1", "m4", "clinic"]
COPY_LIMIT = 6
VILLAGES = {
    "north": ["w1", "w2", "w3", "w7", "c1"],
    "south": ["w4", "w5", "w6", "c2"],
    "town": ["c3", "c4", "m1", "m2", "m3", "m4", "m5", "clinic", "hq"],
}
# The devices of a machine share its reboots, pauses, network faults and clock steps.
MACHINES = [
    ["c1", "m1", "w4", "w6"],
    ["c2", "m2", "m5", "w1", "w7"],
    ["c3", "clinic", "m3", "w2"],
    ["c4", "hq", "m4", "w3", "w5"],
]
DEVICES = sorted(name for machine in MACHINES for name in machine)
WORKERS = [name for name in DEVICES if name.startswith("w")]
LINKS = [
    tuple(link.split("-"))
    for link in """
    w1-c1 w2-c1 w3-c1 w7-c1 w3-c2 w4-c2 w5-c2 w6-c2 w1-w2 w4-w5 c1-c3 c1-c4 c2-c3 c2-c4
    c3-m1 c3-m2 c4-m2 c4-m3 c4-m4 m1-m2 m2-m3 m1-m4 m2-m4 c3-clinic c4-clinic hq-c3 hq-m1
    c3-m5 m1-m5
    """.split()
]
DIRECTED_LINKS = LINKS + [(target, source) for source, target in LINKS]


def list_neighbors(name):
    return [target for source, target in DIRECTED_LINKS if source == name]


def allocate_ports(first_port):
    """Returns the ports by (device, "radio"), (device, "api"), directed link and "webhook"."""
    keys = [(name, use) for name in DEVICES for use in ("radio", "api")] + DIRECTED_LINKS
    return {key: first_port + index for index, key in enumerate([*keys, "webhook"])}
