"""Draws the faults of a run."""

from .topology import (
    CHANNEL,
    DELEGATED_LAPTOP,
    DEVICES,
    DEVICES_WITH_SIGNAL,
    DIRECTED_LINKS,
    DIRECTED_UPLINKS,
    FACILITY,
    FORWARDERS,
    HUBS,
    LATE_DEVICE,
    LOCAL_DEVICES,
    MACHINES,
    MAIN_LAPTOP,
    MOVES,
    REMOTE_DEVICES,
    REMOTE_WORKERS,
    REVOKED_WORKER,
    STATIONS,
)

LOAD_DURATION_S = 133
MAX_PUSH_DELAY_S = 10
CLOCK_OFFSETS_S = [3 * 86400, 30 * 86400, -2 * 3600, -400 * 86400]
DISK_LOSSES = (
    [("restore", "kept"), ("wipe", "kept")] * 5
    + [("restore", "lost"), ("restore", "restored")] * 3
    + [("wipe", "lost")] * 2
)


def draw_signal_faults(name, random):
    """Yields (start, kind, links, duration) for faults of `name`'s uplinks to one or all hubs."""
    time_s = 0
    while (time_s := time_s + random.uniform(5, 25)) < LOAD_DURATION_S - 10:
        hubs = random.choice([HUBS, HUBS, HUBS[:1], HUBS[1:]])
        links = [link for link in DIRECTED_UPLINKS for hub in hubs if {*link} == {name, hub}]
        duration_s = random.uniform(2, 15)
        yield time_s, random.choice(["cut", "stalled", "dropped", "slow"]), links, duration_s
        time_s += duration_s


