"""The devices and their links. Workers reach the facility only through carriers and hubs."""

FACILITY = "ward"
INITIAL_MEMBERS = ["m1", "m2", "m3", "m5"]
MEMBERS = [*INITIAL_MEMBERS, "m4"]
PUBLISHER = "hq"
LATE_DEVICE = "w7"
REVOKED_WORKER = "w6"
# It is enrolled, and never runs.
IDLE_DEVICE = "idle"
MAIN_LAPTOP = "office"
DELEGATED_LAPTOP = "team"
# The device to which each laptop pushes. The spare one starts from the office's backup.
LAPTOP_DEVICES = {MAIN_LAPTOP: PUBLISHER, "spare": "c2", DELEGATED_LAPTOP: "c1"}
HUBS = ["hub1", "hub2"]
# Only the hubs join these devices to the others.
REMOTE_WORKERS = ["w8", "w9", "w10"]
REMOTE_DEVICES = HUBS + REMOTE_WORKERS
# It has no link but its uplinks.
REVOKED_REMOTE_WORKER = "w10"
# It has a battery and a byte budget, which it spends during the load.
BILLED_WORKER = "w9"
BUDGET_MEGABYTES = 1
# Until a note has crossed the channel after the last fault, it has no link but its modem.
RADIO_WORKER = "w11"
CHANNEL = "channel"
# The villages' stations cannot hear each other.
CHANNEL_LINKS = [(a, b) for a in (RADIO_WORKER, "c1", "w4") for b in ("clinic", "m1")]
STATIONS = sorted({name for link in CHANNEL_LINKS for name in link})
BITS_PER_S = 100_000
DUTY_CYCLE = 0.05
TEAM_DISTRICT = "hills"
# The other devices have no district.
DISTRICTS = {
    **dict.fromkeys(["w1", "w2", "w3", "w7", "w9", "w10", "c1"], TEAM_DISTRICT),
    **dict.fromkeys(["w4", "w5", "w6", "w8", "w11", "c2", "c4"], "lake"),
}
DISTRICT_PUBLISHERS = ["c1", "c4"]
# Each of these meets a hub or a device of its new district.
MOVES = {"c4": TEAM_DISTRICT, "w8": TEAM_DISTRICT, "w3": "lake"}
FORWARDERS = ["m1", "m4", "clinic"]
# The address to which a referral is sent onward, by the address that received it.
ONWARD_DESTINATIONS = {"clinic": FACILITY, FACILITY: PUBLISHER}
COPY_LIMIT = 6
VILLAGES = {
    "north": ["w1", "w2", "w3", "w7", "c1"],
    "south": ["w4", "w5", "w6", "w11", "c2"],
    "town": ["c3", "c4", "m1", "m2", "m3", "m4", "m5", "clinic", "hq"],
    "east": REMOTE_WORKERS,
    "cloud": HUBS,
}
# The devices of a machine share its reboots, pauses, network faults and clock steps.
MACHINES = [
    ["c1", "m1", "w4", "w6"],
    ["c2", "m2", "m5", "w1", "w7"],
    ["c3", "clinic", "m3", "w2", "w11"],
    ["c4", "hq", "m4", "w3", "w5"],
]
LOCAL_DEVICES = sorted(name for machine in MACHINES for name in machine)
DEVICES = LOCAL_DEVICES + REMOTE_DEVICES
WORKERS = [name for name in DEVICES if name.startswith("w")]
LINKS = [
    tuple(link.split("-"))
    for link in """
    w1-c1 w2-c1 w3-c1 w7-c1 w3-c2 w4-c2 w5-c2 w6-c2 w1-w2 w4-w5 c1-c3 c1-c4 c2-c3 c2-c4
    c3-m1 c3-m2 c4-m2 c4-m3 c4-m4 m1-m2 m2-m3 m1-m4 m2-m4 c3-clinic c4-clinic hq-c3 hq-m1
    c3-m5 m1-m5 w8-w9 w11-c2
    """.split()
]
DIRECTED_LINKS = LINKS + [(target, source) for source, target in LINKS]
DEVICES_WITH_SIGNAL = ["c1", "c2", "m2", "m4", "clinic", "w6", *REMOTE_DEVICES]
# Each is (the device that dials, the hub).
UPLINKS = [(name, hub) for name in DEVICES_WITH_SIGNAL for hub in HUBS if name != hub]
DIRECTED_UPLINKS = sorted({*UPLINKS, *((hub, name) for name, hub in UPLINKS)})


def list_links(name):
    """Returns both directions of each link and uplink of `name`, and its modem's link."""
    links = [link for link in DIRECTED_LINKS + DIRECTED_UPLINKS if name in link]
    return links + [(name, CHANNEL)]


def get_proxy_address(name):
    """Returns the loopback address to which `name` resolves the host name of every hub."""
    return f"127.0.1.{DEVICES.index(name) + 1}"


def list_neighbors(name):
    return [target for source, target in DIRECTED_LINKS if source == name]


def allocate_ports(first_port):
    """Returns the ports by (device, use), link and "webhook"."""
    keys = [(name, use) for name in DEVICES for use in ("radio", "api")] + DIRECTED_LINKS
    keys += [(hub, "proxy") for hub in HUBS] + [(name, CHANNEL) for name in STATIONS]
    return {key: first_port + index for index, key in enumerate([*keys, "webhook"])}
