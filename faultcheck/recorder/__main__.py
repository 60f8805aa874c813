"""Records a run in OUTPUT_DIRECTORY/record.jsonl. Start it with `unshare -rm`."""

import argparse
import signal
from pathlib import Path

from .cluster import Cluster
from .run import Run


def main():
    parser = argparse.ArgumentParser(prog="faultcheck.recorder", description=__doc__)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("--launcher", type=Path, default="cli/target/vikela/bin/vikela")
    parser.add_argument("--old-launcher", type=Path, help="of release 0.5.0, on which nodes start")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--first-port", type=int, default=28000, help="of 118 on loopback")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.output_directory.mkdir(parents=True)
    launcher = options.launcher.resolve(strict=True)
    old_launcher = (options.old_launcher or launcher).resolve(strict=True)
    cluster = Cluster(
        launcher, old_launcher, options.output_directory.resolve(), options.first_port
    )
    try:
        Run(cluster, options.seed).record_phases()
    finally:
        for forwarder in cluster.forwarders.values():
            forwarder.stop_process()
        for node in cluster.nodes.values():
            # The lock stays held, so that no fault starts the process again.
            node.lock.acquire()
            node.kill_process()


main()
