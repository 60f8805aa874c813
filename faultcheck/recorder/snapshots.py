"""Copies all disks at one instant, and later records what each copy holds."""

import contextlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from .markers import scan_markers
from .node import wait_until

INSPECTION_THREAD_COUNT = 4


def take_snapshot(cluster):
    """Returns the time at which every process was stopped, and the directory of the copies."""
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes.values():
            stack.enter_context(node.lock)
            node.pause_process()
            stack.callback(node.resume_process)
        for node in cluster.nodes.values():
            wait_until(node.is_stopped, f"{node.name} has stopped")
        snapshot_time = cluster.log.get_time()
        directory = cluster.directory / "snapshots" / f"{snapshot_time:.3f}"
        for name, node in cluster.nodes.items():
            if (node.data_directory / "store" / "store.db").exists():
                ignore = shutil.ignore_patterns("repair.reserve")
                shutil.copytree(node.data_directory, directory / name / "data", ignore=ignore)
                shutil.copytree(node.home / "keys", directory / name / "keys")
    return snapshot_time, directory


def inspect_disk(cluster, directory):
    holdings = json.loads(cluster.run_command("inspect", directory / "data"))
    tokens = {}
    for copy in holdings["messages"]:
        tokens[copy["message_id"]] = tokens.get(copy["message_id"], 0) + copy["tokens"]
    (key_file,) = (directory / "keys").glob("*.key")
    paths = [path for path in (directory / "data").rglob("*") if path.is_file()]
    content = b"".join(path.read_bytes() for path in paths)
    return {
        "tokens": tokens,
        "headers": {c["message_id"]: c["header"] for c in holdings["messages"] if "header" in c},
        "titles": [title["sha256"] for title in holdings["files"] if title["complete"]],
        "custody": [title["sha256"] for title in holdings["files"] if title["custody"]],
        "markers": sorted(scan_markers(content, key_file.read_bytes())),
    }


def record_snapshot(cluster, snapshot_time, directory):
    names = [path.name for path in directory.iterdir()]
    with ThreadPoolExecutor(INSPECTION_THREAD_COUNT) as executor:
        disks = executor.map(lambda name: inspect_disk(cluster, directory / name), names)
        cluster.log.append_event("snapshot", end=snapshot_time, disks=dict(zip(names, disks)))


def record_images(cluster):
    for name, node in cluster.nodes.items():
        if (node.home / "backup").exists():
            disk = inspect_disk(cluster, node.home / "backup")
            # `inspect` prints no header for a note that is held back.
            held_ids = sorted(disk["tokens"].keys() - disk["headers"].keys())
            cluster.log.append_event("image", node=name, tokens=disk["tokens"], held_ids=held_ids)