def create_schedule(injector, editor, random):
    """Returns (seconds since the start of the load, function, arguments) for each fault."""
    schedule = []
    names = [name for name in LOCAL_DEVICES if name != LATE_DEVICE]

    def add_fault(function, *arguments, earliest_s=5, latest_s=LOAD_DURATION_S - 10):
        schedule.append((random.uniform(earliest_s, latest_s), function, arguments))
        return schedule[-1][0]

    for machine in random.sample(MACHINES, 3):
        add_fault(injector.restart_nodes, "reboot", machine, 3, latest_s=90)
    add_fault(injector.restart_nodes, "reboot", DEVICES, 3, earliest_s=100)
    add_fault(injector.pause_nodes, random.choice(MACHINES), 8)
    for kind, machine in zip(["stalled", "stalled", "lossy"], random.sample(MACHINES, 3)):
        links = [link for link in DIRECTED_LINKS if link[0] in machine and link[1] not in machine]
        add_fault(injector.impair_links, kind, links, 12)
    for offset_s, machine in zip(CLOCK_OFFSETS_S, random.sample(MACHINES, 4)):
        add_fault(injector.step_clocks, machine, offset_s, 20)
    for index, name in enumerate(random.sample(names, 4)):
        add_fault(injector.fill_disk, name, 16, index == 0, latest_s=80)
    for _ in range(23):
        add_fault(injector.restart_nodes, "kill", [random.choice(names)], random.uniform(0, 3))
    for _ in range(12):
        add_fault(injector.pause_nodes, [random.choice(names)], random.uniform(1, 8))
    for _ in range(80):
        link = random.choice(DIRECTED_LINKS)
        kind, direction_count = random.choice([("cut", 2), ("stalled", 2), ("stalled", 1)])
        links = [link, link[::-1]][:direction_count]
        add_fault(injector.impair_links, kind, links, random.uniform(2, 15))

    add_fault(editor.laptops[MAIN_LAPTOP].push_roster, earliest_s=0, latest_s=0)
    for name in DEVICES_WITH_SIGNAL:
        for time_s, kind, links, duration_s in draw_signal_faults(name, random):
            schedule.append((time_s, injector.impair_links, (kind, links, duration_s)))
    for name in REMOTE_WORKERS * 2:
        add_fault(injector.end_signal, name, random.uniform(2, 10))
    for name in HUBS * 3 + REMOTE_WORKERS:
        add_fault(injector.restart_nodes, "kill", [name], random.uniform(0, 3))
    for name in HUBS * 2 + REMOTE_WORKERS:
        add_fault(injector.pause_nodes, [name], random.uniform(1, 25 if name in HUBS else 8))
    add_fault(injector.fill_disk, random.choice(HUBS), 16, False, latest_s=80)
    add_fault(injector.step_clocks, [random.choice(HUBS)], random.choice(CLOCK_OFFSETS_S), 20)
    for name in STATIONS:
        add_fault(injector.restart_nodes, "kill", [name], random.uniform(0, 3))
        add_fault(injector.impair_links, "cut", [(name, CHANNEL)], random.uniform(2, 10))

    replaced_name = random.choice(["w5", "m2", "clinic"])
    laptops = [MAIN_LAPTOP, "spare"]
    add_fault(editor.replace_device, random.sample(laptops, 2), replaced_name, earliest_s=60)
    add_fault(editor.enroll_device, DELEGATED_LAPTOP, LATE_DEVICE, "north", latest_s=30)
    for kind, name, command, earliest_s in [
        ("add", "m4", ("facility add", FACILITY, "m4"), 20),
        ("revoke", REVOKED_WORKER, ("revoke", REVOKED_WORKER), 50),
        ("revoke", "m5", ("revoke", "m5"), 60),
        ("retire", "w2", ("retire", "w2"), 90),
        ("remove", "m3", ("facility remove", FACILITY, "m3"), 70),
    ]:
        change = random.choice(laptops), random.uniform(0, MAX_PUSH_DELAY_S), kind, name, *command
        window = {"earliest_s": earliest_s, "latest_s": earliest_s + 30}
        time_s = add_fault(editor.change_roster, *change, **window)
        if name == REVOKED_WORKER:
            # A forwarded note is never quarantined, so the revocation must find unforwarded ones.
            schedule.append((time_s - 15, injector.stop_webhook, (25 + MAX_PUSH_DELAY_S,)))
    time_s = random.uniform(40, 70)
    for laptop, *field in [(DELEGATED_LAPTOP, "village", "south"), ("spare", "name", "Wanjiru")]:
        schedule.append((time_s, editor.edit_field, (laptop, MAX_PUSH_DELAY_S, "w3", *field)))
    for name, district in MOVES.items():
        move = random.choice(laptops), random.uniform(0, MAX_PUSH_DELAY_S), name
        add_fault(editor.edit_field, *move, "district", district, earliest_s=30, latest_s=100)
    add_fault(editor.steal_laptop, earliest_s=80, latest_s=100)
    add_fault(editor.set_retention, random.choice(laptops), latest_s=30)
    for laptop in laptops * 2:
        add_fault(editor.restore_laptop, laptop, earliest_s=25)
    for name in FORWARDERS * 3:
        add_fault(injector.kill_forwarder, name)

    names.remove(replaced_name)
    restore_times = {}
    losses = [(random.choice(names), *loss) for loss in DISK_LOSSES]
    losses += [(hub, "wipe", "lost") for hub in HUBS]
    losses += [(name, *random.choice(DISK_LOSSES)) for name in REMOTE_DEVICES]
    stations = random.sample([name for name in STATIONS if name != replaced_name], 2)
    losses += [(name, "restore", random.choice(["kept", "restored"])) for name in stations]
    for name, kind, counter in losses:
        time_s = add_fault(injector.lose_disk, kind, name, counter, earliest_s=25)
        if kind == "restore":
            restore_times.setdefault(name, []).append(time_s)
    for name, times_s in restore_times.items():
        add_fault(injector.save_backup, name, latest_s=min(times_s) - 10)
    for name in injector.cluster.list_old_nodes():
        add_fault(injector.upgrade_node, name, earliest_s=15, latest_s=50)
    return schedule
