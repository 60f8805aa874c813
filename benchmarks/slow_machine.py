#!/usr/bin/env python3
"""Replays a scenario on loopback launchers with one core each, of which one may be slowed."""

import argparse
import os
import pathlib
import signal
import subprocess
import time

RUN_SECONDS = 0.01


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher")
    parser.add_argument("scenario")
    parser.add_argument("output_directory", type=pathlib.Path)
    parser.add_argument("--machines", type=int, default=30)
    parser.add_argument("--slowdown", type=float, default=1, help="of the middle machine")
    parser.add_argument("--first-port", type=int, default=7470)
    return parser.parse_args()


def start_machine(arguments, hosts_file, index):
    cores = sorted(os.sched_getaffinity(0))
    options = f"--hosts {hosts_file} --host-index {index} --bind 127.0.0.1 --file-scale 1024"
    options += " --devices-per-process 1000 --set crowd.coalescing_s=1"
    output = arguments.output_directory / str(index)
    command = ["taskset", "-c", str(cores[index % len(cores)]), arguments.launcher, "replay"]
    command += [arguments.scenario, "--output", output, *options.split()]
    with open(f"{output}.log", "w") as log:
        return subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)


def throttle_until_exit(process, slowdown):
    """Stops the process group of `process` for all but 1 / `slowdown` of the time."""
    while slowdown > 1 and process.poll() is None:
        os.killpg(process.pid, signal.SIGSTOP)
        time.sleep(RUN_SECONDS * (slowdown - 1))
        os.killpg(process.pid, signal.SIGCONT)
        time.sleep(RUN_SECONDS)


def main():
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True)
    hosts_file = arguments.output_directory / "hosts"
    addresses = [f"127.0.0.1:{arguments.first_port + i}" for i in range(arguments.machines)]
    hosts_file.write_text("\n".join([f"secret = {os.urandom(16).hex()}", *addresses]))
    start_seconds = time.monotonic()
    machines = [start_machine(arguments, hosts_file, i) for i in range(arguments.machines)]
    throttle_until_exit(machines[len(machines) // 2], arguments.slowdown)
    statuses = [machine.wait() for machine in machines]
    print(f"wall {time.monotonic() - start_seconds:.0f} s, exit statuses {set(statuses)}")
    return max(map(abs, statuses))


if __name__ == "__main__":
    raise SystemExit(main())
