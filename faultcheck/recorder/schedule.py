"""Draws the faults of a run."""

from .topology import (
    DEVICES,
    DIRECTED_LINKS,
    FACILITY,
    FORWARDERS,
    LATE_DEVICE,
    MACHINES,
    REVOKED_WORKER,
)

LOAD_DURATION_S = 133
CLOCK_OFFSETS_S = [3 * 86400, 30 * 86400, -2 * 3600, -400 * 86400]
DISK_LOSSES = (
    [("restore", "kept"), ("wipe", "kept")] * 5
    + [("restore", "lost"), ("restore", "restored")] * 3
    + [("wipe", "lost")] * 2
)


def create_schedule(injector, random):
    """Returns (seconds since the start of the load, function, arguments) for each fault."""
    schedule = []
    names = [name for name in DEVICES if name != LATE_DEVICE]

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

    replaced_name = random.choice(["w5", "m2", "clinic"])
    add_fault(injector.replace_device, replaced_name, earliest_s=60)
    add_fault(injector.enroll_device, LATE_DEVICE, "north", latest_s=30)
    for kind, name, command, earliest_s in [
        ("add", "m4", f"facility add program {FACILITY} m4", 20),
        ("move", "w3", "edit program w3 --village south", 40),
        ("revoke", REVOKED_WORKER, f"revoke program {REVOKED_WORKER}", 50),
        ("revoke", "m5", "revoke program m5", 60),
        ("retire", "w2", "retire program w2", 90),
        ("remove", "m3", f"facility remove program {FACILITY} m3", 70),
    ]:
        window = {"earliest_s": earliest_s, "latest_s": earliest_s + 30}
        time_s = add_fault(injector.edit_device, kind, name, command, **window)
        if name == REVOKED_WORKER:
            # A forwarded note is never quarantined, so the revocation must find unforwarded ones.
            schedule.append((time_s - 15, injector.stop_webhook, (25,)))
    for name in FORWARDERS * 3:
        add_fault(injector.kill_forwarder, name)

    names.remove(replaced_name)
    restore_times = {}
    for kind, counter in DISK_LOSSES:
        name = random.choice(names)
        time_s = add_fault(injector.lose_disk, kind, name, counter, earliest_s=25)
        if kind == "restore":
            restore_times.setdefault(name, []).append(time_s)
    for name, times_s in restore_times.items():
        add_fault(injector.save_backup, name, latest_s=min(times_s) - 10)
    for name in injector.cluster.list_old_nodes():
        add_fault(injector.upgrade_node, name, earliest_s=15, latest_s=50)
    return schedule
